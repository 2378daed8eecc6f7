package python

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
	"github.com/jorvik-market/jorvik/internal/testkit/prerequisite"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

func TestPythonClient(t *testing.T) {
	prerequisite.FindProgram(t, "python3")
	binary, err := localcluster.BuildBinary(t.TempDir())
	require.NoError(t, err)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Directory: t.TempDir(), Binary: binary, GatewayFlags: []string{"--drain-delay=0"}})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	store, err := client.New(client.Config{Addresses: cluster.GatewayAddresses(), Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	_, err = store.CreateItems(t.Context(), []*jorvikv1.Item{{ItemId: "lamp", Stock: 2}})
	require.NoError(t, err)
	_, err = store.CreateAccounts(t.Context(), []*jorvikv1.Account{{ShopperId: "alice", Balance: 10_000}})
	require.NoError(t, err)

	deadGatewayURL := "http://" + freeporttest.ReserveAddress(t)
	runClient := func(orderID string, expectedExitCode int) string {
		cmd := exec.CommandContext(t.Context(), "python3", "jorvik_client.py", orderID, deadGatewayURL, cluster.GetURL(cluster.Gateways()[0], ""))
		cmd.Env = append(os.Environ(), "no_proxy=*", "JORVIK_TOKEN=")
		output, err := cmd.CombinedOutput()
		require.Equal(t, expectedExitCode, cmd.ProcessState.ExitCode(), "%v: %s", err, output)
		return string(output)
	}
	for range 2 {
		require.Contains(t, runClient("order-1", 0), "order order-1 is ORDER_STATE_CAPTURED, with 1999 of 3998 refunded")
	}
	require.Contains(t, runClient("order-2", 1), "REJECT_REASON_SOLD_OUT")
	require.Contains(t, runClient("", 1), "RequestError: order_id is required")
	snapshot, err := store.ReadSnapshot(t.Context(), &jorvikv1.ReadSnapshotRequest{ItemIds: []string{"lamp"}})
	require.NoError(t, err)
	require.EqualValues(t, 1, snapshot.Items[0].Stock)
}
