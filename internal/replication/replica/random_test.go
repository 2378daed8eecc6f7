package replica

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 6, "number of seeds of TestRandomFaults")
)

// faultRun is one seed: rounds of faults and placement changes under load, each
// followed by a repair that must converge.
type faultRun struct {
	*cluster
	voterCount  int
	lastShardID keyspace.ShardID
	images      map[*testNode][]diskImage
	// mayLoseData allows one erased, old or corrupt disk until the next repair.
	mayLoseData bool
	// restoredNode has got an old disk since the last repair, or is nil.
	restoredNode *testNode
	// openedReplicas holds the replicas that have had a store.
	openedReplicas map[raftlog.GroupID]bool
}

func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) { runFaults(t, seed) })
	}
	counts := coverage.GetCounts()
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if strings.HasPrefix(name, "re") {
			t.Logf("%s: %d", name, counts[name])
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	require.Equal(t, runFaults(t, 7), runFaults(t, 7))
}

func runFaults(t *testing.T, seed uint64) (fingerprint uint64) {
	voterCount := []int{3, 3, 5}[seed%3]
	openedReplicas := map[raftlog.GroupID]bool{}
	c := newCluster(t, clusterOptions{
		seed: seed, voterCount: voterCount, nodeCount: voterCount + int(seed/3%3),
		simulator: simenv.Config{SlowTaskRate: 0.02 * float64(seed%2)},
		tune: func(config *Config) {
			openMachine := config.OpenMachine
			config.OpenMachine = func(group Group, state []byte, view storage.View) (StateMachine, error) {
				member, _ := group.Descriptor().FindMemberOnNode(config.NodeID)
				openedReplicas[raftlog.GroupID{Shard: group.Descriptor().ID, Replica: member.ID}] = true
				return openMachine(group, state, view)
			}
			config.CheckpointBytes = 2000 << (seed % 5)
			config.WriteBufferBytes = 4000 << (seed % 7)
			config.MaxUncommittedBytes = 2000 << (seed % 11)
			config.SnapshotChunkBytes = 512
			if seed%4 == 3 {
				config.Engine = storage.NewEngine(storage.Config{FS: config.FS, Logger: config.Logger, IsSynchronous: true, GenerateSalt: config.Runtime.Uint64})
			}
			config.IdleCheckpointDelay = time.Second
			config.Log.SizeBudget, config.Log.CacheSize = 256<<10<<(seed%4), 1000<<(seed%13)
		},
	})
	c.startCommitRecords()
	run := &faultRun{
		cluster: c, voterCount: voterCount, lastShardID: firstShard,
		images: map[*testNode][]diskImage{}, openedReplicas: openedReplicas,
	}
	for range 3 {
		run.injectFaults()
		run.repair()
	}
	run.closeNodes()
	return c.Fingerprint()
}

func (r *faultRun) injectFaults() {
	r.mayLoseData, r.restoredNode = true, nil
	if r.DrawBool(0.6) {
		r.SetNetworkConditions(simenv.NetworkConditions{
			DropRate: r.Random().Float64() * 0.1, ReorderRate: r.Random().Float64() * 0.1, DuplicateRate: r.Random().Float64() * 0.1,
			MaxReorderDelay: r.DrawDuration(time.Millisecond, time.Second), MaxDuplicateDelay: r.DrawDuration(time.Millisecond, 3*time.Second),
		})
	}
	defer r.startLoad(r.DrawDuration(5*time.Millisecond, 40*time.Millisecond), 100)()
	defer r.repeat(r.DrawDuration(50*time.Millisecond, 500*time.Millisecond), func() { r.changePlacement(true) })()
	for range 14 {
		r.injectFault(r.nodes[r.Random().IntN(len(r.nodes))])
		r.RunFor(r.DrawDuration(0, []time.Duration{5 * time.Millisecond, 300 * time.Millisecond, 1500 * time.Millisecond}[r.Random().IntN(3)]))
		if r.DrawBool(0.08) {
			// Leaders demote, and servers recover, while the faults last.
			r.RunFor(r.DrawDuration(2*time.Second, 4*time.Second))
		}
	}
}

