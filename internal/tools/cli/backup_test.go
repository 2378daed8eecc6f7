package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// startSale places orders continuously, returns once some have committed, and returns a function that
// ends the sale.
func startSale(s shell) (stop func()) {
	store, err := client.New(client.Config{Addresses: []string{s.address}})
	require.NoError(s.t, err)
	var orderCount atomic.Int64
	var isStopped atomic.Bool
	var shoppers sync.WaitGroup
	for range 32 {
		shoppers.Go(func() {
			for !isStopped.Load() {
				result := store.PlaceOrder(s.t.Context(), &jorvikv1.PlaceOrderRequest{
					OrderId: s.expand(fmt.Sprint("@sale-", orderCount.Add(1))), ShopperId: s.expand("@alice"), Amount: 1,
					Lines: []*jorvikv1.OrderLine{{ItemId: s.expand("@lamp"), Quantity: 1}},
				})
				if !assert.Equal(s.t, client.StatusCommitted, result.Status, result.Err) {
					return
				}
			}
		})
	}
	stop = func() {
		isStopped.Store(true)
		shoppers.Wait()
		store.Close()
	}
	s.t.Cleanup(stop)
	require.Eventually(s.t, func() bool { return orderCount.Load() > 500 }, time.Minute, time.Millisecond)
	return stop
}

func sortLines(text string) []string { return slices.Sorted(strings.Lines(text)) }

func TestBackupDuringSaleRestoresIntoLargerCluster(t *testing.T) {
	source := newShell(t)
	source.importCatalog()
	const placeRejected = "order place --order-id @rejected --shopper-id @alice --item @rug=2 --amount 1"
	const placeAborted = "order place --order-id @aborted --shopper-id @alice --item @lamp --amount 1"
	const placeCaptured = "order place --order-id @captured --shopper-id @bob --item @lamp --amount 1 --coupon-code @WELCOME"
	const restock = "item adjust --request-id @restock --item-id @rug --delta 5"
	source.run(1, "order resolve --order-id @aborted")
	source.run(0, placeCaptured)
	source.run(0, "order capture --order-id @captured")
	rejected, aborted, captured := source.run(1, placeRejected), source.run(1, placeAborted), source.run(0, placeCaptured)
	restocked := source.run(0, restock)

	path := filepath.Join(t.TempDir(), "sale.backup")
	stopSale := startSale(source)
	summary := decodeJSON[struct {
		SnapshotTS uint64 `json:"snapshot_ts,string"`
	}](t, source.run(0, "backup --json", path))
	stopSale()
	assert.Contains(t, source.run(1, "backup", path).stderr, "--overwrite")
	assert.Contains(t, source.run(1, "restore", path).stderr, "empty cluster")

	binary, err := buildBinary()
	require.NoError(t, err)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Directory: t.TempDir(), Binary: binary, GatewayFlags: []string{"--drain-delay=0"}, NodeCount: 4})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	target := source
	target.address = cluster.GatewayAddresses()[0]

	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents[len(contents)-1] ^= 1
	require.NoError(t, os.WriteFile(path+".damaged", contents, 0o600))
	assert.Contains(t, target.run(1, "restore", path+".damaged").stderr, "corrupt")
	assert.Empty(t, target.run(0, "export items --json").stdout)

	// An interrupted restore is evident, and can be resumed.
	store, err := client.New(client.Config{Addresses: []string{target.address}})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Restore(t.Context(), summary.SnapshotTS, nil))
	assert.Contains(t, target.run(1, "audit").stderr, "a restore is in progress")
	target.run(0, "restore", path)
	assert.Contains(t, target.run(1, "restore", path).stderr, "has finished")
	target.run(0, "audit")
	for _, table := range []string{"orders", "items", "accounts", "coupons"} {
		expected := source.run(0, fmt.Sprintf("export %s --concurrency 1 --snapshot-ts %d", table, summary.SnapshotTS)).stdout
		assert.Equal(t, sortLines(expected), sortLines(target.run(0, "export", table).stdout), table)
	}
	assert.Greater(t, strings.Count(target.run(0, "export orders").stdout, "\n"), 400)

	// Without its recorded outcome, each of these requests would now have an effect.
	assert.Equal(t, rejected, target.run(1, placeRejected))
	assert.Equal(t, aborted, target.run(1, placeAborted))
	assert.Equal(t, captured, target.run(0, placeCaptured))
	assert.Equal(t, restocked, target.run(0, restock))

	commitTS, err := strconv.ParseUint(target.getField("item adjust --request-id @new --item-id @rug --delta 1", "commit_ts"), 10, 64)
	require.NoError(t, err)
	assert.Greater(t, commitTS, summary.SnapshotTS)
	assert.Equal(t, "7", target.getField("item get --item-id @rug", "stock"))
	target.run(0, "order place --order-id @new --shopper-id @alice --item @rug --amount 1")
	target.run(0, "audit")
}
