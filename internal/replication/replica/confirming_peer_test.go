package replica

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestStoppedClusterTakesNoCommitsOfItsCopy(t *testing.T) {
	for name, exercise := range copyExercises {
		if name == "tombstone" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{nodeCount: 5})
			c.writeMany(positionCount)
			diverged, own := c.nodes[0], c.copyDisks()
			diverged.restoreDisk(c.runCopy(own, func() { exercise(c) })[0])
			diverged.hasOtherHistory = true
			for _, n := range c.nodes {
				n.start()
			}
			c.requireNoNewValue(15 * time.Second)
			c.requireFirstStores(c.nodes[:3]...)
			require.Error(t, diverged.host.CheckReadiness())

			var restarted []*testNode
			diverged.hasOtherHistory = false
			diverged.restartOn(own[0])
			for _, n := range c.nodes[1:3] {
				if c.RunFor(time.Second); n.host.replicas[firstShard].phase == phaseExcluded {
					require.ErrorContains(t, n.host.CheckReadiness(), "restart this one")
					restarted = c.nodes[:3]
				}
			}
			for _, n := range restarted {
				n.Kill()
			}
			for _, n := range restarted {
				n.start()
			}
			c.writeMany(positionCount)
			c.waitForConvergence()
		})
	}
}

func TestLaggingVoterJoinsNoCopyThatHasRemovedTheThird(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	own := c.startCopyBesideLaggingNode(reconfig.Remove)
	c.requireNoNewValue(15 * time.Second)
	require.ErrorIs(t, c.nodes[0].host.CheckReadiness(), recovery.ErrNoConfirmingPeer)

	c.nodes[0].hasOtherHistory = false
	c.nodes[0].restartOn(own)
	c.nodes[1].start()
	c.writeMany(positionCount)
	c.waitForConvergence()
}

// restartBesideOldCopy commits on nodes 0 and 1 after a restart of those in restarted, while node 2 is a learner that is
// down. All three then start, node 1 on a copy from before that restart.
func (c *cluster) restartBesideOldCopy(restarted ...*testNode) {
	c.changeMember(reconfig.Demote, c.nodes[2])
	c.nodes[2].Kill()
	c.writeMany(positionCount)
	old := c.nodes[1].copyDisk()
	for _, n := range restarted {
		n.Kill()
	}
	for _, n := range restarted {
		n.start()
	}
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	c.nodes[0].Kill()
	c.nodes[1].restoreDisk(old)
	for _, n := range c.nodes {
		n.start()
	}
}

// The three disks are those of a cluster whose node 0 runs on a copy. The machines require every commit.
func TestOnlyDiskWithAColdStartWaitsUntilTheOldCopyIsGone(t *testing.T) {
	for name, endWait := range map[string]func(*cluster, *testNode){
		"empty disk": func(c *cluster, n *testNode) {
			n.eraseDisk()
			n.start()
			c.confirmHistory(c.nodes[0], n)
		},
		"declaration": func(c *cluster, n *testNode) {
			n.Kill()
			c.declareLost(n)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{})
			c.restartBesideOldCopy(c.nodes[:2]...)
			require.False(t, c.tryWrite(0, 15*time.Second))
			require.ErrorIs(t, c.nodes[0].host.CheckReadiness(), recovery.ErrNoConfirmingPeer)
			endWait(c, c.nodes[1])
			c.writeMany(positionCount)
		})
	}
}

func TestRestartOfOneVoterNeedsNoConfirmingPeer(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, clusterOptions{seed: seed})
		c.restartBesideOldCopy(c.nodes[seed%2])
		c.writeMany(positionCount)
	}
}

// The restarted voter wins the election, and so skips terms. Its peer has known a leader, so that is no cold start.
func TestElectionBesideARunningVoterIsNoColdStart(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.changeMember(reconfig.TransferLeadership, c.nodes[0])
	c.Intercept(func(message simenv.Message) bool {
		if getKind(message) != kindRaft || message.From != c.nodes[1].Address() {
			return true
		}
		e, _ := codec.Decode(message.Data, readEnvelope)
		body, _ := codec.Decode(e.body, readRaftMessage)
		return body.GetType() != raftpb.MsgPreVote
	})
	c.restartBesideOldCopy(c.nodes[0])
	c.writeMany(positionCount)
}

