package fault

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/localcluster"
)

// releasedCommit is the version from which a rolling upgrade must work.
const releasedCommit = "71cff9ed5d12a65e5a1fc3945eb77b14a46318ff"

func buildReleasedBinary(t *testing.T) string {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	path, err := localcluster.BuildCommit(t.TempDir(), releasedCommit)
	if errors.Is(err, localcluster.ErrCommitUnavailable) {
		t.Skipf("needs git and a clone with its full history: %v", err)
	}
	require.NoError(t, err)
	return path
}

// Each shard has a replica on all three servers. So the first upgraded server can rejoin and get its
// snapshots only from released servers, and the last released server only from upgraded ones.
func TestRollingUpgrade(t *testing.T) {
	released := buildReleasedBinary(t)
	runScenario(t, localcluster.Config{NodeCount: 3, Binary: released}, 1, func(s *scenario) {
		s.upgradeProcess("gateway-1")
		s.upgradeProcess("server-1")
		s.injectMixedVersionFaults("server-1", "server-2")
		s.upgradeProcess("server-2")
		s.injectMixedVersionFaults("server-3", "server-1")
		s.upgradeProcess("server-3")
		s.upgradeProcess("gateway-2")

		s.terminate("server-1")
		require.NoError(t, s.SetBinary("server-1", released))
		s.restart("server-1")
		ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
		defer cancel()
		require.ErrorContains(t, s.WaitUntilReady(ctx, "server-1"), "it has format version 2, but this binary reads only up to 1")
		require.NoError(t, s.SetBinary("server-1", *binaryPath))
		s.restartAndWait("server-1")
	})
}

func (s *scenario) upgradeProcess(name string) {
	s.logf("upgrade %s", name)
	require.NoError(s.t, s.SetBinary(name, *binaryPath))
	s.restartGracefully(name)
}

// restartGracefully fails no order. Gateways hide the restart of a server, and the client's retries
// that of a gateway.
func (s *scenario) restartGracefully(name string) {
	config := s.getConnection()
	config.DisableRetries = slices.Contains(s.listServers(), name)
	defer s.requireCommits(config)()
	s.terminate(name)
	s.restartAndWait(name)
}

// injectMixedVersionFaults takes the only server of its version, and one of the other two. Each
// fault on one of them needs the vote of the other, which has just recovered from its own.
func (s *scenario) injectMixedVersionFaults(minority, majority string) {
	names := []string{minority, majority}
	for _, name := range names {
		s.restartGracefully(name)
	}
	defer s.requireCommits(s.getConnection())()
	for _, name := range names {
		s.kill(name)
		s.waitUntilAvailable()
		s.restartAndWait(name)
	}
	for _, kind := range []string{"empty", "old"} {
		for _, name := range names {
			s.logf("%s gets an %s disk", name, kind)
			apply := diskFaults[kind](s, name)
			s.kill(name)
			apply()
			snapshotCount := s.countInLog(name, "installed a snapshot")
			s.restartAndWait(name)
			s.waitUntilReplicated()
			if kind == "empty" {
				require.Greater(s.t, s.countInLog(name, "installed a snapshot"), snapshotCount)
			}
		}
	}
	// Every server rejoins at once, with no leader to help.
	s.kill(s.listServers()...)
	s.restartAndWait(s.listServers()...)
	s.waitUntilReplicated()
}
