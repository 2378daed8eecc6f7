package recovery

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Conflict is why no replica takes the later terms of a restarted server (S28).
type Conflict struct {
	// Shard is one in which that server has another history than a peer, or no confirming peer.
	Shard keyspace.ShardID
	// Reason is the text of that shard's error, which names the peers.
	Reason              string
	LacksConfirmingPeer bool `json:",omitzero"`
}

// conflictError reports a wait whose cause is on the server at address, and may be in another shard.
type conflictError struct {
	Conflict
	address keyspace.Address
}

func (e *conflictError) Error() string {
	return fmt.Sprintf("%s shares no later commits while its shard %d waits: %s", e.address, e.Shard, e.Reason)
}

func (e *conflictError) Unwrap() error {
	if e.LacksConfirmingPeer {
		return ErrNoConfirmingPeer
	}
	return ErrDiverged
}

// checkConflict returns an error if r, which is at address, has a conflict and has committed in a term that the log of other lacks.
func (r *ReplicaReport) checkConflict(address keyspace.Address, other *ReplicaReport) error {
	if r.Conflict == nil || other.Log.GetLast().Term >= r.History.GetLast().Term {
		return nil
	}
	return &conflictError{*r.Conflict, address}
}
