package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// R5 requires the command to succeed if node 1 is dead. It gets the same answers if node 1 commits beyond
// a partition, so no rule can refuse it there. See journal/bugs/bug-overlapping-declarations-lose-orders.md.
func TestDeclarationCannotTellADeadVoterFromOneThatHasDeclaredItLost(t *testing.T) {
	var surveys []*recovery.Survey
	for _, isDead := range []bool{true, false} {
		c := newCluster(t, clusterOptions{nodeCount: 4, voterCount: 2})
		c.writeMany(positionCount)
		c.RunFor(time.Second)
		otherSide := []keyspace.Address{c.nodes[1].Address(), c.nodes[3].Address()}
		c.Intercept(func(message simenv.Message) bool {
			return slices.Contains(otherSide, message.From) == slices.Contains(otherSide, message.To)
		})
		if isDead {
			c.nodes[1].Kill()
			c.nodes[3].Kill()
		} else {
			otherSide = append(otherSide, "operator-1")
			c.declareLost(c.nodes[0])
			c.write(0)
		}
		c.RunFor(10 * time.Second)
		client := c.newRecoveryClient(c.AddHost("surveyor").Start())
		run := recovery.Run{Loop: client.loop, Cluster: client}
		expectedCount := len(surveys) + 1
		client.loop.Post(func() { run.SurveyAll(func(survey *recovery.Survey) { surveys = append(surveys, survey) }) })
		c.waitUntil("the survey", func() bool { return len(surveys) == expectedCount })
		c.declareLost(c.nodes[1])
	}
	require.Len(t, surveys[0].Servers, 2)
	require.Equal(t, surveys[0], surveys[1])
}
