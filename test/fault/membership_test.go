package fault

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/localcluster"
)

func TestGrowAndDecommission(t *testing.T) {
	config := localcluster.Config{NodeCount: 3, ServerFlags: []string{"--split-size=" + selectBySize("1MiB", "16MiB")}}
	runScenario(t, config, 1, func(s *scenario) {
		addedCount := selectBySize(1, 3)
		for range addedCount {
			added, err := s.AddServer()
			require.NoError(t, err)
			s.logf("added %s", added.Name)
		}
		s.waitUntilReady()
		s.waitForStatus("every node has replicas and leads some", "", func(status *jorvikv1.GetStatusResponse) bool {
			return len(status.Nodes) == 3+addedCount &&
				!slices.ContainsFunc(status.Nodes, func(node *jorvikv1.NodeStatus) bool { return node.LeaderCount == 0 })
		})
		// A crash interrupts the moves that are still in progress.
		leader := s.findHotLeader()
		s.kill(leader)
		s.restartAndWait(leader)
		for _, name := range s.listServers()[:addedCount] {
			s.runNodeCommand("decommission", s.getServer(name).Address)
			s.kill(name)
			s.waitUntilAvailable()
		}
		s.waitUntilReplicated()
	})
}

func TestCancelledDecommissionReturnsReplicas(t *testing.T) {
	runScenario(t, localcluster.Config{}, 1, func(s *scenario) {
		address := s.getServer(s.findHotLeader()).Address
		s.runNodeCommand("decommission", address)
		s.runNodeCommand("decommission", address, "--cancel")
		s.waitForStatus("the node leads shards again", "", func(status *jorvikv1.GetStatusResponse) bool {
			return slices.ContainsFunc(status.Nodes, func(node *jorvikv1.NodeStatus) bool { return node.Address == address && node.LeaderCount > 0 })
		})
	})
}

func TestDeadNodeIsRebuiltElsewhere(t *testing.T) {
	runScenario(t, localcluster.Config{ServerFlags: []string{"--dead-node-delay=5s"}}, 1, func(s *scenario) {
		first := s.findHotLeader()
		s.kill(first)
		s.waitUntilReplicated()
		// Without the rebuild, this would be the loss of a majority.
		second := s.findHotLeader()
		s.kill(second)
		s.waitUntilAvailable()
		s.restartAndWait(first, second)
	})
}

func TestDeclareLostEndsTheWaitForADeadVoter(t *testing.T) {
	runScenario(t, localcluster.Config{NodeCount: 3}, 1, func(s *scenario) {
		s.kill("server-1", "server-2")
		s.restart("server-2")
		s.runTraffic()
		s.runNodeCommand("declare-lost", s.getServer("server-1").Address)
		s.waitUntilReady()
		s.waitUntilAvailable()
	})
}
