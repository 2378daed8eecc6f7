package replica

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/grouplog"
	"github.com/jorvik-market/jorvik/internal/replication/peer"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

var showsLog = flag.Bool("log", false, "print the simulated nodes' logs")

const (
	firstShard = keyspace.ShardID(2)
	// waitTimeout is in simulated time.
	waitTimeout = time.Minute
)

type shardTerm struct {
	shard keyspace.ShardID
	term  uint64
}

// cluster runs Hosts with listMachines on the simulator.
type cluster struct {
	*simenv.Simulator
	t     *testing.T
	nodes []*testNode
	tune  func(*Config)
	// history holds the values that any replica has applied, by position.
	history   [positionCount][]uint64
	lastValue uint64
	leaders   map[shardTerm]*simenv.Process
	// directory holds the newest descriptor of each shard that has been reported to it.
	directory    map[keyspace.ShardID]keyspace.Descriptor
	commandCount int
	// commitRecords is nil until startCommitRecords. isMetadataDown fails each fetch of them.
	commitRecords  recovery.CommitRecords
	isMetadataDown bool
}

type testNode struct {
	*simenv.Host
	cluster  *cluster
	id       keyspace.NodeID
	host     *Host
	machines map[keyspace.ShardID]*listMachine
	// hasOtherHistory exempts the values of a node on another history's disk from the comparison with cluster.history.
	hasOtherHistory bool
	isWarming       bool
}

// diskImage is a copy of a node's data directory, with the identity stored in it.
type diskImage struct {
	id   keyspace.NodeID
	disk *simenv.Disk
}

type clusterOptions struct {
	seed       uint64
	nodeCount  int // default 3
	voterCount int // default 3; the first nodes
	simulator  simenv.Config
	tune       func(*Config)
}

// newCluster starts the nodes and bootstraps firstShard, with node 0 as its leader.
func newCluster(t *testing.T, options clusterOptions) *cluster {
	if *showsLog {
		options.simulator.Log = os.Stderr
	}
	c := &cluster{
		Simulator: simenv.New(options.seed, options.simulator), t: t, tune: options.tune,
		leaders: map[shardTerm]*simenv.Process{}, directory: map[keyspace.ShardID]keyspace.Descriptor{},
	}
	voterCount := cmp.Or(options.voterCount, 3)
	descriptor := keyspace.Descriptor{ID: firstShard, Range: keyspace.Range{End: positionCount}, Epoch: 1, NextReplicaID: keyspace.ReplicaID(voterCount + 1)}
	for i := range max(options.nodeCount, voterCount) {
		n := &testNode{Host: c.AddHost(keyspace.Address(fmt.Sprintf("node-%d", i))), cluster: c, id: keyspace.NodeID(c.Random().Uint64())}
		c.nodes = append(c.nodes, n)
		n.start()
		if i < voterCount {
			descriptor.Replicas = append(descriptor.Replicas, keyspace.Replica{ID: keyspace.ReplicaID(i + 1), NodeID: n.id, Address: n.Address()})
		}
	}
	for _, n := range c.nodes[:voterCount] {
		n.host.Bootstrap(descriptor, func(err error) { require.NoError(t, err) })
	}
	c.write(0)
	c.waitForConvergence()
	return c
}

func (n *testNode) newConfig(process *simenv.Process) Config {
	config := Config{
		Runtime: process, Network: process, Logger: process.Logger(), FS: process.FS(), Directory: "/data",
		Engine: storage.NewMemoryEngine(process.FS()), NodeID: n.id,
		Log: raftlog.Config{SegmentSize: 64 << 10},
		OpenMachine: func(group Group, state []byte, view storage.View) (StateMachine, error) {
			return n.openMachine(process, group, state, view)
		},
	}
	if n.cluster.commitRecords != nil {
		config.FetchCommitRecords = n.cluster.fetchCommitRecords
	}
	if n.cluster.tune != nil {
		n.cluster.tune(&config)
	}
	return config
}

func (n *testNode) start() {
	process := n.Start()
	n.machines = map[keyspace.ShardID]*listMachine{}
	var err error
	if n.host, err = Open(n.newConfig(process)); errors.Is(err, syscall.ENOSPC) {
		n.Kill()
		return
	}
	require.NoError(n.cluster.t, err)
	n.serveRecovery(process)
}

