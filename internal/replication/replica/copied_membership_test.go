package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// replaceDisks gives each of nodes a new identity, and a new replica.
func (c *cluster) replaceDisks(nodes ...*testNode) {
	for _, n := range nodes {
		c.changeMember(reconfig.Remove, n)
		n.eraseDisk()
		n.start()
		c.addVoter(n)
	}
}

// membershipExercises leave node 0 with a membership whose other voters never respond to it in the cluster.
var membershipExercises = map[string]func(*cluster){
	"one move":           func(c *cluster) { c.moveReplica(c.nodes[1], c.nodes[3]) },
	"two moves":          (*cluster).moveOffNodes1And2,
	"added voter":        func(c *cluster) { c.addVoter(c.nodes[3]) },
	"replaced disk":      copyExercises["one replaced disk"],
	"two replaced disks": func(c *cluster) { c.replaceDisks(c.nodes[1:3]...) },
	"accepted loss": func(c *cluster) {
		c.nodes[1].Kill()
		c.nodes[2].Kill()
		_, err := c.tryDeclareLost(true, c.nodes[1:3]...)
		require.NoError(c.t, err)
		c.writeMany(positionCount)
	},
	"two moves and a split": func(c *cluster) {
		c.moveOffNodes1And2()
		c.splitShard(idlePosition, idleShard)
	},
	"split and two moves": func(c *cluster) {
		c.splitShard(idlePosition, idleShard)
		c.moveOffNodes1And2()
	},
	"added voter and a split": func(c *cluster) {
		c.addVoter(c.nodes[3])
		c.splitShard(idlePosition, idleShard)
	},
	"tombstone":                 func(c *cluster) { c.moveReplica(c.nodes[0], c.nodes[3]) },
	"tombstone after two moves": copyExercises["tombstone"],
}

// startBesideCopy stops a new cluster of five nodes, and starts the first nodeCount of them, with node 0
// on a copy that has run exercise. It returns node 0's own disk.
func startBesideCopy(t *testing.T, nodeCount int, exercise func(*cluster)) (*cluster, diskImage) {
	c := newCluster(t, clusterOptions{nodeCount: 5})
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	own := c.copyDisks()
	c.nodes[0].restoreDisk(c.runCopy(own, func() { exercise(c) })[0])
	c.nodes[0].hasOtherHistory = true
	for _, n := range c.nodes[:nodeCount] {
		n.start()
	}
	c.requireNoNewValue(15 * time.Second)
	return c, own[0]
}

func (c *cluster) requireNoAdviceToAcceptLoss(results ...recovery.Result) {
	c.t.Helper()
	var errs []error
	for _, result := range results {
		errs = append(errs, result.Err)
	}
	for _, n := range c.nodes {
		if n.isRunning() {
			for _, status := range n.host.GetReplicas() {
				errs = append(errs, status.BlockingError)
			}
		}
	}
	for _, err := range errs {
		// The remedy for two histories names the flag as a cause.
		message := strings.ReplaceAll(fmt.Sprintf("%v; %s", err, recovery.GetRemedy(err)), "`--accept-loss` gave up", "")
		require.NotContains(c.t, message, "--accept-loss")
	}
}

func (c *cluster) restartInTurn(nodes ...*testNode) {
	for _, n := range nodes {
		n.Kill()
		n.start()
		c.RunFor(5 * time.Second)
	}
}

// The operator names every server that is down. The machines fail the test if nodes 1 and 2 lose a value.
func TestDeclarationBesideACopySupersedesNoIntactReplica(t *testing.T) {
	for name, exercise := range membershipExercises {
		for _, nodeCount := range []int{3, 5} {
			for _, fate := range []string{"running", "stopped", "erased"} {
				t.Run(fmt.Sprintf("%s/nodeCount=%d/%s", name, nodeCount, fate), func(t *testing.T) {
					c, _ := startBesideCopy(t, nodeCount, exercise)
					diverged, expected := c.nodes[0], c.history
					c.requireNoAdviceToAcceptLoss()
					if fate != "running" {
						diverged.Kill()
					}
					if fate == "erased" {
						diverged.eraseDisk()
						diverged.start()
					}
					named := slices.DeleteFunc(slices.Clone(c.nodes), (*testNode).isRunning)
					for _, acceptsLoss := range []bool{false, true} {
						progress, err := c.tryDeclareLost(acceptsLoss, named...)
						c.RunFor(5 * time.Second)
						require.Equal(t, expected, c.history, "acceptsLoss=%t: an intact replica has applied values of the copy", acceptsLoss)
						c.requireNoAdviceToAcceptLoss(progress.Results...)
						if err != nil {
							c.requireFirstStores(c.nodes[1:3]...)
						} else {
							require.NotEqual(t, "running", fate, "acceptsLoss=%t", acceptsLoss)
						}
					}

					diverged.hasOtherHistory = false
					if fate != "erased" {
						diverged.eraseDisk()
					}
					for _, n := range c.nodes {
						if !n.isRunning() {
							n.start()
						}
					}
					c.restartInTurn(c.nodes[1:3]...)
					c.writeMany(positionCount)
				})
			}
		}
	}
}

