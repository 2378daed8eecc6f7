package replica

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// runCopy starts the nodes on images, calls exercise, and returns their disks afterwards. The nodes
// stay down, and the cluster forgets what that copy has committed.
func (c *cluster) runCopy(images []diskImage, exercise func()) (copies []diskImage) {
	history, leaders := c.history, maps.Clone(c.leaders)
	for i, n := range c.nodes {
		n.restoreDisk(images[i])
		n.start()
	}
	c.writeMany(5 * positionCount)
	exercise()
	c.waitForConvergence()
	c.RunFor(idleCheckpointWait)
	for i, n := range c.nodes {
		copies = append(copies, n.copyDisk())
		n.restoreDisk(images[i])
	}
	c.history, c.leaders = history, leaders
	return copies
}

// idleCheckpointWait is long enough for idle replicas to checkpoint and to truncate their logs.
const idleCheckpointWait = 12 * time.Second

// fork restarts the cluster, and returns the disks of a copy of it that has run exercise.
func (c *cluster) fork(exercise func()) []diskImage {
	copies := c.runCopy(c.copyDisks(), exercise)
	for _, n := range c.nodes {
		n.start()
	}
	c.writeMany(positionCount)
	c.waitForConvergence()
	return copies
}

func (c *cluster) copyDisks() (images []diskImage) {
	for _, n := range c.nodes {
		images = append(images, n.copyDisk())
	}
	return images
}

func (n *testNode) restartOn(image diskImage) {
	n.restoreDisk(image)
	n.start()
}

// requireFirstStores requires that the nodes have the stores with which newCluster created them.
func (c *cluster) requireFirstStores(nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		require.NotEmpty(c.t, n.Disk().ListFiles(n.getFirstStoreDirectory()), "%s has deleted its store", n.Address())
	}
}

func (n *testNode) getFirstStoreDirectory() string {
	return n.host.registry.GetStoreDirectory(firstShard, keyspace.ReplicaID(slices.Index(n.cluster.nodes, n)+1))
}

func (c *cluster) moveReplica(from, to *testNode) {
	c.addVoter(to)
	c.changeMember(reconfig.Remove, from)
}

func (c *cluster) moveOffNodes1And2() {
	c.moveReplica(c.nodes[1], c.nodes[3])
	c.moveReplica(c.nodes[2], c.nodes[4])
}

var copyExercises = map[string]func(*cluster){
	"writes": func(*cluster) {},
	"moves":  (*cluster).moveOffNodes1And2,
	"split":  func(c *cluster) { c.splitShard(4, 3) },
	"demotions": func(c *cluster) {
		for _, n := range c.nodes[:3] {
			c.changeMember(reconfig.Demote, n)
			c.changeMember(reconfig.Promote, n)
		}
	},
	"one replaced disk": func(c *cluster) {
		c.changeMember(reconfig.Remove, c.nodes[1])
		c.nodes[1].eraseDisk()
		c.nodes[1].start()
		c.addVoter(c.nodes[1])
	},
	"tombstone": func(c *cluster) {
		c.moveOffNodes1And2()
		c.moveReplica(c.nodes[0], c.nodes[1])
	},
}

// The machines fail the test if a replica applies a value of the other history.
func TestDivergedCopySupersedesNoIntactReplica(t *testing.T) {
	for name, exercise := range copyExercises {
		for _, restartsAll := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/restartsAll=%t", name, restartsAll), func(t *testing.T) {
				c := newCluster(t, clusterOptions{nodeCount: 5})
				copies := c.fork(func() { exercise(c) })
				diverged, own := c.nodes[0], c.nodes[0].copyDisk()
				if restartsAll {
					for _, n := range c.nodes[1:] {
						n.restartOn(n.copyDisk())
					}
				}
				diverged.hasOtherHistory = true
				diverged.restartOn(copies[0])
				c.tryWrite(0, time.Second)
				c.RunFor(15 * time.Second)
				c.requireFirstStores(c.nodes[1:3]...)
				require.Zero(t, c.nodes[1].getStatus(3).ReplicaID, "node 1 has created the child of the copy's split")
				if name != "tombstone" {
					c.requireFirstStores(diverged)
					require.ErrorContains(t, diverged.host.CheckReadiness(), "another history")
				}

				diverged.Kill()
				if !restartsAll {
					c.writeMany(positionCount)
				}
				diverged.hasOtherHistory = false
				diverged.restartOn(own)
				c.writeMany(positionCount)
				c.waitForConvergence()
			})
		}
	}
}