// The recovery promotes a running learner, whose first response in S15 relays the forced membership. It has known a leader.
func TestElectionBesideAPromotedLearnerIsNoColdStart(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, clusterOptions{seed: seed})
		survivor, running, erased := c.nodes[0], c.nodes[1], c.nodes[2]
		c.changeMember(reconfig.Demote, running)
		c.writeMany(positionCount)
		c.RunFor(time.Second)
		old := survivor.copyDisk()
		survivor.Kill()
		erased.eraseDisk()
		survivor.start()
		erased.start()
		c.writeMany(positionCount)
		c.RunFor(time.Second)

		running.Kill()
		survivor.restartOn(old)
		running.start()
		c.writeMany(positionCount)
	}
}

func TestLearnerIsAConfirmingPeer(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.changeMember(reconfig.Demote, c.nodes[2])
	old := c.nodes[1].copyDisk()
	for _, restoresCopy := range []bool{false, true} {
		for _, n := range c.nodes {
			n.Kill()
		}
		if restoresCopy {
			c.nodes[1].restoreDisk(old)
		}
		for _, n := range c.nodes {
			n.start()
		}
		c.writeMany(positionCount)
		c.waitForConvergence()
	}
}

// This is a limit of docs/guarantees.md. The disks are those of a cluster whose node 2 is an old copy, or was down.
func TestLimitTwoServersOnACopySupersedeTheStoppedThird(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	copies := c.runCopy(c.copyDisks(), func() {})
	for i, n := range c.nodes[:2] {
		n.hasOtherHistory = true
		n.restoreDisk(copies[i])
	}
	own := c.history
	for _, n := range c.nodes {
		n.start()
	}
	c.RunFor(5 * time.Second)
	require.NotEqual(t, own, c.history, "the limit is gone; update docs/guarantees.md")
}

// This test passes while the limit exists. Each copy has voters that never respond, so nothing shows that it has no confirming peer.
// The restart of nodes 1 and 2, one at a time, is no part of the limit.
func TestKnownBugMembershipOfAStoppedCopyNeedsARestart(t *testing.T) {
	for name, exercise := range membershipExercises {
		for _, isErased := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isErased=%t", name, isErased), func(t *testing.T) {
				c, own := startBesideCopy(t, 3, exercise)
				diverged := c.nodes[0]
				diverged.hasOtherHistory = false
				if diverged.restoreDisk(own); isErased {
					diverged.eraseDisk()
				}
				for _, n := range []*testNode{diverged, c.nodes[3], c.nodes[4]} {
					n.start()
				}
				require.False(t, c.tryWrite(0, 15*time.Second), "the limit is gone; update docs/known-issues.md and internal/replication/README.md")
				c.requireNoAdviceToAcceptLoss()
				for _, n := range c.nodes[1:3] {
					require.ErrorContains(t, n.host.CheckReadiness(), "restart th")
				}

				c.restartInTurn(c.nodes[1:3]...)
				c.writeMany(positionCount)
				c.requireFirstStores(c.nodes[1:3]...)
			})
		}
	}
}

// Node 2 misses a cold start and its own removal.
func TestRemovedReplicaThatMissedAColdStartIsDeleted(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	c.changeMember(reconfig.Demote, c.nodes[2])
	c.nodes[2].Kill()
	c.writeMany(positionCount)
	for _, n := range c.nodes[:2] {
		n.Kill()
	}
	for _, n := range c.nodes[:2] {
		n.start()
	}
	c.moveReplica(c.nodes[2], c.nodes[3])
	c.writeMany(positionCount)
	for _, n := range c.nodes {
		n.Kill()
	}
	c.nodes[0].start()
	c.nodes[2].start()
	c.RunFor(10 * time.Second)
	require.NotErrorIs(t, c.nodes[0].host.CheckReadiness(), recovery.ErrDiverged)
	c.nodes[1].start()
	c.nodes[3].start()
	c.writeMany(positionCount)
	c.waitUntil("the deletion", func() bool { return c.nodes[2].getStatus(firstShard).ReplicaID == 0 })
}

