package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

const testMaxRounds = 5000

var testTables = []TableSpec{{1, 1}, {2, 1}, {3, 1}, {4, 1}, {5, 0.05}}

func newNode(index, zoneCount int) Node {
	return Node{
		ID: keyspace.NodeID(index + 1), Address: keyspace.Address(fmt.Sprintf("node-%04d", index)),
		Zone: fmt.Sprintf("zone-%d", index%zoneCount), Health: Stable,
	}
}

func newCluster(nodeCount, zoneCount int) *Cluster {
	cluster := &Cluster{Tables: testTables, SplitSizeBytes: 1 << 30}
	addNodes(cluster, nodeCount, zoneCount)
	for _, descriptor := range append([]keyspace.Descriptor{NewMetaDescriptor(cluster.Nodes)}, NewLayout(cluster.Nodes, testTables)...) {
		cluster.Shards = append(cluster.Shards, Shard{Descriptor: descriptor, Leader: descriptor.Replicas[0].Address})
	}
	return cluster
}

func addNodes(cluster *Cluster, count, zoneCount int) {
	for range count {
		cluster.Nodes = append(cluster.Nodes, newNode(len(cluster.Nodes), zoneCount))
	}
}

// setHealth also elects another leader for the shards of a node that is not live.
func setHealth(cluster *Cluster, index int, health Health) {
	cluster.Nodes[index].Health = health
	if health < Live {
		moveLeadersOff(cluster, cluster.Nodes[index].Address)
	}
}

func moveLeadersOff(cluster *Cluster, address keyspace.Address) {
	for i := range cluster.Shards {
		if shard := &cluster.Shards[i]; shard.Leader == address {
			index := slices.IndexFunc(shard.Replicas, func(r keyspace.Replica) bool { return r.Address != address && !r.IsLearner })
			shard.Leader = shard.Replicas[index].Address
		}
	}
}

// countByNode counts the selected members of data shards, in the order of cluster.Nodes.
func countByNode(cluster *Cluster, isSelected func(Shard, keyspace.Replica) bool) []int {
	countsByID := map[keyspace.NodeID]int{}
	for _, shard := range cluster.Shards[1:] {
		for _, r := range shard.Replicas {
			if isSelected(shard, r) {
				countsByID[r.NodeID]++
			}
		}
	}
	var counts []int
	for _, node := range cluster.Nodes {
		counts = append(counts, countsByID[node.ID])
	}
	return counts
}

func isAnyMember(Shard, keyspace.Replica) bool      { return true }
func isLearner(_ Shard, r keyspace.Replica) bool    { return r.IsLearner }
func isLeader(shard Shard, r keyspace.Replica) bool { return r.Address == shard.Leader }

func getSpread(counts []int) int { return slices.Max(counts) - slices.Min(counts) }

// requireHealthy checks that every shard has exactly its voters, on current
// identities that stay, in as many zones as possible, and that no key is uncovered.
func requireHealthy(t *testing.T, cluster *Cluster) {
	t.Helper()
	usable, usableZones, activeCount := map[keyspace.NodeID]Node{}, map[string]bool{}, 0
	for _, node := range cluster.Nodes {
		if !node.IsDecommissioning {
			activeCount++
			if node.Health != Dead {
				usable[node.ID], usableZones[node.Zone] = node, true
			}
		}
	}
	widths := map[keyspace.Table]keyspace.Position{}
	for _, shard := range cluster.Shards {
		zones := map[string]bool{}
		for _, r := range shard.Replicas {
			require.Contains(t, usable, r.NodeID, "shard %d", shard.ID)
			require.False(t, r.IsLearner, "shard %d", shard.ID)
			zones[usable[r.NodeID].Zone] = true
		}
		require.Len(t, shard.Replicas, min(GetVoterCount(shard.ID, activeCount, cluster.KeptMetaVoterCount), len(usable)), "shard %d", shard.ID)
		require.Len(t, zones, min(len(shard.Replicas), len(usableZones)), "shard %d", shard.ID)
		widths[shard.Range.Start.Table()] += shard.Range.End - shard.Range.Start
	}
	for _, spec := range testTables {
		require.EqualValues(t, 1<<32, widths[spec.Table])
	}
}

func TestLayoutIsBalancedAndNeedsNoSteps(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 30, 90, 100, 400, 1000} {
		for _, zoneCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%d nodes in %d zones", nodeCount, zoneCount), func(t *testing.T) {
				cluster := newCluster(nodeCount, zoneCount)
				requireHealthy(t, cluster)
				require.Empty(t, Plan(*cluster))
				if leaderCounts := countByNode(cluster, isLeader); nodeCount < minGatheringNodeCount {
					require.LessOrEqual(t, getSpread(leaderCounts), 2)
				} else {
					require.LessOrEqual(t, slices.Max(leaderCounts), ReplicationFactor*len(cluster.Shards)/nodeCount+1)
				}
				require.LessOrEqual(t, len(cluster.Shards), 1+4*maxShardsForNodeCount+50)
			})
		}
	}
}