// The copy's two voters elect a leader, which takes the intact replica for its learner.
func TestDivergedLeaderReplacesNoStore(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	copies := c.fork(func() { c.changeMember(reconfig.Demote, c.nodes[2]) })
	own := c.copyDisks()
	for i, n := range c.nodes[:2] {
		n.hasOtherHistory = true
		n.restartOn(copies[i])
	}
	c.RunFor(15 * time.Second)
	require.ErrorContains(t, c.nodes[2].host.CheckReadiness(), "another history")
	for i, n := range c.nodes[:2] {
		n.hasOtherHistory = false
		n.restartOn(own[i])
	}
	c.writeMany(positionCount)
	c.waitForConvergence()
}

// The intact replicas have committed nothing since the copy, so its history contains theirs.
func TestRemovalWithoutALeaderDeletesNoStore(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 5})
	own := c.copyDisks()
	copies := c.runCopy(own, c.moveOffNodes1And2)
	c.nodes[0].hasOtherHistory = true
	c.nodes[0].restoreDisk(copies[0])
	for _, n := range c.nodes {
		n.start()
	}
	c.RunFor(15 * time.Second)
	c.requireFirstStores(c.nodes[:3]...)

	c.nodes[0].hasOtherHistory = false
	c.nodes[0].restoreDisk(own[0])
	for _, n := range c.nodes {
		n.restartOn(n.copyDisk())
	}
	c.writeMany(positionCount)
	c.waitForConvergence()
}

func TestDirectoryOfAnotherHistoryDeletesNoStore(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 5})
	var moved keyspace.Descriptor
	c.fork(func() {
		c.moveOffNodes1And2()
		moved = c.waitForLeader(0).group.Descriptor()
	})
	for _, n := range c.nodes {
		n.host.ObserveDescriptor(moved)
	}
	c.RunFor(time.Second)
	c.requireFirstStores(c.nodes[:3]...)
	c.writeMany(positionCount)
}

func TestReplicaWithCommitsThatARecoveryLostKeepsItsStore(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	var lastCopy diskImage
	retained := c.history
	c.loseQuorumAndCommit(func() {
		c.writeMany(positionCount)
		lastCopy = c.nodes[0].copyDisk()
	})
	c.history = retained
	_, err := c.tryDeclareLost(true, c.nodes[:2]...)
	require.NoError(t, err)
	c.writeMany(positionCount)

	c.nodes[0].hasOtherHistory = true
	c.nodes[0].restartOn(lastCopy)
	c.RunFor(15 * time.Second)
	c.requireFirstStores(c.nodes[0])
	require.ErrorContains(t, c.nodes[0].host.CheckReadiness(), "another history")
	c.nodes[0].Kill()
	c.writeMany(positionCount)
}

