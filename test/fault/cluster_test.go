package fault

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/audit"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// recoveryTimeout detects a cluster that does not recover. It is not a latency target.
const recoveryTimeout = 90 * time.Second

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)

// testCluster fails its test on any error, so only the test's goroutine may use it.
type testCluster struct {
	*localcluster.Cluster
	t         *testing.T
	directory string
	store     *client.Client
	// environment is added to that of each command.
	environment []string
	// isDown has the processes that the test stopped. Every other one must be running at the end.
	isDown map[string]bool
}

// startCluster makes t parallel and starts a cluster. Its directory is kept if t fails.
func startCluster(t *testing.T, config localcluster.Config) *testCluster {
	acquireClusterSlot(t)
	return startAnotherCluster(t, config)
}

func acquireClusterSlot(t *testing.T) {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	t.Parallel()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
}

func startAnotherCluster(t *testing.T, config localcluster.Config) *testCluster {
	directory, err := os.MkdirTemp("", "jorvik-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs, the data and the history are in %s", directory)
			return
		}
		assert.NoError(t, os.RemoveAll(directory))
	})
	if config.Binary == "" { // The released binary lacks the flag.
		config.GatewayFlags = append([]string{"--drain-delay=0"}, config.GatewayFlags...)
	}
	config.Directory, config.Binary, config.GatewayCount = directory, cmp.Or(config.Binary, *binaryPath), 2
	if config.NodeCount == 0 {
		config.NodeCount = selectBySize(4, 6)
	}
	// A small budget makes checkpoints, log truncation and snapshots happen within a test.
	config.ServerFlags = append(config.ServerFlags, "--memory="+selectBySize("128MiB", "512MiB"))
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	require.NoError(t, err)
	c := &testCluster{Cluster: cluster, t: t, directory: directory, environment: config.Environment, isDown: map[string]bool{}}
	t.Cleanup(c.checkProcessesAndStop)
	c.store, err = client.New(c.getConnection())
	require.NoError(t, err)
	t.Cleanup(c.store.Close)
	return c
}

func (c *testCluster) checkProcessesAndStop() {
	for _, name := range c.listProcesses() {
		assert.True(c.t, c.isDown[name] || c.IsRunning(name), "%s exited by itself", name)
		assert.NoError(c.t, c.Kill(name))
		log, err := os.ReadFile(c.LogPath(name))
		assert.NoError(c.t, err)
		assert.Empty(c.t, string(crashPattern.Find(log)), "in the log of %s", name)
	}
	c.Stop()
}

func (c *testCluster) getConnection() client.Config {
	return client.Config{Addresses: c.GatewayAddresses(), Timeout: recoveryTimeout}
}

func (c *testCluster) logf(format string, args ...any) {
	c.t.Helper()
	c.t.Logf("%s "+format, append([]any{time.Now().UTC().Format("15:04:05.000")}, args...)...)
}

func listNames(processes []localcluster.Process) (names []string) {
	for _, process := range processes {
		names = append(names, process.Name)
	}
	return names
}

func (c *testCluster) listServers() []string { return listNames(c.Servers()) }

func (c *testCluster) listProcesses() []string {
	return listNames(slices.Concat(c.Servers(), c.Gateways()))
}

func (c *testCluster) getServer(name string) localcluster.Process {
	return c.Servers()[slices.Index(c.listServers(), name)]
}

func (c *testCluster) applyToEach(action string, apply func(name string) error, names []string) {
	c.logf("%s %v", action, names)
	for _, name := range names {
		require.NoError(c.t, apply(name))
	}
}

// kill stops all the processes before it waits for any, so that they fail at nearly the same time.
func (c *testCluster) kill(names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.Pause(name), "%s must be running", name)
		c.isDown[name] = true
	}
	c.applyToEach("SIGKILL", c.Kill, names)
}

func (c *testCluster) terminate(name string) {
	require.True(c.t, c.IsRunning(name), "%s exited by itself", name)
	c.isDown[name] = true
	c.applyToEach("SIGTERM", c.Terminate, []string{name})
}

func (c *testCluster) pause(names ...string)  { c.applyToEach("SIGSTOP", c.Pause, names) }
func (c *testCluster) resume(names ...string) { c.applyToEach("SIGCONT", c.Resume, names) }

func (c *testCluster) restart(names ...string) {
	c.applyToEach("restart", c.Restart, names)
	for _, name := range names {
		delete(c.isDown, name)
	}
}