// meetCopyWithLeader starts nodes 0, 3 and 4 on copies that have removed nodes 1 and 2, and stops them again.
func (c *cluster) meetCopyWithLeader(copies []diskImage) {
	history, leaders := c.history, maps.Clone(c.leaders)
	divergedNodes := []*testNode{c.nodes[0], c.nodes[3], c.nodes[4]}
	own := c.nodes[0].copyDisk()
	c.partition(divergedNodes...)
	for i, disk := range []diskImage{copies[0], copies[3], copies[4]} {
		divergedNodes[i].hasOtherHistory = true
		divergedNodes[i].restartOn(disk)
	}
	c.RunFor(time.Second)
	c.Heal()
	c.RunFor(5 * time.Second)
	for _, n := range c.nodes[1:3] {
		require.ErrorIs(c.t, n.host.CheckReadiness(), recovery.ErrDiverged)
	}
	for _, n := range divergedNodes {
		n.Kill()
		n.hasOtherHistory = false
		n.eraseDisk()
	}
	c.nodes[0].restoreDisk(own)
	c.history, c.leaders = history, leaders
}

func TestRemovalByTheLeaderOfACopyEndsWithThatCopy(t *testing.T) {
	t.Run("only the copy has had a cold start", func(t *testing.T) {
		c := newCluster(t, clusterOptions{nodeCount: 5})
		copies := c.forkIdleDisks(c.moveOffNodes1And2)
		c.writeMany(positionCount)
		c.RunFor(time.Second)
		c.meetCopyWithLeader(copies)
		c.writeMany(positionCount)
	})
	// Nodes 1 and 2 may as well be the copy, and node 0 the cluster that has removed them.
	t.Run("both have had one", func(t *testing.T) {
		c := newCluster(t, clusterOptions{nodeCount: 5})
		c.meetCopyWithLeader(c.fork(c.moveOffNodes1And2))
		require.False(t, c.tryWrite(0, 15*time.Second))
		c.nodes[0].eraseDisk()
		c.nodes[0].start()
		c.writeMany(positionCount)
	})
}

// Nodes 0 and 1 are a majority of the membership that an accepted loss has replaced.
func TestRemovalByAnAcceptedLossOutlastsItsSource(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	var disks []diskImage
	retained := c.history
	c.loseQuorumAndCommit(func() {
		c.writeMany(positionCount)
		disks = []diskImage{c.nodes[0].copyDisk(), c.nodes[1].copyDisk()}
	})
	c.history = retained
	_, err := c.tryDeclareLost(true, c.nodes[:2]...)
	require.NoError(t, err)
	for _, n := range c.nodes[2:] {
		n.Kill()
	}
	for _, n := range c.nodes[2:] {
		n.start()
	}
	c.writeMany(positionCount)

	for i, n := range c.nodes[:2] {
		n.hasOtherHistory = true
		n.restartOn(disks[i])
	}
	c.RunFor(5 * time.Second)
	for _, n := range c.nodes[2:] {
		n.Kill()
		n.eraseDisk()
		n.start()
	}
	c.RunFor(15 * time.Second)
	for _, n := range c.nodes[:2] {
		require.False(t, n.getStatus(firstShard).IsLeader)
		require.ErrorIs(t, n.host.CheckReadiness(), recovery.ErrDiverged)
	}
}

// This test passes while the limit exists. The disks and reports are those of a cluster that has lost commits, where R4 requires the wait.
func TestKnownBugReportOfAStoppedCopyNeedsARestart(t *testing.T) {
	for name, indexes := range map[string][]int{"two servers on the copy": {0, 1, 2, 3}, "a voter is down": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{nodeCount: 5})
			copies := c.runCopy(c.copyDisks(), c.moveOffNodes1And2)
			divergedNodes := []*testNode{c.nodes[0], c.nodes[3]}
			divergedNodes[0].restoreDisk(copies[0])
			divergedNodes[1].restoreDisk(copies[3])
			for _, i := range indexes {
				c.nodes[i].hasOtherHistory = slices.Contains(divergedNodes, c.nodes[i])
				c.nodes[i].start()
			}
			c.requireNoNewValue(5 * time.Second)
			for _, n := range divergedNodes {
				n.Kill()
				n.hasOtherHistory = false
				n.eraseDisk()
				n.start()
			}
			if c.nodes[4].start(); !slices.Contains(indexes, 2) {
				c.nodes[2].start()
			}
			require.False(t, c.tryWrite(0, 15*time.Second), "the limit is gone; update docs/known-issues.md and internal/replication/README.md")
			c.requireNoAdviceToAcceptLoss()

			c.restartInTurn(c.nodes[1:3]...)
			c.writeMany(positionCount)
		})
	}
}
