package recovery

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// AllowsErasure reports whether server no longer depends on the disk at departed, which directory
// lists in no group. server must have answered a survey with IsDurable, after directory was read.
//
// A replica that has missed its group's changes learns of them from the tombstones on that disk. Without
// those, it and one old copy would take the empty disk for a lost voter, and force the obsolete membership.
func AllowsErasure(server ServerReport, directory Directory, departed keyspace.Address) bool {
	epochs := map[keyspace.ShardID]uint64{}
	for _, descriptor := range directory.Shards {
		epochs[descriptor.ID] = descriptor.Epoch
		// A split that has yet to apply would create the replica under its first membership.
		if _, isMember := descriptor.FindMemberOnNode(server.NodeID); isMember && server.findReplica(descriptor.ID) == nil {
			return false
		}
	}
	return !slices.ContainsFunc(server.Replicas, func(report ReplicaReport) bool {
		known := report.Membership
		listsDeparted := func(descriptor keyspace.Descriptor) bool {
			return descriptor.Epoch >= known.Epoch && slices.Contains(keyspace.ListAddresses(descriptor.Replicas), departed)
		}
		isCurrent := known.Epoch >= epochs[known.ID] && report.Log.Contains(known.Entry) && !listsDeparted(known.Descriptor) && !slices.ContainsFunc(report.Pending, listsDeparted)
		return report.Condition == ConditionUnavailable || report.Condition != ConditionLost && !isCurrent
	})
}
