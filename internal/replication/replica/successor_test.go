package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/replication/peer"
)

// newClusterWithFitness returns a busy cluster whose first node leads, and whose nodes report fitness by their indexes.
func newClusterWithFitness(t *testing.T, fitness [3]peer.Fitness) *cluster {
	byAddress := map[keyspace.Address]peer.Fitness{}
	c := newCluster(t, clusterOptions{tune: func(config *Config) {
		address := config.Network.LocalAddress()
		config.GetFitness = func() peer.Fitness { return byAddress[address] }
	}})
	for index, n := range c.nodes {
		byAddress[n.Address()] = fitness[index]
	}
	c.startLoad(10*time.Millisecond, 0)
	c.RunFor(2 * time.Second)
	return c
}

func TestDegradedLeaderHandsOverToTheFittestFollower(t *testing.T) {
	for _, worse := range []peer.Fitness{{CPUStall: 2 * stallStep}, {IsInBackoff: true}} {
		for _, expectedIndex := range []int{1, 2} {
			fitness := [3]peer.Fitness{worse, worse, worse}
			fitness[expectedIndex] = peer.Fitness{}
			c := newClusterWithFitness(t, fitness)
			setDegraded(c.nodes[0].Address(), c.nodes)
			c.RunFor(2 * time.Second)
			require.Equal(t, c.nodes[expectedIndex].Address(), c.waitForLeader(0).node.Address(), "the other follower has %+v", worse)
		}
	}
}

func TestSlowLeaderIsNotReplacedByAServerInBackoff(t *testing.T) {
	c := newClusterWithFitness(t, [3]peer.Fitness{{}, {IsInBackoff: true}, {IsInBackoff: true}})
	leader := c.nodes[0]
	expectedTerm := leader.getStatus(firstShard).Term
	setDegraded(leader.Address(), c.nodes)
	c.RunFor(10 * time.Second)
	require.Equal(t, expectedTerm, leader.getStatus(firstShard).Term)

	for _, n := range c.nodes {
		n.host.SetHealthView(health.View{Degraded: []health.Degradation{{Address: leader.Address(), Since: n.Process().Now(), IsSilent: true}}})
	}
	c.RunFor(time.Second)
	require.NotEqual(t, leader.Address(), c.waitForLeader(0).node.Address(), "the leader once it is silent")
}

func TestSlowLeaderIsReplacedOnlyByVotersWithCapacity(t *testing.T) {
	for name, test := range map[string]struct {
		fitness       [3]peer.Fitness
		expectedIndex int
	}{
		"last fit voter at a low load":  {[3]peer.Fitness{{CPUPercent: 15}, {CPUPercent: 15}, {CPUPercent: 10, IsInBackoff: true}}, 1},
		"last fit voter at a high load": {[3]peer.Fitness{{CPUPercent: 40}, {CPUPercent: 40}, {CPUPercent: 20, IsInBackoff: true}}, 0},
		"first follower is busy":        {[3]peer.Fitness{{CPUPercent: 20}, {CPUPercent: 80}, {CPUPercent: 20}}, 2},
		"second follower is busy":       {[3]peer.Fitness{{CPUPercent: 20}, {CPUPercent: 20}, {CPUPercent: 80}}, 1},
		"both followers are busy":       {[3]peer.Fitness{{CPUPercent: 10}, {CPUPercent: 60}, {CPUPercent: 60}}, 0},
	} {
		c := newClusterWithFitness(t, test.fitness)
		setDegraded(c.nodes[0].Address(), c.nodes)
		c.RunFor(5 * time.Second)
		require.Equal(t, c.nodes[test.expectedIndex].Address(), c.waitForLeader(0).node.Address(), name)
	}
}