func TestLayoutGivesEachNodeOneLeaderPerTableAndTwoPeers(t *testing.T) {
	cluster := newCluster(42, 3)
	for table := keyspace.Table(1); table <= 4; table++ {
		counts := countByNode(cluster, func(s Shard, r keyspace.Replica) bool { return s.Range.Start.Table() == table && isLeader(s, r) })
		require.Equal(t, slices.Repeat([]int{1}, 42), counts)
	}
	for _, node := range newPlanner(*cluster).nodes {
		require.Len(t, node.peers, ReplicationFactor, "the peers include the node itself")
	}
}

func TestGrowthSplitsAndSpreadsEveryTable(t *testing.T) {
	cluster := newCluster(3, 1)
	addNodes(cluster, 3, 1)
	require.True(t, cluster.converge(testMaxRounds))
	requireHealthy(t, cluster)
	for table := keyspace.Table(1); table <= 4; table++ {
		counts := countByNode(cluster, func(s Shard, _ keyspace.Replica) bool { return s.Range.Start.Table() == table })
		require.Equal(t, slices.Repeat([]int{3}, 6), counts)
	}
	require.LessOrEqual(t, getSpread(countByNode(cluster, isLeader)), 1)
}

func TestOversizedShardSplitsInTheMiddle(t *testing.T) {
	cluster := newCluster(3, 1)
	shard := &cluster.Shards[1]
	shard.SizeBytes = cluster.SplitSizeBytes + 1
	steps := Plan(*cluster)
	require.Len(t, steps, 1)
	require.Equal(t, reconfig.Split, steps[0].Kind)
	require.Equal(t, (shard.Range.Start+shard.Range.End)/2, steps[0].SplitPosition)
}

func TestDownNodeIsLeftAloneAndGetsItsLeadershipsBack(t *testing.T) {
	cluster := newCluster(6, 1)
	setHealth(cluster, 1, Down)
	require.Empty(t, Plan(*cluster))
	setHealth(cluster, 1, Live)
	require.Empty(t, Plan(*cluster))
	setHealth(cluster, 1, Stable)
	require.True(t, cluster.converge(testMaxRounds))
	require.LessOrEqual(t, getSpread(countByNode(cluster, isLeader)), 1)
}

func TestDemotedNodeWithoutSpareIsKeptAndPromotedBack(t *testing.T) {
	cluster := newCluster(3, 1)
	setHealth(cluster, 2, Dead)
	for _, shard := range cluster.Shards {
		// The shard's leader takes this step by itself.
		cluster.applyStep(Step{Change: reconfig.Change{Kind: reconfig.Demote, ShardID: shard.ID, NodeID: cluster.Nodes[2].ID}})
	}
	require.True(t, cluster.converge(testMaxRounds))
	require.Equal(t, []int{0, 0, 13}, countByNode(cluster, isLearner))

	setHealth(cluster, 1, Dead)
	require.Empty(t, Plan(*cluster), "two voters are the minimum")

	setHealth(cluster, 1, Stable)
	setHealth(cluster, 2, Stable)
	require.True(t, cluster.converge(testMaxRounds))
	requireHealthy(t, cluster)
}

func TestErasedNodeGetsItsOwnShardsBack(t *testing.T) {
	cluster := newCluster(6, 1)
	expected := countByNode(cluster, isAnyMember)
	moveLeadersOff(cluster, cluster.Nodes[4].Address)
	cluster.Nodes[4].ID, cluster.Nodes[4].Health = 100, Live
	require.True(t, cluster.converge(testMaxRounds))
	requireHealthy(t, cluster)
	require.Equal(t, expected, countByNode(cluster, isAnyMember))
}

func TestLaggingLearnerIsAwaitedAndLostMemberIsRemoved(t *testing.T) {
	cluster := newCluster(3, 1)
	shard := &cluster.Shards[1]
	last := &shard.Replicas[2]
	last.IsLearner, shard.Lagging = true, []keyspace.ReplicaID{last.ID}
	require.Empty(t, Plan(*cluster))
	shard.Lost = shard.Lagging
	expected := reconfig.Change{Kind: reconfig.Remove, ShardID: shard.ID, Epoch: shard.Epoch, NodeID: last.NodeID, Address: last.Address}
	require.Equal(t, []Step{{Change: expected, Leader: shard.Leader}}, Plan(*cluster))
	shard.IsChanging = true
	require.Empty(t, Plan(*cluster))
}

func TestRateLimitStopsBalancingButNotRepair(t *testing.T) {
	cluster := newCluster(3, 1)
	addNodes(cluster, 3, 1)
	for i := range cluster.Nodes {
		cluster.Nodes[i].IsRateLimited = true
	}
	require.Empty(t, Plan(*cluster))
	setHealth(cluster, 0, Dead)
	require.True(t, cluster.converge(testMaxRounds))
	requireHealthy(t, cluster)
}

