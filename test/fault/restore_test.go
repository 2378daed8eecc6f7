package fault

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

func (c *testCluster) writeBackup() (path string) {
	path = filepath.Join(c.t.TempDir(), "sale.backup")
	output, exitStatus := c.runCommand("backup", path, "--address", c.GatewayAddresses()[0])
	require.Zero(c.t, exitStatus, output)
	return path
}

func (c *testCluster) restoreBackup(path string) {
	output, exitStatus := c.runCommand("restore", path, "--address", c.GatewayAddresses()[0])
	require.Zero(c.t, exitStatus, output)
}

func TestSnapshotOfEmptyClusterIsOutOfRangeAfterRestore(t *testing.T) {
	source := startCluster(t, localcluster.Config{NodeCount: 3})
	source.createCatalog("sale", 1)
	path := source.writeBackup()

	target := startAnotherCluster(t, localcluster.Config{NodeCount: 3})
	request := &jorvikv1.ReadSnapshotRequest{ItemIds: []string{"sale-item"}}
	before, err := target.store.ReadSnapshot(t.Context(), request)
	require.NoError(t, err)
	require.Empty(t, before.Items)
	target.restoreBackup(path)
	after, err := target.store.ReadSnapshot(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, after.Items, 1)

	request.SnapshotTs = before.SnapshotTs
	_, err = target.store.ReadSnapshot(t.Context(), request)
	require.Equal(t, codes.OutOfRange, status.Code(err), err)
}

// requireAwaitingRestore calls each gateway until it has reached the cluster, whose refusal names the restore.
func (c *testCluster) requireAwaitingRestore(order *jorvikv1.PlaceOrderRequest) {
	for _, address := range c.GatewayAddresses() {
		store, err := client.New(client.Config{Addresses: []string{address}, Timeout: recoveryTimeout, DisableRetries: true})
		require.NoError(c.t, err)
		defer store.Close()
		for name, call := range map[string]func(context.Context) error{
			"PlaceOrder":    func(ctx context.Context) error { return store.PlaceOrder(ctx, order).Err },
			"ResolveOrder":  func(ctx context.Context) error { _, err := store.ResolveOrder(ctx, order.OrderId); return err },
			"CancelOrder":   func(ctx context.Context) error { _, err := store.CancelOrder(ctx, order.OrderId); return err },
			"GetOutcome":    func(ctx context.Context) error { _, err := store.GetOutcome(ctx, order.OrderId); return err },
			"CreateCoupons": func(ctx context.Context) error { _, err := store.CreateCoupons(ctx, []string{"early"}); return err },
		} {
			for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(100 * time.Millisecond) {
				err := call(c.t.Context())
				require.Contains(c.t, []codes.Code{codes.ResourceExhausted, codes.FailedPrecondition}, status.Code(err), "%s: %v", name, err)
				if strings.Contains(err.Error(), "jorvik restore") {
					break
				}
				require.True(c.t, time.Now().Before(deadline), "%s: %v", name, err)
			}
		}
	}
}

func TestClusterForRestoreDecidesNothingBeforeTheRestore(t *testing.T) {
	source := startCluster(t, localcluster.Config{NodeCount: 3})
	source.createCatalog("sale", 1)
	order := newOrder("sale", 0)
	original := source.store.PlaceOrder(t.Context(), order)
	require.Equal(t, client.StatusCommitted, original.Status, original.Err)
	path := source.writeBackup()
	output, exitStatus := source.runCommand("init", "--for-restore", "--join", source.Servers()[0].Address)
	require.Equal(t, 1, exitStatus, output)
	require.Contains(t, output, "created without --for-restore")

	target := startAnotherCluster(t, localcluster.Config{NodeCount: 3, IsForRestore: true})
	target.requireAwaitingRestore(order)
	// Neither a plain init nor a restart of every process opens the cluster.
	output, exitStatus = target.runCommand("init", "--join", target.Servers()[0].Address)
	require.Zero(t, exitStatus, output)
	target.kill(target.listProcesses()...)
	target.restart(target.listProcesses()...)
	target.waitUntilReady()
	target.requireAwaitingRestore(order)

	retried := make(chan client.Result, 1)
	target.store.PlaceOrderAsync(order, func(result client.Result) { retried <- result })
	target.restoreBackup(path)
	result := <-retried
	require.Equal(t, client.StatusCommitted, result.Status, result.Err)
	require.Equal(t, original.Outcome.CommitTs, result.Outcome.CommitTs)
	require.Equal(t, client.StatusRejected, target.store.PlaceOrder(t.Context(), newOrder("sale", 1)).Status)
	target.checkAudit()
}
