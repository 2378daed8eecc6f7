package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/meta/placement"
)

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
