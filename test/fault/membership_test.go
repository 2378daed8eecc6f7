package fault

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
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

func TestDecommissionNamesTheDeadServerThatItAwaits(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 5, ServerFlags: []string{"--dead-node-delay=5s"}})
	dead, departing := c.getAddress("server-1"), c.getAddress("server-2")
	c.kill("server-1")
	command := exec.CommandContext(t.Context(), *binaryPath, "node", "decommission", departing, "--cluster-id", c.GetClusterID(), "--join", c.getAddress("server-3"))
	outputPath := filepath.Join(t.TempDir(), "output")
	outputFile, err := os.Create(outputPath)
	require.NoError(t, err)
	defer func() { require.NoError(t, outputFile.Close()) }()
	command.Stdout, command.Stderr = outputFile, outputFile
	require.NoError(t, command.Start())
	waitForOutput := func(expected string) {
		c.waitUntil("the command prints "+expected, func() (bool, string) {
			output, err := os.ReadFile(outputPath)
			require.NoError(t, err)
			return strings.Contains(string(output), expected), string(output)
		})
	}
	waitForOutput("obsolete replicas that list it\n  no answer from " + dead)
	require.Contains(t, c.runNodeCommand("decommission", dead), "Erase the data directory of "+dead)
	waitForOutput(departing + " holds no replicas and can be stopped and erased")
	require.NoError(t, command.Wait())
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
