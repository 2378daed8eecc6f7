package fault

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/testkit/prerequisite"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// release is a commit from which a rolling upgrade must work.
type release struct {
	commit string
	// version is both its cluster version and its directory format.
	version uint32
	// refusalReason is what it logs when an upgraded cluster refuses it.
	refusalReason string
}

var releases = []release{
	{"71cff9ed5d12a65e5a1fc3945eb77b14a46318ff", 1, "it has protocol version 3, expected 1"},
	{"838b2c34579b1400ffe07c8cceecbaca9647350f", 2, "its cluster requires version 3, but this binary supports only version 2"},
}

const (
	latestVersion     = uint32(keyspace.LatestClusterVersion)
	oldGatewayBlocker = "gateways below version 3 are connected (1)"
)

// fastCommitCount orders show that a gateway has changed over to fast commit.
const fastCommitCount = 50

// forEachRelease runs test as a subtest with each release and the path of its binary.
func forEachRelease(t *testing.T, test func(t *testing.T, from release, released string)) {
	t.Parallel()
	for _, from := range releases {
		t.Run(from.commit[:7], func(t *testing.T) { test(t, from, from.buildBinary(t)) })
	}
}

// buildReleasedBinary builds the first release.
func buildReleasedBinary(t *testing.T) string { return releases[0].buildBinary(t) }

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

// Each shard has a replica on all three servers. So the first upgraded server can rejoin and get its
// snapshots only from released servers, and the last released server only from upgraded ones.
func TestRollingUpgrade(t *testing.T) {
	forEachRelease(t, testRollingUpgrade)
}

func testRollingUpgrade(t *testing.T, from release, released string) {
	runScenario(t, localcluster.Config{NodeCount: 3, Binary: released}, 1, func(s *scenario) {
		s.upgradeProcess("gateway-1")
		s.upgradeProcess("server-1")
		s.injectMixedVersionFaults("server-1", "server-2")
		s.upgradeProcess("server-2")
		s.injectMixedVersionFaults("server-3", "server-1")
		s.waitForUpgradeStatus(from.version, from.version, "upgrade")
		require.Equal(t, from.version > 1, s.sumPath("fast_commit", s.Gateways()[0]) > 0)
		s.upgradeLastServer("server-3")
		s.waitForUpgradeStatus(latestVersion, from.version, oldGatewayBlocker)
		s.upgradeProcess("gateway-2")
		s.waitForPath("fast_commit", fastCommitCount, s.Gateways()[1])

		s.terminate("server-1")
		require.NoError(t, s.SetBinary("server-1", released))
		s.restart("server-1")
		ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
		defer cancel()
		require.ErrorContains(t, s.WaitUntilReady(ctx, "server-1"), fmt.Sprintf(" has format version 3, but this binary reads only up to %d", from.version))
		require.NoError(t, s.SetBinary("server-1", *binaryPath))
		s.restartAndWait("server-1")
	})
}

func TestRollingUpgradeOfServersBeforeGateways(t *testing.T) {
	forEachRelease(t, testRollingUpgradeOfServersBeforeGateways)
}

func testRollingUpgradeOfServersBeforeGateways(t *testing.T, from release, released string) {
	runScenario(t, localcluster.Config{NodeCount: 4, Binary: released, ServerFlags: []string{"--dead-node-delay=10s"}}, 1, func(s *scenario) {
		version1Disk := filepath.Join(t.TempDir(), "server-4")
		s.terminate("server-4")
		require.NoError(t, s.CopyDisk("server-4", version1Disk))
		s.restartAndWait("server-4")
		for _, name := range s.listServers() {
			s.upgradeProcess(name)
		}
		s.upgradeProcess("gateway-1")
		s.waitForPath("fast_commit", fastCommitCount, s.Gateways()[0])
		status := s.waitForUpgradeStatus(latestVersion, from.version, oldGatewayBlocker)
		for _, node := range status.Nodes {
			require.Equal(t, latestVersion, node.Version, node.Address)
		}

		// A machine that is rolled back has the old binary and the identity of a registered server.
		s.requireRefusal("server-4", released, from.refusalReason, func() { require.NoError(t, s.RestoreDisk("server-4", version1Disk)) })
		s.requireRefusal("server-4", released, from.refusalReason, func() { require.NoError(t, s.EraseDisk("server-4")) })

		s.upgradeProcess("gateway-2")
		require.Empty(t, s.waitForUpgradeStatus(latestVersion, latestVersion, "").UpgradeBlockers)
		s.requireRefusal("gateway-2", released, from.refusalReason, func() {})
	})
}