// requireSafeSteps checks what must hold of every plan on the way to convergence.
func requireSafeSteps(t *testing.T, cluster *Cluster, steps []Step) {
	t.Helper()
	isPlanned, isBalancing := map[keyspace.ShardID]bool{}, map[keyspace.Address]bool{}
	for _, step := range steps {
		require.False(t, isPlanned[step.ShardID], "two steps for shard %d", step.ShardID)
		isPlanned[step.ShardID] = true
		shard := cluster.Shards[slices.IndexFunc(cluster.Shards, func(s Shard) bool { return s.ID == step.ShardID })]
		voterCount, isCurrentVoter := 0, false
		for _, r := range shard.Replicas {
			require.False(t, step.Kind == reconfig.AddLearner && r.Address == step.Address)
			if !r.IsLearner {
				voterCount++
				isCurrentVoter = isCurrentVoter || r.NodeID == step.NodeID && slices.ContainsFunc(cluster.Nodes, func(n Node) bool { return n.ID == r.NodeID })
			}
			if step.IsBalancing {
				require.False(t, isBalancing[r.Address], "two balancing steps on %s", r.Address)
				isBalancing[r.Address] = true
			}
		}
		if step.Kind == reconfig.Remove && isCurrentVoter {
			require.Greater(t, voterCount, ReplicationFactor, "shard %d loses a voter before it has the replacement", shard.ID)
		}
	}
}

func TestRandomEventsConverge(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			zoneCount := 1 + random.IntN(4)
			cluster := newCluster(3+random.IntN(10), zoneCount)
			for event := range 8 {
				index := random.IntN(len(cluster.Nodes))
				switch node := &cluster.Nodes[index]; random.IntN(5) {
				case 0:
					addNodes(cluster, 1+random.IntN(4), zoneCount)
				case 1:
					addNodes(cluster, 1, zoneCount)
					setHealth(cluster, index, Dead)
				case 2:
					node.IsDecommissioning = true
					addNodes(cluster, 1, zoneCount)
				case 3:
					moveLeadersOff(cluster, node.Address)
					node.ID = keyspace.NodeID(1000 + event)
				default:
					cluster.Shards[1+random.IntN(len(cluster.Shards)-1)].SizeBytes = 3 * cluster.SplitSizeBytes
				}
				for round, steps := 0, Plan(*cluster); len(steps) > 0; round, steps = round+1, Plan(*cluster) {
					require.Less(t, round, testMaxRounds, "no convergence: %v", steps)
					requireSafeSteps(t, cluster, steps)
					for _, step := range steps {
						cluster.applyStep(step)
					}
				}
				requireHealthy(t, cluster)
			}
		})
	}
}

func BenchmarkPlanIdle1000Nodes(b *testing.B) {
	cluster := newCluster(1000, 3)
	for b.Loop() {
		Plan(*cluster)
	}
}

// Release 838b2c3 may have listed a descendant of an undone split beside its oversized ancestor.
func TestNoSplitCreatesAChildOverAListedShard(t *testing.T) {
	cluster := newCluster(3, 1)
	cluster.Shards, cluster.SplitSizeBytes = cluster.Shards[1:2], 1
	cluster.Shards[0].SizeBytes = 2
	isSplit := func(step Step) bool { return step.Kind == reconfig.Split }
	require.True(t, slices.ContainsFunc(Plan(*cluster), isSplit))

	listed := cluster.Shards[0]
	listed.ID, listed.SizeBytes, listed.Leader, listed.Range.Start = 100, 0, "", listed.Range.End-1
	cluster.Shards = append(cluster.Shards, listed)
	require.False(t, slices.ContainsFunc(Plan(*cluster), isSplit))
}

func TestDemotedReplicaOfADecommissioningNodeStaysUntilItsReplacementVotes(t *testing.T) {
	cluster := newCluster(3, 1)
	setHealth(cluster, 2, Down)
	cluster.Nodes[2].IsDecommissioning = true
	for _, shard := range cluster.Shards {
		cluster.applyStep(Step{Change: reconfig.Change{Kind: reconfig.Demote, ShardID: shard.ID, NodeID: cluster.Nodes[2].ID}})
	}
	require.True(t, cluster.converge(testMaxRounds))
	require.Equal(t, []int{0, 0, 13}, countByNode(cluster, isLearner))

	addNodes(cluster, 1, 1)
	for range testMaxRounds {
		for _, step := range Plan(*cluster) {
			cluster.applyStep(step)
		}
		for _, shard := range cluster.Shards {
			_, isMember := shard.FindMemberOnNode(cluster.Nodes[2].ID)
			require.True(t, isMember || len(shard.ListVoters()) >= ReplicationFactor, "%+v", shard.Descriptor)
		}
	}
	require.Zero(t, countByNode(cluster, isAnyMember)[2])
}
