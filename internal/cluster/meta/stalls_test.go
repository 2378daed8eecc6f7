package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// No node knows of a broken link, as when the spare shares no shard with the voters.
func TestStayingVotersTakeTurnsToAddALearner(t *testing.T) {
	var nodes []placement.Node
	for index, address := range []keyspace.Address{"s1", "s2", "s3", "s4"} {
		nodes = append(nodes, placement.Node{ID: keyspace.NodeID(index + 1), Address: address, Health: placement.Stable})
	}
	cluster := placement.Cluster{Nodes: nodes, Shards: []placement.Shard{{Descriptor: placement.NewMetaDescriptor(nodes[:3]), Leader: "s1"}}}
	nodes[0].IsDecommissioning = true
	var detector stallDetector
	var successors []keyspace.Address
	for round := range 3 * (maxAdditionCount + 2) {
		now := time.Duration(round) * time.Second
		detector.markStalls(now, time.Second, cluster)
		step := placement.Plan(cluster)[0]
		detector.recordStep(now, time.Second, step.Change)
		if step.Kind == replica.TransferLeadership {
			cluster.Shards[0].Leader, successors = step.Address, append(successors, step.Address)
		}
	}
	require.Equal(t, []keyspace.Address{"s2", "s3", "s2"}, successors)
}

func TestDecommissionDoesNotNameAFinishedTransfer(t *testing.T) {
	shard := keyspace.Descriptor{Epoch: 1}
	step := placement.Step{Change: replica.Change{Kind: replica.TransferLeadership, Epoch: 1, Address: "s2"}, Leader: "s1"}
	require.Contains(t, nodeIndex{}.explainMove(shard, "s1", "s3", step), "transfer_leadership")
	require.Contains(t, nodeIndex{}.explainMove(shard, "s2", "s3", step), "no other server can take a replica")
}

func TestEachLearnerOfAShardHasTwiceTheTimeOfTheStalledOne(t *testing.T) {
	for hasDiskFault, timeout := range map[bool]time.Duration{true: 10 * time.Second, false: 10 * time.Minute} {
		var detector stallDetector
		var now time.Duration
		for id := range keyspace.ReplicaID(3) {
			cluster := placement.Cluster{
				Nodes: []placement.Node{{ID: 1, Address: "s1", Health: placement.Stable, HasDiskFault: hasDiskFault}},
				Shards: []placement.Shard{{
					Descriptor: keyspace.Descriptor{Replicas: []keyspace.Replica{{ID: id, NodeID: 1, Address: "s1", IsLearner: true}}},
					Leader:     "s2", Lagging: []keyspace.ReplicaID{id},
				}},
			}
			startTime := now + time.Second
			for len(cluster.Shards[0].Stalled) == 0 && now < startTime+time.Hour {
				now += time.Second
				detector.markStalls(now, time.Second, cluster)
			}
			require.Equal(t, timeout<<id+time.Second, now-startTime)
			require.Equal(t, now, cluster.Nodes[0].StalledAt)
		}
	}
}
