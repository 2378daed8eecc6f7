package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

// Plan returns the next steps, at most one per shard. Repairs come first, then
// leadership transfers, which would otherwise wait behind minutes of moves.
func Plan(cluster Cluster) []Step {
	p := newPlanner(cluster)
	for _, plan := range []func(*shardState){p.planRepair, p.planMetaSpread, p.planTransfer, p.planSplit, p.planMove} {
		for _, shard := range p.shards {
			if shard.Leader != "" && !shard.IsChanging {
				plan(shard)
			}
		}
	}
	return p.steps
}

type planner struct {
	Cluster
	nodes  []*nodeState
	shards []*shardState
	// activeNodeCount omits decommissioning nodes; zoneCount also omits dead ones.
	activeNodeCount, zoneCount int
	// lowestLoad is a lower bound of the replica load of every node that can balance.
	lowestLoad load
	steps      []Step
}

type nodeState struct {
	Node
	replicas, leaders load
	learnerCount      int
	// incomingBytes is the size of the shards of its lagging and its planned learners.
	incomingBytes int64
	peers         map[*nodeState]bool
	// isBusy reports unfinished work, during which the node's load is uncertain.
	isBusy         bool
	isOracleLeader bool
}

type shardState struct {
	Shard
	voters, learners, lost []member
	// unregistered are voters that the directory lacks, such as a recovery's spare that has not joined, and that keep up or cannot be removed.
	// A leader demotes one that stays silent.
	unregistered       []member
	expectedVoterCount int
	// voterNodes are the nodes of voters.
	voterNodes []*Node
}

type member struct {
	keyspace.Replica
	node      *nodeState
	isLagging bool
}

// load is a node's share of the replicas or of the leaders.
type load struct {
	// widths holds the summed range widths, indexed by table.
	widths []int64
	count  int
}

func (l *load) add(shard *shardState) {
	l.widths[shard.getTable()] += shard.getWidth()
	l.count++
}

