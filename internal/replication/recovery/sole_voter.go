package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// ErrGroupHasGrown reports a server whose disk is from before a change of a group in which it is the only voter.
var ErrGroupHasGrown = errors.New("this directory is an old copy from before the cluster grew")

// CheckSoleVoters returns an ErrGroupHasGrown if one of seeds knows a later membership of a group whose only voter is on own.
// No such group can change without that disk. own must have no replica in ConditionUnavailable.
func CheckSoleVoters(own ServerReport, seeds []ServerReport) error {
	for _, report := range own.Replicas {
		logged := append([]keyspace.Descriptor{report.Membership.Descriptor}, report.Pending...)
		if relayed := report.RelayedCommits; relayed != nil {
			logged = relayed.Descriptors
		}
		hasOtherVoter := func(descriptor keyspace.Descriptor) bool { return len(descriptor.ListVotersExcept(report.ID)) > 0 }
		if report.Condition != ConditionIntact || len(logged) == 0 || slices.ContainsFunc(logged, hasOtherVoter) {
			continue
		}
		last := logged[len(logged)-1]
		for _, seed := range seeds {
			if seed.hasLaterMembership(last) {
				return fmt.Errorf("%w: %s knows a membership of shard %d after epoch %d", ErrGroupHasGrown, seed.Address, last.ID, last.Epoch)
			}
		}
	}
	return nil
}

// hasLaterMembership reports whether the server has heard of a successor of descriptor, which may be that of a split's child.
func (s *ServerReport) hasLaterMembership(descriptor keyspace.Descriptor) bool {
	return descriptor.ID == keyspace.MetaShardID && s.MetadataEpoch > descriptor.Epoch ||
		slices.ContainsFunc(s.Replicas, func(report ReplicaReport) bool {
			m := report.Membership
			return m.Epoch > descriptor.Epoch && (m.ID == descriptor.ID || m.Range.Overlaps(descriptor.Range))
		})
}
