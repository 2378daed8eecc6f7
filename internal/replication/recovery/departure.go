package recovery

import (
	"errors"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// minVoterCount keeps every commit on two disks (R2).
const minVoterCount = 2

// The errors of CheckDeparture.
var (
	ErrTooFewVoters = errors.New("fewer than two voters would remain")
	ErrVotersLag    = errors.New("no majority of the remaining voters has every commit")
)

// CheckDeparture returns nil if a leader may propose next, from which a voter has
// been demoted or removed (S26).
func CheckDeparture(next keyspace.Descriptor, hasEveryCommit func(keyspace.Replica) bool) error {
	switch {
	case len(next.ListVoters()) < minVoterCount:
		return ErrTooFewVoters
	case !next.HasQuorum(hasEveryCommit):
		return ErrVotersLag
	default:
		return nil
	}
}

// AllowsReplacement reports whether a voter of current may be replaced (S39). With only two voters, the
// removal of the outgoing one would need its acknowledgement, which IsSendSuppressed prevents.
func AllowsReplacement(current keyspace.Descriptor) bool {
	return len(current.ListVoters()) > minVoterCount && !current.Replacement.IsInProgress()
}

// IsSendSuppressed reports whether a leader or candidate sends member id no Raft message
// (S26). applied is the descriptor that its quorums use, and logged the newest in
// its log. Raft counts a leaving voter until the change applies, so without this a
// commit could rest on that voter and one other disk.
func IsSendSuppressed(applied, logged keyspace.Descriptor, id keyspace.ReplicaID) bool {
	if logged.Epoch <= applied.Epoch || !applied.HasVoter(id) || logged.HasVoter(id) {
		return false
	}
	// A quorum of four or more voters keeps two disks after a removal, and may need the removed one.
	_, isDemoted := logged.FindMember(id)
	return isDemoted || len(logged.ListVoters()) == minVoterCount
}