// compareLoads orders two loads by shard's table, with extraWidth added to b. It
// ignores the small differences that come from dividing ranges.
func compareLoads(a, b *load, shard *shardState, extraWidth int64) int {
	difference := a.widths[shard.getTable()] - b.widths[shard.getTable()] - extraWidth
	if tolerance := shard.getWidth() / 64; -tolerance <= difference && difference <= tolerance {
		return 0
	}
	return cmp.Compare(difference, 0)
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

func (s *shardState) getTable() keyspace.Table { return s.Range.Start.Table() }
func (s *shardState) getWidth() int64          { return int64(s.Range.End - s.Range.Start) }

func (s *shardState) hasMemberOn(node *nodeState) bool {
	return slices.ContainsFunc(s.Replicas, func(r keyspace.Replica) bool { return r.Address == node.Address })
}

func (n *Node) mustBeReplaced() bool {
	return n.Health == Dead || n.IsDecommissioning || n.HasFailedDisk
}

func (n *nodeState) canBalance() bool { return n.Health == Stable && !n.hasOtherWork() }

func (n *nodeState) hasOtherWork() bool { return n.IsDecommissioning || n.IsRateLimited || n.isBusy }

func newPlanner(cluster Cluster) *planner {
	p := &planner{Cluster: cluster}
	tableLimit := 1
	for _, shard := range cluster.Shards {
		tableLimit = max(tableLimit, int(shard.Range.Start.Table())+1)
	}
	nodesByAddress := make(map[keyspace.Address]*nodeState, len(cluster.Nodes))
	zones := map[string]bool{}
	for _, node := range cluster.Nodes {
		state := &nodeState{Node: node, peers: map[*nodeState]bool{}}
		state.replicas.widths, state.leaders.widths = make([]int64, tableLimit), make([]int64, tableLimit)
		p.nodes = append(p.nodes, state)
		nodesByAddress[node.Address] = state
		if !node.IsDecommissioning {
			p.activeNodeCount++
		}
		if !state.mustBeReplaced() {
			zones[node.Zone] = true
		}
	}
	p.zoneCount = len(zones)
	for _, shard := range cluster.Shards {
		p.addShard(shard, nodesByAddress)
	}
	p.lowestLoad = load{widths: slices.Repeat([]int64{math.MaxInt64 / 2}, tableLimit), count: math.MaxInt32}
	for _, node := range p.nodes {
		if node.canBalance() {
			p.lowestLoad.count = min(p.lowestLoad.count, node.replicas.count)
			for table, width := range node.replicas.widths {
				p.lowestLoad.widths[table] = min(p.lowestLoad.widths[table], width)
			}
		}
	}
	return p
}

func (p *planner) addShard(shard Shard, nodesByAddress map[keyspace.Address]*nodeState) {
	state := &shardState{Shard: shard, expectedVoterCount: GetVoterCount(shard.ID, p.activeNodeCount, p.KeptMetaVoterCount)}
	p.shards = append(p.shards, state)
	state.IsChanging = shard.IsChanging || shard.Replacement.IsInProgress() // Its leader completes a replacement.
	isMoving := state.IsChanging
	for _, r := range shard.Replicas {
		m := member{Replica: r, node: nodesByAddress[r.Address], isLagging: slices.Contains(shard.Lagging, r.ID)}
		isUnregistered := (m.node == nil || m.node.ID != r.NodeID && m.node.Health < Live) && !slices.Contains(shard.Lost, r.ID)
		switch {
		case isUnregistered && !r.IsLearner:
			state.unregistered = append(state.unregistered, m)
		case m.node == nil || m.node.ID != r.NodeID || slices.Contains(shard.Lost, r.ID):
			state.lost = append(state.lost, m)
		case r.IsLearner:
			state.learners = append(state.learners, m)
			if m.node.learnerCount++; m.isLagging {
				m.node.incomingBytes += shard.SizeBytes
			}
			isMoving = isMoving || m.node.Health >= Live
		default:
			state.voters, state.voterNodes = append(state.voters, m), append(state.voterNodes, &m.node.Node)
		}
	}
	isMoving = isMoving || len(state.voters) > state.expectedVoterCount
	members := slices.Concat(state.voters, state.learners)
	for _, m := range members {
		m.node.isBusy = m.node.isBusy || isMoving
		if shard.ID == keyspace.MetaShardID {
			m.node.isOracleLeader = m.Address == shard.Leader
			continue
		}
		m.node.replicas.add(state)
		if m.Address == shard.Leader {
			m.node.leaders.add(state)
		}
		for _, peer := range members {
			m.node.peers[peer.node] = true
		}
	}
}

// addStep records a step and keeps the shard's nodes out of further balancing.
func (p *planner) addStep(shard *shardState, kind reconfig.ChangeKind, nodeID keyspace.NodeID, address keyspace.Address) *Step {
	shard.IsChanging = true
	for _, voter := range shard.voters {
		voter.node.isBusy = true
	}
	change := reconfig.Change{Kind: kind, ShardID: shard.ID, Epoch: shard.Epoch, NodeID: nodeID, Address: address}
	p.steps = append(p.steps, Step{Change: change, Leader: shard.Leader})
	return &p.steps[len(p.steps)-1]
}

func (p *planner) addLearner(shard *shardState, target *nodeState) *Step {
	target.isBusy = true
	target.learnerCount++
	target.incomingBytes += shard.SizeBytes
	if shard.ID != keyspace.MetaShardID {
		target.replicas.add(shard)
	}
	return p.addStep(shard, reconfig.AddLearner, target.ID, target.Address)
}

func countInZone(members []member, zone string) int {
	count := 0
	for _, m := range members {
		if m.node.Zone == zone {
			count++
		}
	}
	return count
}

// chooseTarget returns the best node to join members, among the eligible nodes
// with room for shard and without a replica of it, or nil. Preferring nodes that already share shards
// with the members keeps the number of Raft peers and of copysets small.
func (p *planner) chooseTarget(shard *shardState, members []member, isEligible func(*nodeState) bool) *nodeState {
	countPeers := func(node *nodeState) (count int) {
		for _, m := range members {
			if m.node.peers[node] {
				count++
			}
		}
		return count
	}
	var best *nodeState
	for _, node := range p.nodes {
		if !isEligible(node) || shard.hasMemberOn(node) || shard.ID != keyspace.MetaShardID && !node.hasCapacity(shard.SizeBytes) {
			continue
		}
		if best == nil || cmp.Or(
			cmp.Compare(node.StalledAt, best.StalledAt),
			cmp.Compare(countInZone(members, node.Zone), countInZone(members, best.Zone)),
			compareForMetaGroup(shard, node, best),
			compareLoads(&node.replicas, &best.replicas, shard, 0),
			cmp.Compare(countPeers(best), countPeers(node)),
			cmp.Compare(node.replicas.count, best.replicas.count),
		) < 0 {
			best = node
		}
	}
	return best
}

// chooseRemoval returns the voter that contributes least.
func chooseRemoval(shard *shardState, voters []member) member {
	return slices.MaxFunc(voters, func(a, b member) int {
		return cmp.Or(
			compareBools(a.node.Health == Dead, b.node.Health == Dead),
			compareBools(a.node.IsDecommissioning, b.node.IsDecommissioning),
			compareBools(a.node.Health == Down, b.node.Health == Down),
			compareBools(a.node.HasDiskFault, b.node.HasDiskFault),
			cmp.Compare(countInZone(voters, a.node.Zone), countInZone(voters, b.node.Zone)),
			compareForMetaGroup(shard, a.node, b.node),
			compareLoads(&a.node.replicas, &b.node.replicas, shard, 0),
			cmp.Compare(a.node.replicas.count, b.node.replicas.count),
			compareBools(a.Address != shard.Leader, b.Address != shard.Leader),
		)
	})
}