// waitUntilReady waits for every process that the test has not stopped.
func (c *testCluster) waitUntilReady() {
	ctx, cancel := context.WithTimeout(c.t.Context(), recoveryTimeout)
	defer cancel()
	start := time.Now()
	require.NoError(c.t, c.WaitUntilReady(ctx, slices.DeleteFunc(c.listProcesses(), func(name string) bool { return c.isDown[name] })...))
	c.logf("ready after %v", time.Since(start).Round(time.Millisecond))
}

// waitForStatus polls the status of the shard of itemID, or of all shards if it is empty.
func (c *testCluster) waitForStatus(description, itemID string, condition func(*jorvikv1.GetStatusResponse) bool) *jorvikv1.GetStatusResponse {
	c.t.Helper()
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(100 * time.Millisecond) {
		status, err := c.store.GetStatus(c.t.Context(), &jorvikv1.GetStatusRequest{ItemId: itemID})
		if err == nil && condition(status) {
			return status
		}
		require.True(c.t, time.Now().Before(deadline), "timeout waiting until %s: error %v, status {%v}", description, err, status)
	}
}

func (c *testCluster) findName(address string) string {
	process, _ := c.FindProcess(address)
	return process.Name
}

func (c *testCluster) findOracle() string {
	return c.findName(c.waitForStatus("the oracle has a leader", "", func(status *jorvikv1.GetStatusResponse) bool {
		return c.IsRunning(c.findName(status.MetaLeader))
	}).MetaLeader)
}

// findVoters returns the voters of the shard that has the stock of itemID, the leader first.
func (c *testCluster) findVoters(itemID string) []string {
	shard := c.waitForStatus("the shard has a leader", itemID, func(status *jorvikv1.GetStatusResponse) bool {
		return len(status.Shards) == 1 && status.Shards[0].Error == "" && c.IsRunning(c.findName(status.Shards[0].Leader))
	}).Shards[0]
	names := []string{c.findName(shard.Leader)}
	for _, voter := range shard.Voters {
		if voter != shard.Leader {
			names = append(names, c.findName(voter))
		}
	}
	return names
}

// waitUntilReplicated waits until every group has its voters on running servers, and no learner.
func (c *testCluster) waitUntilReplicated() {
	isComplete := func(voters []string) bool {
		return len(voters) >= 3 && !slices.ContainsFunc(voters, func(address string) bool { return c.isDown[c.findName(address)] })
	}
	c.waitForStatus("every group has all its replicas", "", func(status *jorvikv1.GetStatusResponse) bool {
		return isComplete(status.MetaVoters) && len(status.Warnings) <= len(c.isDown) && !slices.ContainsFunc(status.Shards, func(shard *jorvikv1.ShardStatus) bool {
			return !isComplete(shard.Voters) || len(shard.Learners) > 0 || shard.Error != ""
		})
	})
	c.logf("every group has all its replicas")
}

func (c *testCluster) waitUntilUnlocked() {
	start := time.Now()
	c.waitForStatus("no lock is left", "", func(status *jorvikv1.GetStatusResponse) bool {
		return status.LockCount == 0 && !slices.ContainsFunc(status.Shards, func(shard *jorvikv1.ShardStatus) bool { return shard.Error != "" })
	})
	c.logf("no lock is left after %v", time.Since(start).Round(time.Millisecond))
}

func (c *testCluster) checkAudit() {
	report, err := audit.Run(c.t.Context(), audit.Config{Connection: c.getConnection(), Concurrency: 3})
	require.NoError(c.t, err)
	assert.Empty(c.t, report.Violations[:min(len(report.Violations), 10)], "audit")
}

// runCommand runs the binary, and returns its output and exit status.
func (c *testCluster) runCommand(args ...string) (string, int) {
	return c.runBinary(*binaryPath, args...)
}

func (c *testCluster) runBinary(path string, args ...string) (string, int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), recoveryTimeout)
	defer cancel()
	c.logf("jorvik %v", args)
	command := exec.CommandContext(ctx, path, args...)
	command.Env = slices.Concat(os.Environ(), c.environment, []string{"JORVIK_CLUSTER_ID=" + c.GetClusterID()})
	output, err := command.CombinedOutput()
	require.NotNil(c.t, command.ProcessState, err)
	return string(output), command.ProcessState.ExitCode()
}