func (r *faultRun) injectFault(n *testNode) {
	r.images[n] = append(r.images[n], n.copyDisk())
	other := r.nodes[r.Random().IntN(len(r.nodes))]
	mode := simenv.CrashMode{LosesPower: r.DrawBool(0.5), IsSilent: r.DrawBool(0.3)}
	if n.Process() == nil {
		n.start()
		return
	}
	switch r.Random().IntN(17) {
	case 0:
		n.Crash(mode)
	case 1:
		n.Crash(mode)
		n.start()
	case 2, 3:
		n.CrashAtDiskOperation(1+r.Random().IntN(40), mode, nil)
	case 4:
		r.restartAll(mode)
	case 5:
		r.partition(n)
	case 6:
		r.PartitionOneWay([]*simenv.Host{n.Host}, []*simenv.Host{other.Host})
	case 7:
		n.Pause()
	case 8:
		n.StallDisk(r.DrawDuration(0, 3*time.Second))
	case 9:
		n.SetDiskFull(true)
	case 10:
		r.BreakConnection(n.Host, other.Host)
	case 11, 12, 13:
		r.loseData(n)
	case 14:
		n.failMachines(errUnclassified)
	default:
		r.heal()
	}
}

func (r *faultRun) restartAll(mode simenv.CrashMode) {
	for _, n := range r.nodes {
		n.Crash(mode)
	}
	r.loseData(r.nodes[r.Random().IntN(len(r.nodes))])
	r.heal()
}

func (r *faultRun) loseData(n *testNode) {
	if !r.mayLoseData {
		return
	}
	r.mayLoseData = false
	switch images, choice := r.images[n], r.Random().IntN(5); {
	case choice == 0 && n.Process() != nil:
		n.failMachines(storage.ErrCorrupt)
		return
	case choice == 1 || len(images) == 0:
		n.eraseDisk()
	default:
		r.restoredNode = n
		n.restoreDisk(images[max(r.Random().IntN(len(images)), r.Random().IntN(len(images)))])
	}
	n.start()
}

func (r *faultRun) heal() {
	r.Heal()
	for _, n := range r.nodes {
		n.SetDiskFull(false)
		if n.Process() == nil {
			n.start()
		} else if n.Process().IsPaused() {
			n.Resume()
		}
	}
}

func (r *faultRun) repair() {
	for _, n := range r.nodes {
		if n.Process() != nil {
			n.CrashAtDiskOperation(0, simenv.CrashMode{}, nil)
		}
	}
	r.heal()
	r.SetNetworkConditions(simenv.NetworkConditions{})
	defer r.repeat(100*time.Millisecond, func() { r.changePlacement(false) })()
	for position := range keyspace.Position(positionCount) {
		if !r.tryWrite(position, waitTimeout) && (!r.eraseOldCopy() || !r.tryWrite(position, waitTimeout)) {
			r.recoverSkippedSplits()
			r.write(position)
		}
	}
	r.waitUntil("the repair", func() bool {
		r.RunFor(50 * time.Millisecond)
		return r.hasConverged() && r.isFullyReplicated()
	})
}

// eraseOldCopy is the operator for the documented wait of a replica without a confirming peer, and reports whether
// one says that it waits. Only an old disk may cause that. Every commit is still required afterwards.
func (r *faultRun) eraseOldCopy() bool {
	if !r.lacksConfirmingPeer() {
		return false
	}
	require.NotNil(r.t, r.restoredNode, "an undocumented wait\n%s", r.describeState())
	r.t.Logf("erasing the old copy of %s", r.restoredNode.Address())
	r.restoredNode.eraseDisk()
	r.restoredNode.start()
	if r.RunFor(15 * time.Second); r.lacksConfirmingPeer() {
		r.declareLost(r.restoredNode)
	}
	r.restoredNode = nil
	return true
}

func (r *faultRun) lacksConfirmingPeer() bool {
	return slices.ContainsFunc(r.nodes, func(n *testNode) bool {
		return slices.ContainsFunc(n.host.GetReplicas(), func(status Status) bool { return errors.Is(status.BlockingError, recovery.ErrNoConfirmingPeer) })
	})
}

// recoverSkippedSplits is the operator for one documented wait: a split's child lacks two voters,
// of which at most one has ever had a store. Every commit is still required afterwards.
func (r *faultRun) recoverSkippedSplits() {
	waitingCount := 0
	for _, n := range r.nodes {
		for _, status := range n.host.GetReplicas() {
			if !errors.Is(status.BlockingError, recovery.ErrNeedsOperator) {
				continue
			}
			waitingCount++
			shard, newest, lostCount := status.Descriptor.ID, status.Descriptor, 0
			for _, other := range r.nodes {
				if member := other.host.replicas[shard]; member != nil && member.membership.Epoch > newest.Epoch {
					newest = member.membership.Descriptor
				}
			}
			for _, voter := range newest.ListVoters() {
				isIntact := slices.ContainsFunc(r.nodes, func(other *testNode) bool {
					return other.getStatus(shard).ReplicaID == voter.ID && !other.getStatus(shard).IsCorrupt
				})
				if !isIntact && r.openedReplicas[raftlog.GroupID{Shard: shard, Replica: voter.ID}] {
					lostCount++
				}
			}
			require.True(r.t, shard != firstShard && lostCount <= 1, "an undocumented wait\n%s", r.describeState())
		}
	}
	require.Positive(r.t, waitingCount, "no write was acknowledged\n%s", r.describeState())
	progress, err := r.tryDeclareLost(true)
	require.NoError(r.t, err, "%+v", progress.Results)
}

