package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// requireWaitForNode1 requires that nodes 0 and 2 commit nothing until the paused node 1 has resumed.
func (c *cluster) requireWaitForNode1() {
	c.t.Helper()
	c.nodes[0].ResetConnections()
	c.nodes[2].Resume()
	require.False(c.t, c.tryWrite(0, 5*time.Second))
	require.ErrorContains(c.t, c.nodes[0].host.CheckReadiness(), "waits for the voters at [node-1]")
	c.nodes[1].Resume()
	c.writeMany(positionCount)
	c.waitForConvergence()
}

func TestResumedImageRejoinsBeforeItVotes(t *testing.T) {
	for _, restartsPeers := range []bool{false, true} {
		t.Run(fmt.Sprintf("restartsPeers=%t", restartsPeers), func(t *testing.T) {
			c := newCluster(t, clusterOptions{})
			n := c.nodes[0]
			image, host, machines := n.SaveImage(), n.host, n.machines
			n.start()
			c.waitForConvergence()
			if restartsPeers {
				for _, peer := range c.nodes[1:] {
					peer.restartOn(peer.copyDisk())
					c.waitForConvergence()
				}
			}
			c.nodes[2].Pause()
			c.partition(c.nodes[2])
			c.writeMany(positionCount)
			c.nodes[1].Pause()
			n.Kill()
			c.Heal()
			n.host, n.machines = host, machines
			n.ResumeImage(image, false)
			c.requireWaitForNode1()
		})
	}
}

// The image would append other entries at the indexes of those that its machine has committed since.
func TestResumedLeaderOfTwoVotersRejoins(t *testing.T) {
	c := newCluster(t, clusterOptions{voterCount: 2})
	n := c.nodes[0]
	c.RunFor(2 * time.Second)
	formerTerm, image := n.getStatus(firstShard).Term, n.SaveImage()
	c.RunFor(3 * time.Second)
	c.Intercept(func(message simenv.Message) bool {
		sent := decodeRaftMessage(message)
		require.False(t, len(sent.GetEntries()) > 0 && sent.GetTerm() == formerTerm, "the image appends in its old term")
		return true
	})
	n.ResumeImage(image, true)
	n.ResetConnections()
	c.writeMany(positionCount)
}

// No restart has followed the image, so only its clock shows it.
func TestImageWhoseClockHasMissedTimeRejoins(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.RunFor(2 * time.Second)
	c.nodes[1].Pause()
	c.nodes[2].Pause()
	image := c.nodes[0].SaveImage()
	c.RunFor(3 * time.Second)
	c.nodes[0].ResumeImage(image, true)
	c.requireWaitForNode1()
}

func TestPausedProcessDoesNotRejoin(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.RunFor(2 * time.Second)
	c.nodes[0].Pause()
	c.nodes[1].Kill()
	c.RunFor(time.Minute)
	c.BreakConnection(c.nodes[0].Host, c.nodes[2].Host)
	c.nodes[0].Resume()
	c.write(0)
}

// This is a limit of docs/guarantees.md. Node 2 has heard nothing since the image, so it sees a pause.
func TestLimitImageWithAnAdvancedClockVotesWithAPeerThatHeardNothing(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.RunFor(2 * time.Second)
	c.partition(c.nodes[2])
	image := c.nodes[0].SaveImage()
	c.RunFor(time.Second)
	c.nodes[1].Pause()
	c.Heal()
	c.nodes[0].ResumeImage(image, false)
	c.nodes[0].ResetConnections()
	require.True(t, c.tryWrite(0, 5*time.Second), "the limit is gone; update docs/guarantees.md")
}
