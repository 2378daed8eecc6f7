package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// setDegraded gives each of observers a view in which only the server at address is degraded.
func setDegraded(address keyspace.Address, observers []*testNode) {
	for _, n := range observers {
		n.host.SetHealthView(health.View{Degraded: []health.Degradation{{Address: address, Since: n.Process().Now()}}})
	}
}

// degradeSnapshotSenders imitates package health: one server at a time is degraded, from 700 ms of sending chunks until 5 s after the last.
func (c *cluster) degradeSnapshotSenders() (getDegradationCount func() int) {
	var suspect, sender keyspace.Address
	var firstChunkAt, suspectChunkAt time.Duration
	degradationCount := 0
	c.repeat(100*time.Millisecond, func() {
		if suspect != "" && c.Now()-suspectChunkAt > 5*time.Second {
			suspect = ""
			for _, n := range c.nodes {
				n.host.SetHealthView(health.View{})
			}
		}
	})
	c.Intercept(func(message simenv.Message) bool {
		if getKind(message) != kindChunk {
			return true
		}
		if message.From != sender {
			sender, firstChunkAt = message.From, c.Now()
		}
		if sender == suspect {
			suspectChunkAt = c.Now()
		} else if suspect == "" && c.Now()-firstChunkAt > 700*time.Millisecond {
			suspect, suspectChunkAt = sender, c.Now()
			degradationCount++
			c.After(0, func() { setDegraded(suspect, c.nodes) })
		}
		return true
	})
	return func() int { return degradationCount }
}

func TestSnapshotThatDegradesEachSenderFinishes(t *testing.T) {
	for _, voterCount := range []int{2, 3} {
		for _, hasLoad := range []bool{false, true} {
			t.Run(fmt.Sprintf("voters=%d,load=%t", voterCount, hasLoad), func(t *testing.T) {
				c := newCluster(t, clusterOptions{nodeCount: 4, tune: func(config *Config) {
					useSmallLimits(config)
					config.SnapshotBytesPerSecond, config.Log.SizeBudget = 100, 64<<20
				}})
				c.writeMany(600)
				if voterCount == 2 {
					c.changeMember(reconfig.Remove, c.nodes[2])
				}
				if hasLoad {
					c.startLoad(150*time.Millisecond, 0)
				}
				getDegradationCount := c.degradeSnapshotSenders()
				c.changeMember(reconfig.AddLearner, c.nodes[3])
				c.RunFor(time.Minute)
				require.Zero(t, c.nodes[3].getStatus(firstShard).AppliedIndex, "the snapshot must take over a minute")
				c.RunFor(2 * time.Minute)
				c.waitUntil("the learner to catch up", func() bool { return c.findFollowerStatus(0, c.nodes[3]).IsCaughtUp })
				require.Equal(t, 2, getDegradationCount(), "the first sender must be replaced, and the second must outlast its degradation")
			})
		}
	}
}

func TestSecondDegradedLeaderWithoutASnapshotIsReplaced(t *testing.T) {
	for _, hearsDegradation := range []bool{true, false} {
		c := newCluster(t, clusterOptions{})
		c.startLoad(10*time.Millisecond, 0)
		for range 2 {
			c.RunFor(4 * time.Second)
			leader := c.waitForLeader(0).node
			var observers []*testNode
			for _, n := range c.nodes {
				n.host.SetHealthView(health.View{})
				if n != leader || hearsDegradation {
					observers = append(observers, n)
				}
			}
			setDegraded(leader.Address(), observers)
			c.RunFor(time.Second)
			require.NotEqual(t, leader.Address(), c.waitForLeader(0).node.Address(), "hearsDegradation=%t", hearsDegradation)
		}
	}
}

// A dead server is degraded too, but says nothing of what a snapshot does to its sender.
func TestFirstDegradedSenderIsReplacedAfterAnotherVotersOutage(t *testing.T) {
	for failedIndex := range 2 {
		c := newCluster(t, clusterOptions{nodeCount: 4, tune: func(config *Config) {
			useSmallLimits(config)
			config.SnapshotBytesPerSecond = 100
		}})
		c.writeMany(600)
		failed := c.nodes[failedIndex]
		failed.Kill()
		running := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n == failed })
		c.RunFor(700 * time.Millisecond)
		setDegraded(failed.Address(), running)
		c.RunFor(5 * time.Second)
		c.changeMember(reconfig.AddLearner, c.nodes[3])
		c.RunFor(3 * time.Second)
		sender := c.waitForLeader(0).node
		setDegraded(sender.Address(), running)
		c.RunFor(time.Second)
		require.NotEqual(t, sender.Address(), c.waitForLeader(0).node.Address(), "after the outage of node %d", failedIndex)
	}
}
