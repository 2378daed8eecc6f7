package localcluster

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusWaitsUntilAnAddedNodeHasItsShare(t *testing.T) {
	binary, err := BuildBinary(t.TempDir())
	require.NoError(t, err)
	cluster := startCluster(t, Config{Directory: t.TempDir(), Binary: binary})
	newWait := func(arguments ...string) *exec.Cmd {
		arguments = append([]string{"status", "--address", cluster.GatewayAddresses()[0], "--wait-balanced", "--nodes", "4"}, arguments...)
		return exec.CommandContext(newTestContext(t), binary, arguments...)
	}
	tooFew := newWait("--wait-timeout", "3s")
	output, _ := tooFew.CombinedOutput()
	require.Equal(t, 1, tooFew.ProcessState.ExitCode(), "%s", output)
	require.Contains(t, string(output), "--wait-timeout 3s has passed")

	_, err = cluster.AddServer()
	require.NoError(t, err)
	wait := newWait("--json")
	wait.Stderr = t.Output()
	output, err = wait.Output()
	require.NoError(t, err)
	var status struct {
		Nodes []struct {
			ReplicaCount int `json:"replica_count"`
			LeaderCount  int `json:"leader_count"`
		}
		Shards []struct{ Voters, Learners []string }
	}
	require.NoError(t, json.Unmarshal(output, &status))
	require.Len(t, status.Nodes, 4)
	for _, node := range status.Nodes {
		require.InDelta(t, 3*len(status.Shards)/4, node.ReplicaCount, 3, "%s", output)
		require.Positive(t, node.LeaderCount, "%s", output)
	}
	for _, shard := range status.Shards {
		require.Len(t, shard.Voters, 3)
		require.Empty(t, shard.Learners)
	}
}
