package recovery

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Dispute is why no replica takes the later terms of a restarted server (S28).
type Dispute struct {
	// Shard is one in which that server has another history than a peer, or no witness.
	Shard keyspace.ShardID
	// Reason is the text of that shard's error, which names the peers.
	Reason       string
	LacksWitness bool `json:",omitzero"`
}

// disputeError reports a wait whose cause is on the server at address, and may be in another shard.
type disputeError struct {
	Dispute
	address keyspace.Address
}

func (e *disputeError) Error() string {
	return fmt.Sprintf("%s shares no later commits while its shard %d waits: %s", e.address, e.Shard, e.Reason)
}

func (e *disputeError) Unwrap() error {
	if e.LacksWitness {
		return ErrNoWitness
	}
	return ErrDiverged
}

// checkDispute returns an error if r, which is at address, is disputed and has committed in a term that the log of other lacks.
func (r *ReplicaReport) checkDispute(address keyspace.Address, other *ReplicaReport) error {
	if r.Dispute == nil || other.Log.GetLast().Term >= r.History.GetLast().Term {
		return nil
	}
	return &disputeError{*r.Dispute, address}
}