// Node 2 is down while the copy runs, so node 0 has no conflict, and node 1 keeps its commit.
func TestCommitOfAStoppedCopyAdvisesARestart(t *testing.T) {
	for _, acceptsLoss := range []bool{false, true} {
		c, _ := startBesideCopy(t, 2, func(*cluster) {})
		c.nodes[0].hasOtherHistory = false
		c.nodes[0].eraseDisk()
		for _, n := range slices.Concat(c.nodes[:1], c.nodes[2:]) {
			n.start()
		}
		require.False(t, c.tryWrite(0, 15*time.Second))
		require.ErrorIs(t, c.nodes[1].host.CheckReadiness(), recovery.ErrSourceGone)
		c.requireNoAdviceToAcceptLoss()
		if acceptsLoss {
			_, err := c.tryDeclareLost(true)
			require.NoError(t, err)
		} else {
			c.restartInTurn(c.nodes[1])
		}
		c.writeMany(positionCount)
	}
}

// The disks are those of a cluster whose node 0 runs on a copy that has moved node 2's replica. The machines require every commit.
func TestDeclarationBesideAnOldCopyAndARemovedReplicaWaits(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	current, restored, removed, dead := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	c.RunFor(time.Second)
	old := restored.copyDisk()
	removed.Kill()
	c.changeMember(reconfig.Demote, removed)
	c.moveReplica(removed, dead)
	for _, n := range []*testNode{current, restored, dead} {
		n.Kill()
	}
	for _, n := range []*testNode{current, restored, dead} {
		n.start()
	}
	c.writeMany(positionCount)
	c.RunFor(time.Second)

	dead.Kill()
	current.Kill()
	restored.restoreDisk(old)
	for _, n := range c.nodes[:3] {
		n.start()
	}
	c.RunFor(5 * time.Second)
	progress, _ := c.tryDeclareLost(false, dead)
	require.Len(t, progress.Results, 1)
	require.ErrorIs(t, progress.Results[0].Err, recovery.ErrNoConfirmingPeer)

	removed.Kill()
	progress, _ = c.tryDeclareLost(false, dead)
	require.ErrorIs(t, progress.Results[0].Err, recovery.ErrSilentServers)
	c.declareLost(dead, removed)
	c.writeMany(positionCount)
}

// Nodes 0 and 1 are a majority of the membership that an accepted loss has replaced, and lack its term.
func TestDeclaredServersThatReturnBlockNoRecovery(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	c.RunFor(time.Second)
	for _, n := range c.nodes[:2] {
		n.Kill()
	}
	_, err := c.tryDeclareLost(true, c.nodes[:2]...)
	require.NoError(t, err)
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	c.nodes[2].eraseDisk()
	c.nodes[3].Kill()
	for _, n := range c.nodes {
		n.start()
	}
	c.confirmHistory(c.nodes[3], c.nodes[2])
	c.writeMany(positionCount)
}

// Node 1 is declared lost as one of two voters, and node 2 as a learner.
func TestDeclaredVoterOfTwoThatReturnsBlocksNoRecovery(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 5})
	c.changeMember(reconfig.Demote, c.nodes[2])
	c.RunFor(time.Second)
	c.nodes[1].Kill()
	c.nodes[2].Kill()
	c.declareWithAcceptedLoss(c.nodes[1:3]...)
	c.addVoter(c.nodes[4])
	c.RunFor(time.Second)
	c.restartTogether(c.nodes[0], c.nodes[3], c.nodes[4])

	c.nodes[0].Kill()
	c.nodes[3].Kill()
	c.nodes[4].eraseDisk()
	for _, n := range c.nodes {
		n.start()
	}
	c.writeMany(positionCount)
}

// The copy has moved node 2's replica, so only node 1's own log lists that voter.
func TestDeclarationBesideACopyAwaitsALateVoter(t *testing.T) {
	c, _ := startBesideCopy(t, 2, func(c *cluster) { c.moveReplica(c.nodes[2], c.nodes[3]) })
	progress, _ := c.tryDeclareLost(false, c.nodes[3:]...)
	require.Len(t, progress.Results, 1)
	silence, isSilence := errors.AsType[*recovery.SilenceError](progress.Results[0].Err)
	require.True(t, isSilence, "%v", progress.Results[0].Err)
	require.Equal(t, []keyspace.Address{c.nodes[2].Address()}, silence.Addresses)
	c.requireNoNewValue(5 * time.Second)
}

// The disks are those of the test above, but node 1 is an old copy, and node 2 has left the cluster and its directory.
func TestFormerVoterOfAnOldCopyCanBeDeclared(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	current, restored, former, dead := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	c.RunFor(time.Second)
	old := restored.copyDisk()
	c.moveReplica(former, dead)
	c.RunFor(time.Second)
	former.Kill()
	c.nodes = []*testNode{current, restored, dead}
	c.restartTogether(c.nodes...)

	dead.Kill()
	current.Kill()
	restored.restartOn(old)
	current.start()
	c.RunFor(5 * time.Second)
	c.declareLost(dead, former)
	c.writeMany(positionCount)
}

