package recovery

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// isTied reports whether the named voters that do not answer are half of a membership. Beyond a partition,
// another command may have named the other half. Only the side with the metadata group's leader may proceed.
func (g *group) isTied() bool {
	isOnThisSide := func(voter keyspace.Replica) bool {
		return !g.isNamed(voter) || g.survey.findServer(voter.Address) != nil
	}
	return !g.isMajorityMissing() && slices.ContainsFunc(g.listDescriptors(), func(descriptor keyspace.Descriptor) bool { return !descriptor.HasQuorum(isOnThisSide) })
}