func TestMisplacedStoreIsLost(t *testing.T) {
	for name, misplaceStore := range map[string]func(*cluster, *testNode){
		"from a copy that has run": func(c *cluster, n *testNode) {
			copies := c.fork(c.moveOffNodes1And2)
			n.Kill()
			n.Disk().CopyFrom(n.getFirstStoreDirectory(), copies[0].disk, n.getFirstStoreDirectory())
		},
		// A store of format version 1 opens for any owner.
		"from a cluster that has removed its ID": func(c *cluster, n *testNode) {
			entry := entryID{Index: 1000, Term: 9}
			foreign := keyspace.Descriptor{
				ID: firstShard, Range: keyspace.Range{End: positionCount}, Epoch: 10, NextReplicaID: 6,
				Replicas: []keyspace.Replica{{ID: 4, NodeID: 4, Address: "foreign-4"}, {ID: 5, NodeID: 5, Address: "foreign-5"}},
			}
			n.Kill()
			require.NoError(c.t, registry.CreateEmptyStore(storage.NewMemoryEngine(n.Disk().FS()), n.getFirstStoreDirectory(), n.host.registry.GetStoreOwner(firstShard, 1),
				codec.StateRecord{Applied: entry, Membership: membership{Descriptor: foreign, Entry: entry}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{nodeCount: 5})
			misplaceStore(c, c.nodes[0])
			c.nodes[0].start()
			c.RunFor(5 * time.Second)
			c.requireFirstStores(c.nodes[1:3]...)
			require.True(t, c.nodes[0].getStatus(firstShard).IsCorrupt)
			c.writeMany(positionCount)
		})
	}
}

// forkIdleCluster returns node 0's disk from a copy that has run exercise, while the nodes themselves have noticed nothing.
func (c *cluster) forkIdleCluster(exercise func()) diskImage { return c.forkIdleDisks(exercise)[0] }

func (c *cluster) forkIdleDisks(exercise func()) []diskImage {
	disks, nodes := c.copyDisks(), make([]testNode, len(c.nodes))
	var images []simenv.Image
	for _, n := range c.nodes {
		c.Isolate(n.Host)
	}
	for i, n := range c.nodes {
		nodes[i], images = *n, append(images, n.SaveImage())
	}
	c.Heal()
	copies := c.runCopy(disks, exercise)
	c.RunFor(time.Second)
	for i, n := range c.nodes {
		*n = nodes[i]
		n.ResumeImage(images[i], true)
	}
	return copies
}

func (c *cluster) requireNoNewValue(duration time.Duration) {
	c.t.Helper()
	expected := c.history
	c.RunFor(duration)
	require.Equal(c.t, expected, c.history, "an intact replica has applied values of the copy")
}

// The group has committed nothing since the copy, so the two histories differ only once its leader commits again.
func TestCopyOfAnIdleGroupDoesNotSupersedeItsLeader(t *testing.T) {
	for name, exercise := range copyExercises {
		for seed := range uint64(20) {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				c := newCluster(t, clusterOptions{nodeCount: 5, seed: seed})
				c.changeMember(reconfig.TransferLeadership, c.nodes[1])
				c.RunFor(time.Second)
				diverged, commitIndex := c.nodes[0], c.nodes[1].getStatus(firstShard).CommitIndex
				copied := c.forkIdleCluster(func() { exercise(c) })
				c.RunFor(time.Second)
				require.Equal(t, commitIndex, c.nodes[1].getStatus(firstShard).CommitIndex)
				diverged.hasOtherHistory = true
				diverged.restartOn(copied)
				c.requireNoNewValue(15 * time.Second)
				c.requireFirstStores(c.nodes[1:3]...)
				require.Zero(t, c.nodes[1].getStatus(3).ReplicaID, "node 1 has created the child of the copy's split")
				diverged.Kill()
				c.writeMany(positionCount)
			})
		}
	}
}

// One shard shows that node 0 has another history. In the other, which has been idle, its commits look like later ones.
func TestDivergenceInOneShardProtectsAnIdleOne(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.splitShard(4, 3)
	c.RunFor(time.Second)
	copied := c.forkIdleCluster(func() {})
	c.write(0)
	c.RunFor(idleCheckpointWait)
	own := c.copyDisks()
	// The comparison of the busy shard is late.
	c.delayFirstShard(3 * time.Second)
	c.nodes[0].hasOtherHistory = true
	for i, disk := range []diskImage{copied, own[1], own[2]} {
		c.nodes[i].restartOn(disk)
	}
	c.requireNoNewValue(15 * time.Second)
	c.nodes[0].hasOtherHistory = false
	c.nodes[0].restartOn(own[0])
	c.writeMany(positionCount)
	c.waitForConvergence()
}

