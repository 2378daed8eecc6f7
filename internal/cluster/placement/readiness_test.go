package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestGrowthIsBalancedOnlyOnceNoStepIsLeft(t *testing.T) {
	for _, nodeCounts := range [][2]int{{3, 6}, {6, 7}, {30, 60}} {
		cluster := newCluster(nodeCounts[0], 3)
		require.Empty(t, ListBalanceWaits(*cluster))
		addNodes(cluster, nodeCounts[1]-nodeCounts[0], 3)
		for steps := Plan(*cluster); len(steps) > 0; steps = Plan(*cluster) {
			require.NotEmpty(t, ListBalanceWaits(*cluster))
			for _, step := range steps {
				cluster.applyStep(step)
			}
		}
		require.Empty(t, ListBalanceWaits(*cluster))
	}
}

// In each case Plan has no step, although the added node has no replica.
func TestPausedBalancingIsNotBalanced(t *testing.T) {
	for expected, pause := range map[string]func(*Node){
		"next steps of kind add_learner": func(node *Node) { node.IsRateLimited = true },
		"node-0006 is not ready":         func(node *Node) { node.Health = Live },
		"node-0006 sends no heartbeats":  func(node *Node) { node.Health = Down },
		"node-0006 is degraded":          func(node *Node) { node.IsInBackoff = true },
	} {
		cluster := newCluster(6, 1)
		addNodes(cluster, 1, 1)
		pause(&cluster.Nodes[6])
		require.Empty(t, Plan(*cluster), expected)
		waits := ListBalanceWaits(*cluster)
		require.Len(t, waits, 1)
		require.Contains(t, waits[0], expected)
	}
}

func TestUnhealthyShardIsNotBalanced(t *testing.T) {
	for expected, damage := range map[string]func(*Shard){
		"shards without a leader: 1":              func(shard *Shard) { shard.Leader = "" },
		"shards that are changing: 1":             func(shard *Shard) { shard.IsChanging = true },
		"shards with a replica that is behind: 1": func(shard *Shard) { shard.Lagging = append(shard.Lagging, 2) },
		"shards with too few voters: 1":           func(shard *Shard) { shard.Replicas = shard.Replicas[:2] },
	} {
		cluster := newCluster(3, 3)
		damage(&cluster.Shards[1])
		require.Contains(t, ListBalanceWaits(*cluster), expected)
	}
}

// The planner has no step for such a shard or its nodes, because the shard's leader completes the replacement.
func TestReplacementInProgressIsNotBalanced(t *testing.T) {
	cluster := newCluster(3, 3)
	cluster.Shards[1].Replacement = keyspace.Replacement{IncomingID: 1, OutgoingID: 2}
	require.Equal(t, []string{"shards that are changing: 1"}, ListBalanceWaits(*cluster))
}

func TestReplacedDeadNodeDoesNotDelayBalance(t *testing.T) {
	cluster := newCluster(6, 3)
	setHealth(cluster, 5, Dead)
	require.Contains(t, ListBalanceWaits(*cluster), "node node-0005 sends no heartbeats")
	require.True(t, cluster.converge(testMaxRounds))
	require.Empty(t, ListBalanceWaits(*cluster))
}

func TestDamagedReplicaIsNotBalanced(t *testing.T) {
	cluster := newCluster(3, 3)
	cluster.Nodes[1].HasDamagedReplica = true
	require.Equal(t, []string{"node node-0001 has damaged replicas"}, ListBalanceWaits(*cluster))
}
