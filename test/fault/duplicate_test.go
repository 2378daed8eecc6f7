package fault

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

func TestDuplicateServerIsRefused(t *testing.T) {
	runScenario(t, localcluster.Config{NodeCount: 3}, 1, (*scenario).startDuplicates)
}

// startDuplicates starts second processes with the --advertise of server-1, one at a time.
func (s *scenario) startDuplicates() {
	const name = "server-1"
	copyDirectory := filepath.Join(s.t.TempDir(), name)
	s.kill(name)
	require.NoError(s.t, s.CopyDisk(name, copyDirectory))
	s.restartAndWait(name)
	s.waitUntilReplicated()
	defer s.requireCommits(s.getConnection())()

	for _, directory := range []string{copyDirectory, s.t.TempDir()} {
		s.startDuplicate(name, directory)()

		s.pause(name)
		requireRefusal := s.startDuplicate(name, directory)
		// The delay is part of the fault: it is the duplicate's opportunity to take over.
		time.Sleep(2 * time.Second)
		s.resume(name)
		requireRefusal()
		s.waitUntilReady()
	}
	s.waitUntilReplicated()
	for _, server := range s.listServers() {
		require.Zero(s.t, s.countInLog(server, "replaces_identity=true"), "%s took a duplicate for a replaced disk", server)
	}
	s.waitForStatus("every server leads a shard", "", func(status *jorvikv1.GetStatusResponse) bool {
		return len(status.Nodes) == 3 && !slices.ContainsFunc(status.Nodes, func(node *jorvikv1.NodeStatus) bool { return node.LeaderCount == 0 })
	})
}

// startDuplicate returns a function that waits for the process to exit with the reason.
func (s *scenario) startDuplicate(name, directory string) (requireRefusal func()) {
	s.logf("start a duplicate of %s on %s", name, directory)
	server := s.getServer(name)
	ctx, cancel := context.WithTimeout(s.t.Context(), recoveryTimeout)
	command := exec.CommandContext(ctx, *binaryPath, slices.Concat(server.Command[1:], []string{
		"--cluster-id", s.GetClusterID(), "--data-dir", directory, "--advertise", server.Address,
		"--listen", freeporttest.ReserveAddress(s.t), "--http-listen", freeporttest.ReserveAddress(s.t),
	})...)
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	require.NoError(s.t, command.Start())
	return func() {
		defer cancel()
		require.EqualError(s.t, command.Wait(), "exit status 1", output.String())
		require.Contains(s.t, output.String(), "another running server has the same address")
		require.Empty(s.t, crashPattern.FindString(output.String()))
	}
}

func (c *testCluster) countInLog(name, text string) int {
	log, err := os.ReadFile(c.LogPath(name))
	require.NoError(c.t, err)
	return bytes.Count(log, []byte(text))
}