// The new servers first open directories with the live locks of abandoned attempts. Then the released
// gateway's reads, fences and captures meet the fast locks that the upgraded gateway abandons.
func TestReleasedGatewayMeetsFastLocks(t *testing.T) {
	released := buildReleasedBinary(t)
	runScenario(t, localcluster.Config{NodeCount: 3, Binary: released, GatewayFlags: []string{"--fault-abandon-rate=0.2"}}, 1, func(s *scenario) {
		s.waitForStatus("a lock is live", "", func(status *jorvikv1.GetStatusResponse) bool { return status.LockCount > 0 })
		upgraded := append(s.listServers(), "gateway-1")
		s.kill(upgraded...)
		for _, name := range upgraded {
			require.NoError(t, s.SetBinary(name, *binaryPath))
		}
		s.restartAndWait(upgraded...)
		s.waitForUpgradeStatus(latestVersion, 1, oldGatewayBlocker)
		s.waitForPath("attempt_abandoned_after_answer", 5, s.Gateways()[0])
		s.waitForPath("fast_attempt_recovered_as_committed", 5, s.Servers()...)
		s.waitForPath("attempt_abandoned", 5, s.Gateways()[1])
	})
}

func TestBackupOfReleasedClusterRestores(t *testing.T) {
	forEachRelease(t, testBackupOfReleasedClusterRestores)
}

func testBackupOfReleasedClusterRestores(t *testing.T, _ release, released string) {
	// Abandoned attempts leave locks that the backup must settle.
	runScenario(t, localcluster.Config{NodeCount: 3, Binary: released, GatewayFlags: []string{"--fault-abandon-rate=0.05"}}, 1, func(s *scenario) {
		s.createCatalog("sale", 1)
		order := newOrder("sale", 0)
		original := s.store.PlaceOrder(t.Context(), order)
		require.NotZero(t, original.Outcome.GetCommitTs(), original.Err)
		s.waitForStatus("a lock is live", "", func(status *jorvikv1.GetStatusResponse) bool { return status.LockCount > 0 })
		path := filepath.Join(t.TempDir(), "sale.backup")
		output, exitStatus := s.runBinary(released, "backup", path, "--address", s.GatewayAddresses()[0])
		require.Zero(t, exitStatus, output)

		target := startAnotherCluster(t, localcluster.Config{NodeCount: 3, IsForRestore: true})
		target.restoreBackup(path)
		require.Equal(t, original.Outcome.CommitTs, target.store.PlaceOrder(t.Context(), order).Outcome.GetCommitTs())
		target.checkAudit()
	})
}

// waitForUpgradeStatus asks gateway-1, which must have been upgraded.
func (s *scenario) waitForUpgradeStatus(clusterVersion, gatewayVersion uint32, blocker string) *jorvikv1.GetStatusResponse {
	store := s.connectTo("gateway-1")
	defer store.Close()
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(100 * time.Millisecond) {
		status, err := store.GetStatus(s.t.Context(), &jorvikv1.GetStatusRequest{})
		if err == nil && status.ClusterVersion == clusterVersion && status.GatewayVersion == gatewayVersion &&
			strings.Contains(strings.Join(status.UpgradeBlockers, "\n"), blocker) {
			return status
		}
		require.True(s.t, time.Now().Before(deadline), "expected versions %d and %d with %q: error %v, status {%v}", clusterVersion, gatewayVersion, blocker, err, status)
	}
}

func (s *scenario) connectTo(gateway string) *client.Client {
	config := s.getConnection()
	index := slices.Index(listNames(s.Gateways()), gateway)
	config.Addresses = config.Addresses[index : index+1]
	store, err := client.New(config)
	require.NoError(s.t, err)
	return store
}

// requireRefusal runs the released binary as the named process, which must log why it is refused and
// never become ready, while orders commit. It then upgrades the process again.
func (s *scenario) requireRefusal(name, released, reason string, prepareDisk func()) {
	defer s.requireCommits(s.getConnection())()
	s.terminate(name)
	prepareDisk()
	require.NoError(s.t, s.SetBinary(name, released))
	formerCount := s.countInLog(name, reason)
	s.restart(name)
	require.Eventually(s.t, func() bool { return s.countInLog(name, reason) > formerCount }, recoveryTimeout, 50*time.Millisecond, "%s logs no reason", name)
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Second)
	defer cancel()
	require.Error(s.t, s.WaitUntilReady(ctx, name))
	s.terminate(name)
	require.NoError(s.t, s.SetBinary(name, *binaryPath))
	s.restartAndWait(name)
	s.waitUntilReplicated()
}

func (s *scenario) upgradeProcess(name string) {
	s.logf("upgrade %s", name)
	require.NoError(s.t, s.SetBinary(name, *binaryPath))
	s.restartGracefully(name)
}

// upgradeLastServer fails no order, even without retries, until gateway-1 commits fast.
func (s *scenario) upgradeLastServer(name string) {
	config := s.getConnection()
	config.DisableRetries = true
	defer s.requireCommits(config)()
	s.upgradeProcess(name)
	s.waitForPath("fast_commit", fastCommitCount, s.Gateways()[0])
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
