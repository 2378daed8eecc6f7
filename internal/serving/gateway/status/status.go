package status

import (
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// ErrNoMetadataLeader is the error of a status request that the metadata group has not answered.
var ErrNoMetadataLeader = status.Error(codes.Unavailable, runbook.NoMetadataLeader.Format(
	"the metadata group has no reachable leader; each server's /readyz names the nodes that it waits for"))

// ExplainSilence returns the error of a status request that the metadata group has not answered. readinessErr, the
// gateway's own, replaces ErrNoMetadataLeader if it names a fault of the gateway.
func ExplainSilence(readinessErr error) error {
	if readinessErr == nil {
		return ErrNoMetadataLeader
	}
	switch code, _ := runbook.CutCode(readinessErr.Error()); code {
	case runbook.WrongCluster, runbook.ClusterReplaced, runbook.ClusterRolledBack, runbook.CertificateExpired, runbook.CertificateRejected:
		return status.Error(codes.Unavailable, readinessErr.Error())
	default:
		return ErrNoMetadataLeader
	}
}

// BuildResponse converts cluster, without warnings and without the statistics of the shards' leaders.
func BuildResponse(cluster meta.Status) *jorvikv1.GetStatusResponse {
	response := &jorvikv1.GetStatusResponse{ClusterId: fmt.Sprint(cluster.ClusterID), MetaLeader: string(cluster.Meta.Leader)}
	response.ClusterVersion, response.GatewayVersion = uint32(keyspace.LatestClusterVersion), uint32(keyspace.LatestClusterVersion)
	response.MetaVoters, _ = listMembers(cluster.Meta.Descriptor)
	for _, node := range cluster.Nodes {
		message := &jorvikv1.NodeStatus{
			Id: uint64(node.ID), Address: string(node.Address), Zone: node.Zone, Live: node.IsLive, IsRunning: node.IsLive, State: "active",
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
		message.Table = schema.GetTableName(shard.Range.Start.Table())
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

// MarkRunningNodes sets is_running for the nodes at addresses.
func MarkRunningNodes(response *jorvikv1.GetStatusResponse, addresses []keyspace.Address) {
	for _, node := range response.Nodes {
		node.IsRunning = node.IsRunning || slices.Contains(addresses, keyspace.Address(node.Address))
	}
}

// SetBalance sets is_balanced and balance_waits from the planner's waits and the shards' errors in response.
func SetBalance(response *jorvikv1.GetStatusResponse, plannerWaits []string) {
	response.BalanceWaits = plannerWaits
	if failedCount := countFailedShards(response); failedCount > 0 {
		response.BalanceWaits = append(response.BalanceWaits, fmt.Sprintf("shards that did not answer: %d", failedCount))
	}
	response.IsBalanced = len(response.BalanceWaits) == 0
}

func countFailedShards(response *jorvikv1.GetStatusResponse) (count int) {
	for _, shard := range response.Shards {
		if shard.Error != "" {
			count++
		}
	}
	return count
}
