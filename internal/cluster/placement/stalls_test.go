package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

// No node knows of a broken link, as when the spare shares no shard with the voters.
func TestStayingVotersTakeTurnsToAddALearner(t *testing.T) {
	var nodes []Node
	for index, address := range []keyspace.Address{"s1", "s2", "s3", "s4"} {
		nodes = append(nodes, Node{ID: keyspace.NodeID(index + 1), Address: address, Health: Stable})
	}
	cluster := Cluster{Nodes: nodes, Shards: []Shard{{Descriptor: NewMetaDescriptor(nodes[:3]), Leader: "s1"}}}
	nodes[0].IsDecommissioning = true
	var detector StallDetector
	var successors []keyspace.Address
	for round := range 3 * (maxAdditionCount + 2) {
		now := time.Duration(round) * time.Second
		detector.MarkStalls(now, time.Second, cluster)
		step := Plan(cluster)[0]
		detector.RecordStep(now, time.Second, step.Change)
		if step.Kind == reconfig.TransferLeadership {
			cluster.Shards[0].Leader, successors = step.Address, append(successors, step.Address)
		}
	}
	require.Equal(t, []keyspace.Address{"s2", "s3", "s2"}, successors)
}

func TestDecommissionDoesNotNameAFinishedTransfer(t *testing.T) {
	shard := keyspace.Descriptor{Epoch: 1}
	step := Step{Change: reconfig.Change{Kind: reconfig.TransferLeadership, Epoch: 1, Address: "s2"}, Leader: "s1"}
	require.Contains(t, NodeIndex{}.ExplainMove(shard, "s1", "s3", step), "transfer_leadership")
	require.Contains(t, NodeIndex{}.ExplainMove(shard, "s2", "s3", step), "no other server can take a replica")
}

func TestEachLearnerOfAShardHasTwiceTheTimeOfTheStalledOne(t *testing.T) {
	for hasDiskFault, timeout := range map[bool]time.Duration{true: 10 * time.Second, false: 10 * time.Minute} {
		var detector StallDetector
		var now time.Duration
		for id := range keyspace.ReplicaID(3) {
			cluster := Cluster{
				Nodes: []Node{{ID: 1, Address: "s1", Health: Stable, HasDiskFault: hasDiskFault}},
				Shards: []Shard{{
					Descriptor: keyspace.Descriptor{Replicas: []keyspace.Replica{{ID: id, NodeID: 1, Address: "s1", IsLearner: true}}},
					Leader:     "s2", Lagging: []keyspace.ReplicaID{id},
				}},
			}
			startTime := now + time.Second
			for len(cluster.Shards[0].Stalled) == 0 && now < startTime+time.Hour {
				now += time.Second
				detector.MarkStalls(now, time.Second, cluster)
			}
			require.Equal(t, timeout<<id+time.Second, now-startTime)
			require.Equal(t, now, cluster.Nodes[0].StalledAt)
		}
	}
}
