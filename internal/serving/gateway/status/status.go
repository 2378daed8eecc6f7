package status

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// ErrNoMetadataLeader is the error of a status request that the metadata group has not answered.
var ErrNoMetadataLeader = status.Error(codes.Unavailable, "the metadata group has no reachable leader; each server's /readyz names the nodes that it waits for")

// ListWarnings returns what an operator should know about cluster. response has the shards' errors, and ownSuspects are those of this gateway.
func ListWarnings(cluster meta.Status, response *jorvikv1.GetStatusResponse, ownSuspects []health.Suspect) []string {
	return slices.Concat(listRepairWarnings(cluster), listAvailabilityWarnings(response), listDegradationWarnings(cluster, ownSuspects), listZoneWarnings(cluster))
}

// BuildResponse converts cluster, without warnings and without the statistics of the shards' leaders.
func BuildResponse(cluster meta.Status) *jorvikv1.GetStatusResponse {
	response := &jorvikv1.GetStatusResponse{ClusterId: fmt.Sprint(cluster.ClusterID), MetaLeader: string(cluster.Meta.Leader)}
	response.ClusterVersion, response.GatewayVersion = uint32(keyspace.LatestClusterVersion), uint32(keyspace.LatestClusterVersion)
	response.MetaVoters, _ = listMembers(cluster.Meta.Descriptor)
	for _, node := range cluster.Nodes {
		message := &jorvikv1.NodeStatus{
			Id: uint64(node.ID), Address: string(node.Address), Zone: node.Zone, Live: node.IsLive, State: "active",
			ReplicaCount: int32(node.ReplicaCount), LeaderCount: int32(node.LeaderCount), Version: uint32(node.Version),
		}
		if node.IsDecommissioning {
			message.State = "decommissioning"
		}
		for _, address := range node.Awaited {
			message.AwaitedAddresses = append(message.AwaitedAddresses, string(address))
		}
		response.Nodes = append(response.Nodes, message)
	}
	for _, shard := range cluster.Shards {
		message := &jorvikv1.ShardStatus{Id: uint64(shard.ID), Leader: string(shard.Leader), Range: shard.Range.String(), SizeBytes: shard.SizeBytes}
		message.Voters, message.Learners = listMembers(shard.Descriptor)
		for _, table := range schema.Tables {
			if table.ID == shard.Range.Start.Table() {
				message.Table = table.Name
			}
		}
		response.Shards = append(response.Shards, message)
	}
	return response
}

func listMembers(descriptor keyspace.Descriptor) (voters, learners []string) {
	for _, replica := range descriptor.Replicas {
		if replica.IsLearner {
			learners = append(learners, string(replica.Address))
		} else {
			voters = append(voters, string(replica.Address))
		}
	}
	return voters, learners
}

func formatBlockingError(shard keyspace.ShardID, blockingError string) string {
	return fmt.Sprintf("shard %d has no leader: %s", shard, blockingError)
}

// listRepairWarnings reports the ranges without a shard, the shards that cannot recover by themselves, faulty disks, corrupt replicas and demoted voters.
func listRepairWarnings(cluster meta.Status) (warnings []string) {
	for _, id := range slices.Sorted(maps.Keys(cluster.UnlistedBlockingErrors)) {
		warnings = append(warnings, formatBlockingError(id, cluster.UnlistedBlockingErrors[id]))
	}
	if len(cluster.MissingRanges) > 0 {
		warnings = append(warnings, fmt.Sprintf("the ranges %v have no shard, so calls for their keys fail; repair any other fault first, "+
			"and if this one remains, bring back a disk that has those shards, or restore a backup into a new cluster", cluster.MissingRanges))
	}
	demotedCounts := map[keyspace.Address]int{}
	for _, shard := range append([]meta.ShardStatus{{Route: cluster.Meta}}, cluster.Shards...) {
		if shard.BlockingError != "" {
			warnings = append(warnings, formatBlockingError(shard.ID, shard.BlockingError))
		}
		for _, member := range shard.Replicas {
			if member.IsLearner && len(shard.ListVoters()) < placement.ReplicationFactor {
				demotedCounts[member.Address]++
			}
		}
	}
	for _, node := range cluster.Nodes {
		if node.HasDiskFault {
			warnings = append(warnings, fmt.Sprintf("node %s has a disk that is full, failing or slow; read its log, and free space or replace the disk", node.Address))
		}
		if len(node.CorruptShards) > 0 {
			warnings = append(warnings, fmt.Sprintf("node %s has damaged replicas of the shards %v; read its log and check its disk", node.Address, node.CorruptShards))
		}
	}
	for _, address := range slices.Sorted(maps.Keys(demotedCounts)) {
		warnings = append(warnings, fmt.Sprintf("node %s does not vote in %d shards, which have fewer than three voters until it has caught up or is replaced; stop no other node",
			address, demotedCounts[address]))
	}
	return warnings
}

func listAvailabilityWarnings(response *jorvikv1.GetStatusResponse) []string {
	var warnings []string
	for _, node := range response.Nodes {
		if !node.Live && node.ReplicaCount > 0 {
			warnings = append(warnings, fmt.Sprintf("node %s is down and holds %d replicas", node.Address, node.ReplicaCount))
		}
		for _, address := range node.AwaitedAddresses {
			advice := "start that node or, if it cannot return, run `jorvik node declare-lost`"
			isRunning := func(awaited *jorvikv1.NodeStatus) bool { return awaited.Address == address && awaited.Live }
			if slices.ContainsFunc(response.Nodes, isRunning) {
				advice = "that node runs; see the other warnings, and /readyz of both"
			}
			warnings = append(warnings, fmt.Sprintf("node %s waits for %s: %s", node.Address, address, advice))
		}
	}
	failedCount := 0
	for _, shard := range response.Shards {
		if shard.Error != "" {
			failedCount++
		}
	}
	if failedCount > 0 {
		warnings = append(warnings, fmt.Sprintf("%d of %d shards did not answer; lock_count omits them", failedCount, len(response.Shards)))
	}
	return warnings
}
