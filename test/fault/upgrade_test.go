package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/testkit/prerequisite"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// release is a commit from which an upgrade must work.
type release struct {
	commit string
	// version is both its cluster version and its directory format.
	version uint32
	// refusalReason is what it logs when an upgraded cluster refuses it.
	refusalReason string
}

var releases = []release{
	{"71cff9ed5d12a65e5a1fc3945eb77b14a46318ff", 1, "it has protocol version 5, expected 1"},
	{"838b2c34579b1400ffe07c8cceecbaca9647350f", 2, "its cluster requires version 5, but this binary supports only version 2"},
	{"09c3f7908ef01f8d702960a1232636a456a71683", 3, "its cluster requires version 5, but this binary supports only version 3"},
	{"c79685697ef0db961d3890fbcded0f3dec8b36e4", 4, "it has version 5, but this binary has version 4"},
}

// forEachRelease runs test as a subtest with each release and the path of its binary.
func forEachRelease(t *testing.T, test func(t *testing.T, from release, released string)) {
	t.Parallel()
	for _, from := range releases {
		t.Run(from.commit[:7], func(t *testing.T) { test(t, from, from.buildBinary(t)) })
	}
}

func (r release) buildBinary(t *testing.T) string {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	path, err := releaseBuilds[r.commit]()
	if errors.Is(err, localcluster.ErrCommitUnavailable) {
		prerequisite.ReportMissing(t, "git and a clone with its full history", err)
	}
	require.NoError(t, err)
	return path
}

// The history spans the upgrade, so its check covers every order that the release has confirmed. Abandoned
// attempts leave live locks in the directories, and one server stays down with the released binary.
func TestFullStopUpgrade(t *testing.T) {
	forEachRelease(t, func(t *testing.T, from release, released string) {
		config := localcluster.Config{NodeCount: 4, Binary: released, GatewayFlags: []string{"--fault-abandon-rate=0.05"}}
		runScenario(t, config, 1, func(s *scenario) {
			const straggler = "server-4"
			s.kill(straggler)
			if from.version > 1 { // Version 1 does not demote a dead voter, so the restart waits for it.
				s.waitUntilDemoted(straggler)
			}
			s.waitForStatus("a lock is live", "", func(status *jorvikv1.GetStatusResponse) bool { return status.LockCount > 0 })
			upgraded := slices.DeleteFunc(s.listProcesses(), func(name string) bool { return name == straggler })
			s.kill(upgraded...)
			for _, name := range upgraded {
				require.NoError(t, s.SetBinary(name, *binaryPath))
			}
			s.restart(upgraded...)
			if from.version > 1 {
				s.waitUntilAvailable()
			}
			s.requireRefusal(straggler, from.refusalReason)

			require.NoError(t, s.SetBinary(straggler, *binaryPath))
			s.restartAndWait(straggler)
			s.waitUntilReplicated()
			s.waitForStatus("the cluster has this binary's version", "", func(status *jorvikv1.GetStatusResponse) bool {
				return status.ClusterVersion == uint32(keyspace.LatestClusterVersion)
			})
			s.requireFormatRefusal(straggler, from, released)
		})
	})
}

// requireRefusal starts the named server with its released binary. It and an upgraded server must log why they refuse each other.
func (s *scenario) requireRefusal(name, reason string) {
	s.restart(name)
	isLogged := func() bool {
		hasRefused := func(other string) bool { return s.countInLog(other, "it runs an earlier release") > 0 }
		return s.countInLog(name, reason) > 0 && slices.ContainsFunc(s.listServers(), hasRefused)
	}
	require.Eventually(s.t, isLogged, recoveryTimeout, 50*time.Millisecond, "a side logs no reason")
	s.kill(name)
}

// requireFormatRefusal requires that the released binary does not open the named server's upgraded directory.
func (s *scenario) requireFormatRefusal(name string, from release, released string) {
	s.terminate(name)
	require.NoError(s.t, s.SetBinary(name, released))
	s.restart(name)
	ctx, cancel := context.WithTimeout(s.t.Context(), recoveryTimeout)
	defer cancel()
	expected := fmt.Sprintf(" has format version 5, but this binary reads only up to %d", from.version)
	require.ErrorContains(s.t, s.WaitUntilReady(ctx, name), expected)
	require.NoError(s.t, s.SetBinary(name, *binaryPath))
	s.restartAndWait(name)
}
