package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/snapshot"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestSnapshotCrossesASlowLinkOnce(t *testing.T) {
	for _, outage := range []time.Duration{0, 2 * time.Second} {
		c := newCluster(t, clusterOptions{nodeCount: 4, tune: useSmallLimits})
		c.writeMany(300)
		learner := c.nodes[3]
		sendCounts, transfers := map[uint64]int{}, map[snapshot.TransferID]bool{}
		c.Intercept(func(message simenv.Message) bool {
			if e, _ := codec.Decode(message.Data, readEnvelope); e.kind == kindChunk {
				chunk, _ := codec.Decode(e.body, snapshot.ReadChunk)
				sendCounts[chunk.Sequence]++
				transfers[chunk.Transfer] = true
				// A chunk takes a second, as 256 KiB do at 2 Mbit/s.
				c.After(time.Second, func() { c.Deliver(message) })
				return false
			}
			return true
		})
		c.changeMember(reconfig.AddLearner, learner)
		c.waitUntil("three chunks", func() bool { return len(sendCounts) >= 3 })
		c.partition(learner)
		c.RunFor(outage)
		c.Heal()
		c.waitUntil("the learner to catch up", func() bool { return c.findFollowerStatus(0, learner).IsCaughtUp })
		require.Len(t, transfers, 1, "transfers after an outage of %v", outage)
		totalCount := 0
		for _, count := range sendCounts {
			totalCount += count
		}
		require.LessOrEqual(t, totalCount, len(sendCounts)+int(outage/(2*time.Second)), "chunks sent after an outage of %v", outage)
	}
}

func TestServersThatEachFindThemselvesDegradedTradeLeadershipRarely(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.write(0)
	formerTerm := c.nodes[0].getStatus(firstShard).Term
	for _, n := range c.nodes {
		n.host.SetHealthView(health.View{Degraded: []health.Degradation{{Address: n.Address()}}})
	}
	c.RunFor(5 * time.Second)
	require.InDelta(t, 4, c.nodes[0].getStatus(firstShard).Term-formerTerm, 3)
	c.write(0)
}

func TestLearnerBehindALateLinkIsPromotedUnderLoad(t *testing.T) {
	for delay, isPromoted := range map[time.Duration]bool{300 * time.Millisecond: true, 800 * time.Millisecond: true, 2 * time.Second: true, 6 * time.Second: false} {
		c := newCluster(t, clusterOptions{nodeCount: 4})
		learner := c.nodes[3]
		c.changeMember(reconfig.AddLearner, learner)
		c.waitUntil("the learner to catch up", func() bool { return c.findFollowerStatus(0, learner).IsCaughtUp })
		c.Intercept(func(message simenv.Message) bool {
			if message.To == learner.Address() {
				c.After(delay, func() { c.Deliver(message) })
			}
			return message.To != learner.Address()
		})
		stopLoad := c.startLoad(10*time.Millisecond, 10)
		c.RunFor(3*time.Second + 2*delay)
		err := c.tryChange(c.waitForLeader(0).node, reconfig.Change{Kind: reconfig.Promote, NodeID: learner.id, Address: learner.Address()})
		require.Equal(t, isPromoted, err == nil, "delay %v: %v", delay, err)
		stopLoad()
	}
}

func TestProbedFollowerBehindALateLinkIsSentItsBacklogOnce(t *testing.T) {
	const backlogBytes = 100_000
	c := newCluster(t, clusterOptions{})
	late := c.nodes[2]
	c.write(0)
	c.waitForConvergence()
	late.Kill()
	c.waitForLeader(0).write(0, backlogBytes, func() {})
	c.write(0)
	sentBytes := 0
	c.Intercept(func(message simenv.Message) bool {
		if message.To == late.Address() && message.Channel == transport.ChannelRaft {
			sentBytes += len(message.Data)
		}
		return true
	})
	late.Degrade(simenv.Degradation{Delay: 400 * time.Millisecond})
	late.start()
	c.waitForConvergence()
	c.RunFor(time.Second)
	require.InEpsilon(t, backlogBytes, sentBytes, 0.2)
}