func (n *testNode) isRunning() bool { return n.Process() != nil && !n.Process().IsPaused() }

func (n *testNode) copyDisk() diskImage { return diskImage{n.id, n.Disk().Clone()} }

// restoreDisk kills the node and replaces its disk.
func (n *testNode) restoreDisk(image diskImage) {
	n.Kill()
	n.id = image.id
	n.ReplaceDisk(image.disk.Clone())
}

func (n *testNode) eraseDisk() {
	n.restoreDisk(diskImage{keyspace.NodeID(n.cluster.Random().Uint64()), simenv.NewDisk()})
}

// getStatus returns a zero Status if the node has no replica of shard.
func (n *testNode) getStatus(shard keyspace.ShardID) Status {
	for _, status := range n.host.GetReplicas() {
		if status.Descriptor.ID == shard {
			return status
		}
	}
	return Status{}
}

func (n *testNode) getLog() *grouplog.Log { return &n.host.replicas[firstShard].log }

func (c *cluster) recordValue(position keyspace.Position, index int, value uint64) {
	values := &c.history[position]
	if index == len(*values) {
		*values = append(*values, value)
	}
	if index >= len(*values) || (*values)[index] != value {
		require.FailNow(c.t, "replicas diverge", "position %d, index %d, value %d at %v", position, index, value, c.Now())
	}
}

// waitUntil polls condition once per simulated millisecond.
func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := c.Now() + waitTimeout; !condition(); c.RunFor(time.Millisecond) {
		if c.Now() > deadline {
			require.FailNow(c.t, "timed out waiting for "+description, c.describeState())
		}
	}
}

func (c *cluster) describeState() string {
	var text strings.Builder
	for _, n := range c.nodes {
		if n.Process() != nil {
			fmt.Fprintf(&text, "%s (%d): readiness %v\n", n.Address(), n.id, n.host.CheckReadiness())
			for _, status := range n.host.GetReplicas() {
				fmt.Fprintf(&text, "  %+v\n", status)
			}
		}
	}
	return text.String()
}

// listLeaders returns every machine that believes it leads position, deposed ones too.
func (c *cluster) listLeaders(position keyspace.Position) (leaders []*listMachine) {
	for _, n := range c.nodes {
		if !n.isRunning() {
			continue
		}
		for _, r := range n.host.listReplicas() {
			if m := n.machines[r.shard]; m != nil && m.isLeading && m.keys.Contains(position) {
				leaders = append(leaders, m)
			}
		}
	}
	return leaders
}

func (c *cluster) waitForLeader(position keyspace.Position) *listMachine {
	c.t.Helper()
	c.waitUntil("a single leader", func() bool { return len(c.listLeaders(position)) == 1 })
	return c.listLeaders(position)[0]
}

// tryWrite retries a write at position, and reports whether one was acknowledged within timeout.
func (c *cluster) tryWrite(position keyspace.Position, timeout time.Duration) bool {
	isAcknowledged := false
	for deadline := c.Now() + timeout; !isAcknowledged && c.Now() < deadline; {
		for _, leader := range c.listLeaders(position) {
			leader.write(position, 0, func() { isAcknowledged = true })
		}
		c.RunUntil(func() bool { return isAcknowledged }, 20*time.Millisecond)
	}
	return isAcknowledged
}

func (c *cluster) write(position keyspace.Position) {
	c.t.Helper()
	if !c.tryWrite(position, waitTimeout) {
		require.FailNow(c.t, "no write was acknowledged", "position %d\n%s", position, c.describeState())
	}
}

func (c *cluster) writeMany(count int) {
	c.t.Helper()
	for i := range count {
		c.write(keyspace.Position(i % positionCount))
	}
}

// startLoad sends a write of size bytes or a read to a random position once per interval.
func (c *cluster) startLoad(interval time.Duration, size int) (stop func()) {
	return c.repeat(interval, func() {
		position := keyspace.Position(c.Random().IntN(positionCount))
		for _, leader := range c.listLeaders(position) {
			if c.DrawBool(0.7) {
				leader.write(position, size, func() {})
			} else {
				leader.read(func() {})
			}
		}
	})
}

