package fault

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

func TestInitIsRepeatedOnlyWithTheClusterID(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.createCatalog("lamp", 100)
	seed := c.getAddress("server-1")
	output, exitStatus := c.runCommand("init", "--join", seed)
	require.Zero(t, exitStatus, output)
	require.Contains(t, output, "already initialized: cluster "+c.GetClusterID())

	withoutID := exec.CommandContext(t.Context(), *binaryPath, "init", "--join", seed)
	withoutID.Env = append(os.Environ(), "JORVIK_CLUSTER_ID=")
	stdout, err := withoutID.Output()
	require.EqualError(t, err, "exit status 1")
	require.Empty(t, stdout, "a script could take an ID from it")

	output, exitStatus = c.runCommand("init", "--join", seed, "--cluster-id", "ea6cd0025f4cd021")
	require.Equal(t, 1, exitStatus, output)
	c.requireCommit(newOrder("lamp", 0))
}

func TestRepeatedInitFailsWhileAShardHasNoLeader(t *testing.T) {
	s := startWithStoredOrders(t, 500)
	shardID, names := s.listShards("order")[0].Id, s.listServers()
	s.kill(names...)
	for _, name := range names {
		s.flipBit(filepath.Join(s.findStoreDirectory(name, shardID), "MANIFEST"), 10)
	}
	s.restart(names...)
	output, exitStatus := s.runCommand("init", "--join", s.getAddress("server-1"), "--timeout=10s")
	require.Equal(t, 1, exitStatus, output)
	require.Contains(t, output, "the initialization did not finish")
}
