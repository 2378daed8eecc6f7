package fault

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// A restarted voter waits for every other voter, so the dead server must have been demoted by then.
func TestRestartBesideDeadServerNeedsNoOperator(t *testing.T) {
	const deadDuration = 10 * time.Second
	runScenario(t, localcluster.Config{NodeCount: 3}, 2, func(s *scenario) {
		s.kill("server-3")
		time.Sleep(deadDuration)
		s.kill("server-2")
		// No shard can commit, although server-1 and its replicas are intact.
		s.waitUntilUnready("server-1", s.getAddress("server-2"))

		s.restart("server-2")
		restartedAt := time.Now()
		s.waitUntilAvailable()
		s.logf("commits resumed within %v of the restart", time.Since(restartedAt).Round(time.Millisecond))
		s.restartAndWait("server-3")
		s.waitUntilReplicated()
	})
}

// Each server stays down until it is demoted, and the next one stops as soon as check-stop allows it.
func TestSlowRollingRestartFailsNoOrder(t *testing.T) {
	runScenario(t, localcluster.Config{NodeCount: 3}, 2, func(s *scenario) {
		withoutRetries := s.getConnection()
		withoutRetries.DisableRetries = true
		defer s.requireCommits(withoutRetries)()
		names := s.listServers()
		for index, name := range names {
			next := s.getAddress(names[(index+1)%len(names)])
			s.waitUntilStoppable(name)
			s.terminate(name)
			s.waitUntilDemoted(name)
			s.requireNodeCommandFailure(tooFewVotersMessage, "check-stop", next)

			s.restart(name)
			s.waitUntilReady()
			output, _ := s.tryNodeCommand("check-stop", next)
			require.NotContains(t, output, tooFewVotersMessage, "%s was ready while one of its replicas was demoted", name)
		}
	})
}

const tooFewVotersMessage = "voters would remain"

func TestCheckStop(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, ServerFlags: []string{"--zone=a"}})
	first, third := c.getAddress("server-1"), c.getAddress("server-3")
	c.waitUntilStoppable("server-1")
	c.requireNodeCommandFailure("0 of 3 "+tooFewVotersMessage, "check-stop", "--zone", "a")
	c.requireNodeCommandFailure(`no node in zone "b"`, "check-stop", "--zone", "b")
	c.requireNodeCommandFailure("no node at "+c.GatewayAddresses()[0], "check-stop", c.GatewayAddresses()[0])

	// No heartbeat is overdue yet when these checks start.
	c.pause("server-3")
	c.requireNodeCommandFailure(third, "check-stop", first)
	c.resume("server-3")
	c.waitUntilStoppable("server-1")
	c.kill("server-3")
	c.requireNodeCommandFailure(third, "check-stop", first)

	c.waitUntilDemoted("server-3")
	c.requireNodeCommandFailure("1 of 2 "+tooFewVotersMessage, "check-stop", first)
	c.waitUntilStoppable("server-3")
	c.waitForStatus("a warning names the demoted server", "", func(status *jorvikv1.GetStatusResponse) bool {
		return hasWarning(status, third, "does not vote")
	})

	c.kill("server-2")
	c.requireNodeCommandFailure("no leader", "check-stop", third)
}

func TestDeadVoterLeavesBeforeItsRebuild(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 4, ServerFlags: []string{"--dead-node-delay=5s"}})
	dead := c.getAddress("server-3")
	c.kill("server-3")
	rebuildCount := 0
	c.waitForStatus("every shard is rebuilt", "", func(status *jorvikv1.GetStatusResponse) bool {
		isRebuilt := true
		for _, shard := range status.Shards {
			if slices.ContainsFunc(shard.Learners, func(address string) bool { return address != dead }) {
				rebuildCount++
				assert.NotContains(t, shard.Voters, dead, "voters of shard %d during its rebuild", shard.Id)
			}
			isRebuilt = isRebuilt && len(shard.Voters) == 3 && !slices.Contains(shard.Voters, dead)
		}
		return isRebuilt
	})
	assert.Positive(t, rebuildCount, "no status showed a rebuild")
}