func (c *cluster) repeat(interval time.Duration, action func()) (stop func()) {
	isStopped := false
	var run func()
	run = func() {
		if !isStopped {
			action()
			c.After(interval, run)
		}
	}
	run()
	return func() { isStopped = true }
}

// hasConverged reports that every running member of every shard is ready, or only awaits its promotion, and has applied the whole history.
func (c *cluster) hasConverged() bool {
	for position := range keyspace.Position(positionCount) {
		leaders := c.listLeaders(position)
		if len(leaders) != 1 {
			return false
		}
		descriptor := leaders[0].group.Descriptor()
		for _, n := range c.nodes {
			if _, isMember := descriptor.FindMemberOnNode(n.id); !isMember || !n.isRunning() {
				continue
			}
			m, err := n.machines[descriptor.ID], n.host.CheckReadiness()
			isReady := err == nil || errors.Is(err, errAwaitsPromotion)
			if m == nil || m.group.Descriptor().Epoch != descriptor.Epoch || m.lengths[position] != len(c.history[position]) || !isReady {
				return false
			}
		}
	}
	return true
}

func (c *cluster) waitForConvergence() {
	c.t.Helper()
	c.waitUntil("convergence", c.hasConverged)
}

// tryChange runs change once on n, at n's epoch unless change has one.
func (c *cluster) tryChange(n *testNode, change reconfig.Change) (err error) {
	c.t.Helper()
	change.ShardID = cmp.Or(change.ShardID, firstShard)
	change.Epoch = cmp.Or(change.Epoch, n.getStatus(change.ShardID).Descriptor.Epoch)
	isDone := false
	n.host.ApplyChange(change, func(_ keyspace.Descriptor, result error) { err, isDone = result, true })
	c.waitUntil("the result of a change", func() bool { return isDone })
	return err
}

// changeMember repeats a change of firstShard until it succeeds.
func (c *cluster) changeMember(kind reconfig.ChangeKind, target *testNode) {
	c.t.Helper()
	c.changeMemberAt(0, kind, target)
}

// changeMemberAt is changeMember for the shard that has position.
func (c *cluster) changeMemberAt(position keyspace.Position, kind reconfig.ChangeKind, target *testNode) {
	c.t.Helper()
	c.waitUntil("a change to succeed", func() bool {
		leader := c.waitForLeader(position)
		err := c.tryChange(leader.node, reconfig.Change{Kind: kind, ShardID: leader.group.Descriptor().ID, NodeID: target.id, Address: target.Address()})
		require.NotErrorIs(c.t, err, ErrInvalidChange)
		return err == nil
	})
}

func (c *cluster) addVoter(target *testNode) {
	c.t.Helper()
	c.changeMember(reconfig.AddLearner, target)
	c.changeMember(reconfig.Promote, target)
}

// findFollowerStatus returns the leader's view of the member at n's address, or zero.
func (c *cluster) findFollowerStatus(position keyspace.Position, n *testNode) FollowerStatus {
	leader := c.waitForLeader(position)
	for _, f := range leader.node.getStatus(leader.group.Descriptor().ID).Followers {
		if f.Address == n.Address() {
			return f
		}
	}
	return FollowerStatus{}
}

func (c *cluster) partition(side ...*testNode) {
	var inside, outside []*simenv.Host
	for _, n := range c.nodes {
		if slices.Contains(side, n) {
			inside = append(inside, n.Host)
		} else {
			outside = append(outside, n.Host)
		}
	}
	c.Partition(inside, outside)
}

// decodeRaftMessage returns nil if message is of another kind.
func decodeRaftMessage(message simenv.Message) *raftpb.Message {
	if e, _ := codec.Decode(message.Data, readEnvelope); message.Channel == transport.ChannelRaft {
		m, _ := codec.Decode(e.body, readRaftMessage)
		return &m.Message
	}
	return nil
}

// getKind returns kindHeartbeat for the harness's own messages.
func getKind(message simenv.Message) messageKind {
	if message.Channel > transport.ChannelSnapshot {
		return kindHeartbeat
	}
	return messageKind(message.Data[peer.HeaderSize])
}

// watchPath returns a function that counts the executions of a coverage path from now on.
func watchPath(name string) (getCount func() uint64) {
	initial := coverage.GetCounts()[name]
	return func() uint64 { return coverage.GetCounts()[name] - initial }
}

func ignoreResult(keyspace.Descriptor, error) {}
