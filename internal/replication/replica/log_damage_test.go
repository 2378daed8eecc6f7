package replica

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

// flipBitInLastEntry kills the node after its log's next summary, and damages the frame of its last entry.
func (n *testNode) flipBitInLastEntry() { n.flipBitInEntry(n.getLog().GetLastIndex()) }

func (n *testNode) flipBitInEntry(index uint64) {
	t, log := n.cluster.t, n.getLog()
	entries, err := log.Group.Entries(index, index+1, 0)
	require.NoError(t, err)
	n.host.log.Probe(0)
	n.cluster.RunFor(50 * time.Millisecond)
	n.Kill()
	fileSystem, directory := n.Disk().FS(), n.host.config.Log.Directory
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := fileSystem.PathJoin(directory, name)
		content, err := durable.ReadFile(fileSystem, path)
		require.NoError(t, err)
		if offset := bytes.LastIndex(content, entries[0].GetData()); offset >= 0 {
			content[offset] ^= 1
			require.NoError(t, durable.ReplaceFile(fileSystem, path, content))
			return
		}
	}
	require.Fail(t, "no file holds the last entry")
}

func TestLogDamageThatCheckpointsCoverIsNoFaultOnAnyServer(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(20)
	c.waitForConvergence()
	c.RunFor(2 * c.nodes[0].host.config.IdleCheckpointDelay)
	for _, n := range c.nodes {
		n.Kill()
	}
	// The first blocks of the first file hold frames from before the checkpoint.
	for i, n := range c.nodes {
		fileSystem := n.Disk().FS()
		path := fileSystem.PathJoin(n.host.config.Log.Directory, "000001.segment")
		content, err := durable.ReadFile(fileSystem, path)
		require.NoError(t, err)
		frame := content[(i+1)*4096:]
		require.Equal(t, content[:16], frame[:16], "a frame of the same log and segment")
		frame[10] ^= 1
		require.NoError(t, durable.ReplaceFile(fileSystem, path, content))
		n.start()
	}
	c.writeMany(5)
	c.waitForConvergence()
}

func TestReplicaLoadsOnlyIfItsCheckpointCoversTheDamage(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	// Such values occur nowhere else in the log's files.
	c.lastValue = 0x1122334455667700
	c.writeMany(5)
	c.waitForConvergence()
	n := c.nodes[2]
	last := n.getLog().GetLastEntry()
	n.flipBitInLastEntry()
	n.start()

	log := n.getLog()
	require.NoError(t, log.CheckIntegrity())
	require.Equal(t, last, log.GetLastEntry())
	err := log.AlignWithCheckpoint(entryID{Index: last.Index - 1, Term: last.Term})
	require.ErrorIs(t, err, raftlog.ErrCorrupt)
	require.NotErrorIs(t, err, storage.ErrCorrupt)
	require.NoError(t, log.AlignWithCheckpoint(last))

	c.waitUntil("the replica is lost", func() bool { return n.getStatus(firstShard).IsCorrupt && c.findFollowerStatus(0, n).IsLost })
	c.writeMany(5)
}

// A log of version 1 stores no owner, so only its registrations identify the node.
func TestRegistrationOfAnotherNodeIsRefused(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(1)
	n := c.nodes[0]
	require.NoError(t, n.host.registry.VerifyLog(n.host.log))
	require.ErrorIs(t, c.nodes[1].host.registry.VerifyLog(n.host.log), raftlog.ErrForeign)

	n.host.log.OpenGroup(raftlog.GroupID{Shard: firstShard + 1, Replica: 1}).Append(raftlog.Write{HardState: &raftpb.HardState{Term: new(uint64(1))}}, nil)
	require.ErrorIs(t, n.host.registry.VerifyLog(n.host.log), raftlog.ErrCorrupt, "a group without a registration")
}

func TestRepeatedRestartsKeepTheReplayBounded(t *testing.T) {
	const replaySize, entrySize = 4 << 20, 16 << 10
	c := newCluster(t, clusterOptions{tune: func(config *Config) { config.Log.SizeBudget = 4 * replaySize }})
	n := c.nodes[2]
	defer c.startLoad(10*time.Millisecond, entrySize)()
	for restart := range 8 {
		c.RunFor(2 * time.Second)
		state := n.host.replicas[firstShard].getPublishedState()
		require.True(t, state.isRunning)
		replayedSize := (n.getLog().GetLastIndex() - state.checkpointIndex) * entrySize
		require.Less(t, replayedSize, uint64(replaySize*overdueUrgency), "restart %d", restart)
		n.Kill()
		n.start()
		// A tick of the scheduler then finds the replica loading.
		n.StallDisk(300 * time.Millisecond)
	}
}

// The destroyed entry reached no other disk, so reporting it as a commit would block the group.
func TestCorruptStoreBesideADestroyedUncommittedEntryIsLost(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.lastValue = 0x1122334455667700
	c.writeMany(5)
	c.waitForConvergence()
	leader := c.nodes[0]
	c.partition(leader)
	leader.machines[firstShard].write(0, 0, func() {})
	c.RunFor(50 * time.Millisecond)
	leader.flipBitInLastEntry()
	directory := leader.host.registry.GetStoreDirectory(firstShard, leader.host.replicas[firstShard].id)
	for _, name := range leader.Disk().ListFiles(directory) {
		leader.Disk().Overwrite(name, make([]byte, 16), 0)
	}
	for _, n := range c.nodes[1:] {
		n.Kill()
	}
	c.Heal()
	for _, n := range c.nodes {
		n.start()
	}
	c.write(0)
	c.requireVoters(c.nodes[1:]...)
}