// isFullyReplicated also requires that no removed replica remains.
func (r *faultRun) isFullyReplicated() bool {
	counts := map[keyspace.ShardID]int{}
	for _, n := range r.nodes {
		for _, status := range n.host.GetReplicas() {
			counts[status.Descriptor.ID]++
			if status.Leader == "" || len(status.Descriptor.ListVoters()) != r.voterCount || len(status.Descriptor.Replicas) != r.voterCount {
				return false
			}
		}
	}
	return !slices.ContainsFunc(slices.Collect(maps.Values(counts)), func(count int) bool { return count != r.voterCount })
}

// changePlacement plays the metadata group.
func (r *faultRun) changePlacement(isRandom bool) {
	for _, n := range r.nodes {
		if !n.isRunning() {
			continue
		}
		for _, status := range n.host.GetReplicas() {
			shard := status.Descriptor.ID
			if status.Descriptor.Epoch > r.directory[shard].Epoch {
				r.directory[shard] = status.Descriptor
			}
			if !isRandom {
				n.host.ObserveDescriptor(r.directory[shard])
			}
			if !status.IsLeader {
				continue
			}
			change := r.planRepair(status)
			if isRandom && (change.Kind == 0 || r.DrawBool(0.2)) {
				change = r.drawChange(status.Descriptor)
			}
			if change.ShardID, change.Epoch = shard, status.Descriptor.Epoch; change.Kind != 0 {
				n.host.ApplyChange(change, ignoreResult)
			}
		}
	}
}

func (r *faultRun) planRepair(status Status) reconfig.Change {
	members := status.Descriptor.Replicas
	for _, f := range status.Followers {
		if f.IsLost {
			return reconfig.Change{Kind: reconfig.Remove, NodeID: f.NodeID}
		}
	}
	if index := slices.IndexFunc(members, func(member keyspace.Replica) bool { return member.IsLearner }); index >= 0 {
		if voters := status.Descriptor.ListVoters(); len(voters) >= r.voterCount && r.DrawBool(0.7) {
			return reconfig.Change{Kind: reconfig.Replace, NodeID: members[index].NodeID, ReplacedNodeID: voters[r.Random().IntN(len(voters))].NodeID}
		}
		return reconfig.Change{Kind: reconfig.Promote, NodeID: members[index].NodeID}
	}
	n := r.nodes[r.Random().IntN(len(r.nodes))]
	switch {
	case len(members) > r.voterCount:
		return reconfig.Change{Kind: reconfig.Remove, NodeID: n.id}
	case len(members) < r.voterCount:
		return reconfig.Change{Kind: reconfig.AddLearner, NodeID: n.id, Address: n.Address()}
	default:
		return reconfig.Change{}
	}
}

func (r *faultRun) drawChange(descriptor keyspace.Descriptor) reconfig.Change {
	n := r.nodes[r.Random().IntN(len(r.nodes))]
	switch r.Random().IntN(8) {
	case 0:
		r.lastShardID++
		return reconfig.Change{Kind: reconfig.Split, SplitPosition: keyspace.Position(r.Random().IntN(positionCount)), ChildID: r.lastShardID}
	case 1, 2:
		return reconfig.Change{Kind: reconfig.TransferLeadership, NodeID: n.id}
	case 3:
		if len(descriptor.ListVoters()) >= 3 {
			return reconfig.Change{Kind: reconfig.Demote, NodeID: n.id}
		}
	case 4, 5:
		return reconfig.Change{Kind: reconfig.AddLearner, NodeID: n.id, Address: n.Address()}
	}
	return reconfig.Change{}
}

func (r *faultRun) closeNodes() {
	defer r.startLoad(time.Millisecond, 100)()
	r.changePlacement(true)
	for _, n := range r.nodes {
		r.RunFor(r.DrawDuration(0, 5*time.Millisecond))
		isClosed := false
		n.host.Close(func() { isClosed = true })
		r.waitUntil("Close", func() bool { return isClosed })
		require.Empty(r.t, n.machines)
		require.Zero(r.t, n.host.bufferedBytes.Load())
		require.Zero(r.t, n.host.snapshotLimiter.CountActive())
	}
}
