package localcluster

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func startCluster(t *testing.T, config Config) *Cluster {
	cluster, err := Start(newTestContext(t), config)
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	return cluster
}

func runClientCommand(t *testing.T, cluster *Cluster, arguments ...string) string {
	arguments = append(arguments, "--address", cluster.GatewayAddresses()[0])
	output, err := exec.CommandContext(newTestContext(t), cluster.config.Binary, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func readManifest(t *testing.T, directory string) []Process {
	content, err := os.ReadFile(filepath.Join(directory, manifestFileName))
	require.NoError(t, err)
	var decoded manifest
	require.NoError(t, json.Unmarshal(content, &decoded))
	return decoded.Processes
}

func TestClusterOfRealProcesses(t *testing.T) {
	binary, err := BuildBinary(t.TempDir())
	require.NoError(t, err)

	t.Run("keeps data through faults and reopening", func(t *testing.T) {
		config := Config{Directory: t.TempDir(), Binary: binary}
		cluster := startCluster(t, config)
		_, err := Start(newTestContext(t), config)
		require.ErrorContains(t, err, "in use by another local cluster")
		itemsPath := filepath.Join(t.TempDir(), "items.csv")
		require.NoError(t, os.WriteFile(itemsPath, []byte("item_id,stock\nlamp,4711\n"), 0o600))
		runClientCommand(t, cluster, "import", "items", itemsPath)

		const name = "server-2"
		firstPID, diskCopy := cluster.Servers()[1].PID, filepath.Join(t.TempDir(), "copy")
		require.ErrorContains(t, cluster.EraseDisk(name), "not a stopped server")
		require.NoError(t, cluster.Pause(name))
		require.NoError(t, cluster.Kill(name))
		require.False(t, cluster.IsRunning(name))
		require.NoError(t, cluster.CopyDisk(name, diskCopy))
		require.NoError(t, cluster.RestoreDisk(name, diskCopy))
		require.NoError(t, cluster.Restart(name))
		added, err := cluster.AddServer()
		require.NoError(t, err)
		require.NoError(t, cluster.WaitUntilReady(newTestContext(t), name, added.Name))
		servers := cluster.Servers()
		require.NotEqual(t, firstPID, servers[1].PID)
		expected := slices.Clone(servers)
		for i := range expected {
			expected[i].Command = slices.Concat(expected[i].Command, []string{"--cluster-id", cluster.GetClusterID()})
		}
		require.Equal(t, expected, selectServers(readManifest(t, config.Directory)))

		formerID := cluster.GetClusterID()
		output, err := exec.CommandContext(newTestContext(t), binary, "node", "declare-lost", "--accept-loss",
			"--cluster-id", formerID, "--join", servers[0].Address).CombinedOutput()
		require.NoError(t, err, "%s", output)

		cluster.Stop()
		require.False(t, cluster.IsRunning(name))
		reopened := startCluster(t, config)
		require.Equal(t, getAddresses(servers), getAddresses(reopened.Servers()))
		require.NotEqual(t, formerID, reopened.GetClusterID())
		require.Contains(t, runClientCommand(t, reopened, "item", "get", "--item-id", "lamp"), "4711")
	})

	t.Run("uses TLS", func(t *testing.T) {
		request := security.CertificateRequest{CADirectory: t.TempDir(), Directory: t.TempDir(), Lifetime: time.Hour}
		require.NoError(t, security.CreateCertificate(request))
		cluster := startCluster(t, Config{Directory: t.TempDir(), Binary: binary, NodeCount: 1, CertDirectory: request.Directory})
		caFile := filepath.Join(request.Directory, security.CACertificateFile)
		require.Contains(t, runClientCommand(t, cluster, "status", "--ca-file", caFile), cluster.Servers()[0].Address)
	})

	t.Run("reports the log of a process that fails to start", func(t *testing.T) {
		_, err := Start(newTestContext(t), Config{Directory: t.TempDir(), Binary: binary, ServerFlags: []string{"--no-such-flag"}})
		require.ErrorContains(t, err, "unknown flag: --no-such-flag")
	})
}

func TestClustersThatHaveNotStartedShareNoPort(t *testing.T) {
	isAssigned := map[string]bool{}
	for range 50 {
		processes, err := planProcesses(Config{Directory: t.TempDir(), NodeCount: 6, GatewayCount: 2}, freeporttest.NewReservation(t))
		require.NoError(t, err)
		for _, p := range processes {
			for _, address := range []string{p.ListenAddress, p.HTTPAddress} {
				require.False(t, isAssigned[address], "%s was assigned twice", address)
				isAssigned[address] = true
			}
		}
	}
}

func TestReopeningRefusesFewerServers(t *testing.T) {
	config := Config{Directory: t.TempDir(), NodeCount: 5, GatewayCount: 2}
	processes, err := planProcesses(config, freeporttest.NewReservation(t))
	require.NoError(t, err)
	require.NoError(t, (&Cluster{config: config, processes: processes}).writeManifest())
	config.NodeCount = 3
	_, err = planProcesses(config, freeporttest.NewReservation(t))
	require.ErrorContains(t, err, "holds 5 servers")
}

func TestUnusablePortsAreRefused(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for basePort, expected := range map[int]string{listener.Addr().(*net.TCPAddr).Port: "gateway-1 is unavailable", 65530: "outside", -1: "outside"} {
		_, err := planProcesses(Config{Directory: t.TempDir(), GatewayCount: 1, BasePort: basePort}, freeporttest.NewReservation(t))
		require.ErrorContains(t, err, expected)
	}
}
