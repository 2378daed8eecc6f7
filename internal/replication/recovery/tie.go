package recovery

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// isTied reports whether the named voters are half of a membership. Beyond a partition, another command may have named the
// other half, whatever answers at their addresses here. Only the side with the metadata group's leader may proceed.
func (g *group) isTied() bool {
	isUnnamed := func(voter keyspace.Replica) bool { return !g.isNamed(voter) }
	return !g.isMajorityMissing() && slices.ContainsFunc(g.listDescriptors(), func(descriptor keyspace.Descriptor) bool { return !descriptor.HasQuorum(isUnnamed) })
}