// Only node 0 has the copy's child, whose other voter looks lost.
func TestNoRecoveryContinuesAChildOfACopy(t *testing.T) {
	for name, changeParent := range map[string]func(*cluster){
		"with a conflict":    func(*cluster) {},
		"without a conflict": func(c *cluster) { c.addVoter(c.nodes[4]) },
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startBesideCopy(t, 5, func(c *cluster) {
				c.splitShard(idlePosition, idleShard)
				c.changeMemberAt(idlePosition, reconfig.AddLearner, c.nodes[3])
				c.changeMemberAt(idlePosition, reconfig.Promote, c.nodes[3])
				c.changeMemberAt(idlePosition, reconfig.Remove, c.nodes[1])
				c.changeMemberAt(idlePosition, reconfig.Remove, c.nodes[2])
				changeParent(c)
			})
			c.nodes[3].Kill()
			_, err := c.tryDeclareLost(false, c.nodes[3])
			require.ErrorIs(t, err, recovery.ErrIncomplete)
			c.requireNoNewValue(5 * time.Second)
			for _, n := range c.nodes[1:] {
				require.Zero(t, n.getStatus(idleShard).ReplicaID, "%s has a replica of the copy's child", n.Address())
			}
		})
	}
}

// The disks are those of a cluster that has accepted the loss of nodes 1 and 2, and then lost node 3's replica.
func TestDeclarationDoesNotContinueFromACopyThatBeganWithAnAcceptedLoss(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	c.RunFor(time.Second)
	own, expected := c.copyDisks(), c.history
	for _, n := range c.nodes {
		n.Kill()
	}
	c.nodes[0].start()
	c.nodes[3].start()
	_, err := c.tryDeclareLost(true, c.nodes[1:3]...)
	require.NoError(t, err)
	c.writeMany(positionCount)
	c.RunFor(time.Second)

	c.nodes[0].Kill()
	c.nodes[0].hasOtherHistory = true
	for i, n := range c.nodes[1:] {
		n.restoreDisk(own[i+1])
	}
	c.history = expected
	for _, n := range c.nodes[:3] {
		n.start()
	}
	c.RunFor(5 * time.Second)
	c.requireRefusal(recovery.ErrHalfDeclared, c.nodes[3])
	c.RunFor(5 * time.Second)
	require.Equal(t, expected, c.history)
}

// Node 0 returns with the only log of the first shard, and with commits of idleShard that an accepted loss has given up.
func TestDiskThatReturnsAfterAnAcceptedLossRecoversItsOtherShards(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 5})
	c.writeMany(positionCount)
	c.splitShard(idlePosition, idleShard)
	c.changeMemberAt(idlePosition, reconfig.AddLearner, c.nodes[3])
	c.changeMemberAt(idlePosition, reconfig.Promote, c.nodes[3])
	c.changeMemberAt(idlePosition, reconfig.Remove, c.nodes[2])
	c.RunFor(time.Second)
	c.nodes[3].Kill()
	for range 3 {
		c.write(idlePosition)
	}
	c.RunFor(500 * time.Millisecond)
	for _, n := range c.nodes[:3] {
		n.Kill()
	}
	c.nodes[3].start()
	_, _ = c.tryDeclareLost(true, c.nodes[:3]...)
	c.RunFor(5 * time.Second)
	c.nodes[0].hasOtherHistory = true
	c.nodes[0].start()
	c.RunFor(5 * time.Second)

	progress, err := c.tryDeclareLost(true, c.nodes[1:3]...)
	for _, result := range progress.Results {
		require.NoError(t, result.Err, "shard %d", result.Shard)
	}
	require.NoError(t, err)
	c.write(0)
}

// Node 1 has led, and stops before the others, which elect another leader in an ordinary term.
func TestMissedElectionIsNotTakenForADeclaration(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 5})
	c.writeMany(positionCount)
	if c.waitForLeader(0).node != c.nodes[1] {
		c.changeMember(reconfig.TransferLeadership, c.nodes[1])
	}
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	c.nodes[1].Kill()
	c.writeMany(positionCount)
	c.RunFor(500 * time.Millisecond)
	own := c.copyDisks()
	c.nodes[0].restoreDisk(c.runCopy(own, func() { c.moveReplica(c.nodes[2], c.nodes[3]) })[0])
	c.nodes[0].hasOtherHistory = true
	c.nodes[0].start()
	c.nodes[1].start()
	c.requireNoNewValue(15 * time.Second)

	progress, _ := c.tryDeclareLost(false, c.nodes[3:]...)
	require.Len(t, progress.Results, 1)
	require.ErrorIs(t, progress.Results[0].Err, recovery.ErrSilentServers)
	c.requireNoNewValue(5 * time.Second)
}
