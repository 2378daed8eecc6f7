package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// Each command gets the answers that it would get if the other side were dead.
func TestNeitherOfTwoVotersContinuesByDeclaringTheOtherLost(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4, voterCount: 2})
	c.writeMany(positionCount)
	side := []keyspace.Address{c.nodes[1].Address(), c.nodes[3].Address(), "operator-1"}
	c.Intercept(func(message simenv.Message) bool {
		return slices.Contains(side, message.From) == slices.Contains(side, message.To)
	})
	c.RunFor(5 * time.Second)
	c.requireRefusal(recovery.ErrHalfDeclared, c.nodes[0])
	c.requireRefusal(recovery.ErrHalfDeclared, c.nodes[1])

	c.Intercept(nil)
	c.writeMany(positionCount)
	c.waitForConvergence()
}

// The remedy of recovery.ErrHalfDeclared that needs no accepted loss.
func TestEmptyServerAtTheAddressOfOneOfTwoVotersAvoidsTheAcceptedLoss(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	voter, learner := c.nodes[1], c.nodes[2]
	c.changeMember(reconfig.Demote, learner)
	c.writeMany(positionCount)
	voter.Kill()
	learner.Kill()
	c.RunFor(5 * time.Second)
	c.requireRefusal(recovery.ErrHalfDeclared, voter, learner)

	voter.eraseDisk()
	voter.start()
	c.declareLost(learner)
	c.writeMany(positionCount)
}

// Node 0 forces a membership with node 1, which does not hear of it. Node 1 and the first command's declared
// node 2 are a majority of the former membership, and must not continue it beside node 0.
func TestCommandDoesNotContinueFromANodeThatAnEarlierOneHasDeclared(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	survivor, recorder, declared := c.nodes[0], c.nodes[1], c.nodes[2]
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	for _, n := range c.nodes {
		n.Kill()
	}
	c.partition(survivor)
	survivor.start()
	recorder.start()
	getForcedCount := watchPath("recovery_membership_forced")
	_, err := c.tryDeclareLost(false, declared)
	require.ErrorIs(t, err, recovery.ErrIncomplete)
	require.Positive(t, getForcedCount())

	survivor.Kill()
	recorder.LosePower()
	recorder.start()
	declared.start()
	c.RunFor(time.Second)
	c.requireRefusal(recovery.ErrDeclaredMember, survivor)

	c.Heal()
	survivor.start()
	c.writeMany(positionCount)
	c.waitForConvergence()
	require.Empty(t, recorder.host.replicas[firstShard].registration.DeclaredNodes)
}
