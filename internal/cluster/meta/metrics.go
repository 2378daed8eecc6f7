package meta

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
)

func newLeaderGauge(name, help string) prometheus.Gauge {
	return metrics.Server.NewGauge(prometheus.GaugeOpts{Name: "jorvik_meta_" + name, Help: help + " Zero except on the metadata leader."})
}

var (
	isLeaderGauge         = newLeaderGauge("is_leader", "One.")
	downNodes             = newLeaderGauge("down_nodes", "Nodes that send no heartbeats and are not decommissioned.")
	leaderlessShards      = newLeaderGauge("leaderless_shards", "Shards without a live leader, and ranges without a shard.")
	underReplicatedShards = newLeaderGauge("under_replicated_shards", "Shards with fewer than three voters that store their entries.")
	singleZoneShards      = newLeaderGauge("single_zone_shards", "Shards whose majority is in one of several zones.")
	safePointSeconds      = newLeaderGauge("safe_point_timestamp_seconds", "Unix time of the garbage collection safe point.")

	placementSteps = metrics.Server.NewCounterVec(prometheus.CounterOpts{
		Name: "jorvik_meta_placement_steps_total", Help: "Placement steps sent, including repeats.",
	}, []string{"kind"})
	failedCollections = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_meta_failed_garbage_collections_total", Help: "Garbage collection rounds that did not finish.",
	})
)

func updateLeaderMetrics(cluster placement.Cluster, safePoint keyspace.Timestamp, missingRangeCount int) {
	var downCount, leaderlessCount, underReplicatedCount float64
	nodes := placement.IndexNodes(cluster.Nodes)
	for _, node := range cluster.Nodes {
		if node.Health < placement.Live && !node.IsDecommissioning {
			downCount++
		}
	}
	for _, shard := range cluster.Shards {
		if countWorkingVoters(&shard, nodes) < placement.ReplicationFactor {
			underReplicatedCount++
		}
		if shard.Leader == "" {
			leaderlessCount++
		}
	}
	isLeaderGauge.Set(1)
	downNodes.Set(downCount)
	leaderlessShards.Set(leaderlessCount + float64(missingRangeCount))
	underReplicatedShards.Set(underReplicatedCount)
	safePointSeconds.Set(float64(safePoint.Time().Unix()))
}

// countWorkingVoters counts a lagging voter only on a node that is ready, where load or distance explains the lag.
func countWorkingVoters(shard *placement.Shard, nodes placement.NodeIndex) (count int) {
	for _, voter := range shard.ListVoters() {
		node := nodes[voter.Address]
		if node == nil || node.ID != voter.NodeID || node.Health < placement.Live || node.HasDiskFault || slices.Contains(shard.Lost, voter.ID) {
			continue
		}
		if node.Health == placement.Stable || !slices.Contains(shard.Lagging, voter.ID) {
			count++
		}
	}
	return count
}

func clearLeaderMetrics() {
	for _, gauge := range []prometheus.Gauge{isLeaderGauge, downNodes, leaderlessShards, underReplicatedShards, singleZoneShards, safePointSeconds} {
		gauge.Set(0)
	}
}