// Node 2 has nothing that contradicts the copy, and hears of its membership first.
func TestLaggingReplicaDropsTheMembershipOfAnotherHistory(t *testing.T) {
	for _, name := range []string{"demotions", "one replaced disk"} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{voterCount: 5})
			old := c.nodes[2].copyDisk()
			copies := c.fork(func() { copyExercises[name](c) })
			c.changeMember(reconfig.Demote, c.nodes[0])
			c.partition(c.nodes[0], c.nodes[2])
			c.nodes[0].hasOtherHistory = true
			c.nodes[0].restartOn(copies[0])
			c.nodes[2].restartOn(old)
			c.RunFor(time.Second)
			c.nodes[0].Kill()
			c.Heal()
			c.writeMany(positionCount)
			c.waitForConvergence()
			c.changeMember(reconfig.TransferLeadership, c.nodes[2])
		})
	}
}

// A candidate's own pre-vote waits for its disk, and may be the one that completes the quorum.
func TestFirstElectionAfterAStartSkipsTerms(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, clusterOptions{seed: seed, simulator: simenv.Config{MaxBackgroundDelay: 50 * time.Millisecond}})
		_, formerTerm := c.waitForLeader(0).group.Leader()
		for _, n := range c.nodes {
			n.restartOn(n.copyDisk())
		}
		_, term := c.waitForLeader(0).group.Leader()
		require.Greater(t, term, formerTerm+10, "seed %d", seed)
	}
}

// A sole voter needs no peer to lead, and Raft never makes it step down.
func TestCopyFromThePeriodWithOneVoterStopsLeading(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 3, voterCount: 1})
	n, old := c.nodes[0], c.nodes[0].copyDisk()
	c.addVoter(c.nodes[1])
	c.addVoter(c.nodes[2])
	for _, leader := range c.nodes[1:] {
		c.changeMember(reconfig.TransferLeadership, leader)
		c.write(0)
	}
	n.hasOtherHistory = true
	c.partition(n)
	n.restartOn(old)
	c.waitUntil("the copy's election", func() bool { return n.getStatus(firstShard).IsLeader })
	require.Less(t, n.getStatus(firstShard).Term, c.nodes[1].getStatus(firstShard).Term, "routes would prefer the copy")
	c.Heal()
	c.RunFor(5 * time.Second)
	require.False(t, n.getStatus(firstShard).IsLeader)
	require.ErrorContains(t, n.host.CheckReadiness(), "another history")
	c.writeMany(positionCount)
}

func TestCopyFromThePeriodWithOneVoterCatchesUp(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 3, voterCount: 1})
	old := c.nodes[0].copyDisk()
	c.addVoter(c.nodes[1])
	c.addVoter(c.nodes[2])
	defer c.startLoad(time.Millisecond, 0)()
	c.RunFor(time.Second)
	c.nodes[0].restartOn(old)
	c.RunFor(3 * time.Second)
	c.waitForConvergence()
}

// Node 0's tombstone keeps answering for the replica that the copy has removed.
func TestTombstoneOfAnotherHistoryDoesNotBlockItsSuccessor(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	n := c.nodes[0]
	copies := c.fork(func() { c.changeMember(reconfig.Remove, n) })
	for range 2 {
		c.changeMember(reconfig.Demote, n)
		c.changeMember(reconfig.Promote, n)
	}
	n.restartOn(copies[0])
	c.RunFor(time.Second)
	c.changeMember(reconfig.Remove, n)
	c.addVoter(n)
	c.waitForConvergence()
}
