package format

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/freeport"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

const (
	// fixtureLockPort precedes the ports of a fixture's processes. A data directory is bound to its address, so
	// the tests of a machine take turns: each listens on this port while it uses the others.
	fixtureLockPort = 10500
	callsFile       = "calls.json"
	concurrency     = 32
)

// Commit 09c3f79 wrote the archive.
func TestVersion3KilledCluster(t *testing.T) {
	checkKilledCluster(t, "testdata/version3-cluster.tar.zst")
}

// Commit c7968569 wrote the archive.
func TestVersion4KilledCluster(t *testing.T) {
	checkKilledCluster(t, "testdata/version4-cluster.tar.zst")
}

func lockFixturePorts(t *testing.T) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		listener, err := net.Listen("tcp", freeport.GetAddress(fixtureLockPort).String())
		require.NoError(collect, err)
		t.Cleanup(func() { assert.NoError(t, listener.Close()) })
	}, 10*waitTimeout, pollInterval)
}

func extractArchive(t *testing.T, path, directory string) {
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	decompressor, err := zstd.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	defer decompressor.Close()
	archive := tar.NewReader(decompressor)
	for header, err := archive.Next(); !errors.Is(err, io.EOF); header, err = archive.Next() {
		require.NoError(t, err)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, os.Mkdir(filepath.Join(directory, header.Name), 0o700))
			continue
		}
		content, err := io.ReadAll(archive)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, header.Name), content, 0o600))
	}
}

// checkKilledCluster opens an archive of writeKilledCluster, and compares the cluster with its recorded calls.
func checkKilledCluster(t *testing.T, path string) {
	config := localcluster.Config{Directory: t.TempDir(), Binary: buildBinary(t)}
	extractArchive(t, path, config.Directory)
	encoded, err := os.ReadFile(filepath.Join(config.Directory, callsFile))
	require.NoError(t, err)
	var calls []*recordedCall
	require.NoError(t, json.Unmarshal(encoded, &calls))
	lockFixturePorts(t)
	c := startProcessCluster(t, config)

	// Reads come first, because a repeated call could create again what the directory has lost.
	c.checkAudit()
	c.checkOutcomes(calls)
	c.checkAnsweredOrders(calls)

	calls = c.repeatCalls(calls)
	c.waitUntilOverdueHoldsExpire()
	c.checkTables(computeTables(calls))

	// What this build has written from the old files must be complete as well.
	for _, server := range c.Servers() {
		require.NoError(t, c.Kill(server.Name))
	}
	c.Stop()
	c = startProcessCluster(t, config)
	c.checkOutcomes(calls)
	expected := computeTables(calls)
	c.checkTables(expected)
	c.checkLedgerReasons(calls)
	c.checkPurchaseCounters(expected)
	c.checkAudit()
}

// checkOutcomes looks up each recorded outcome.
func (c *processCluster) checkOutcomes(calls []*recordedCall) {
	snapshotTS := c.getSnapshotTimestamp()
	for _, call := range calls {
		require.Greater(c.t, snapshotTS, max(call.getCommitTS(), call.getOutcome().GetCommitTs()), "the oracle went back")
		if expected := call.getOutcome(); expected != nil {
			actual, err := c.store.GetOutcome(c.t.Context(), call.getOrderID())
			require.NoError(c.t, err, "{%v} was answered with {%v}", call.request, expected)
			requireEqualMessages(c.t, expected, actual)
		}
	}
}

// checkAnsweredOrders compares each order whose calls were all answered.
func (c *processCluster) checkAnsweredOrders(calls []*recordedCall) {
	expected, actual := computeTables(calls), c.readTables()
	expected.applyExpiries(c.t, actual)
	for _, call := range calls {
		if !call.isAnswered() {
			delete(expected.orders, call.getOrderID())
			delete(actual.orders, call.getOrderID())
		}
	}
	requireSameRows(c.t, expected.orders, actual.orders)
}

// repeatCalls requires the recorded result of each answered call. It returns calls, with an answer for each.
func (c *processCluster) repeatCalls(calls []*recordedCall) []*recordedCall {
	answeredCalls := make([]*recordedCall, len(calls))
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index, call := range calls {
		// An extension has no request ID, so the result of its repeat depends on the date.
		if _, isExtension := call.request.(*jorvikv1.ExtendHoldRequest); isExtension {
			answeredCalls[index] = call
			continue
		}
		group.Go(func() error {
			repeated := c.repeatCall(call)
			if !call.isAnswered() {
				answeredCalls[index] = repeated
				return nil
			}
			answeredCalls[index] = call
			return compareResults(call, repeated)
		})
	}
	require.NoError(c.t, group.Wait())
	return answeredCalls
}

// waitUntilOverdueHoldsExpire waits for the holds whose deadline has passed on both this machine's and the
// cluster's clock. Those differ if the machine's date is before the fixture's.
func (c *processCluster) waitUntilOverdueHoldsExpire() {
	now, clusterNow := time.Now(), getTime(c.getSnapshotTimestamp())
	require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
		filter := client.OrderFilter{State: jorvikv1.OrderState_ORDER_STATE_HELD}
		for order, err := range c.store.ListOrders(c.t.Context(), 0, filter) {
			require.NoError(collect, err)
			deadline := order.ExpiresAt.AsTime()
			isOverdue := order.ExpiresAt != nil && deadline.Before(now) && deadline.Before(clusterNow)
			require.False(collect, isOverdue, "order %s has not expired", order.OrderId)
		}
	}, waitTimeout, pollInterval)
}

// checkLedgerReasons requires that exactly the successful calls with a reason have an entry with that reason.
func (c *processCluster) checkLedgerReasons(calls []*recordedCall) {
	expected, actual := map[string]uint64{}, map[string]uint64{}
	for _, call := range calls {
		if request, ok := call.request.(interface{ GetReason() string }); ok && request.GetReason() != "" && call.getCommitTS() != 0 {
			expected[request.GetReason()] = call.getCommitTS()
		}
	}
	for _, entry := range c.readLedger() {
		if entry.Reason != "" {
			actual[entry.Reason] = entry.CommitTs
		}
	}
	require.Equal(c.t, expected, actual)
}

// checkPurchaseCounters checks each shopper's units of limitedItemID. No order of that item has a hold timeout.
func (c *processCluster) checkPurchaseCounters(expected *tables) {
	unitCounts := map[string]int64{}
	for _, order := range expected.orders {
		if order.Lines[0].ItemId == limitedItemID {
			unitCounts[order.ShopperId] += countKeptUnits(order, order.Lines[0])
		}
	}
	require.NotEmpty(c.t, unitCounts)
	for shopperID, unitCount := range unitCounts {
		c.checkPurchaseCounter(shopperID, limitedSaleID, limitedItemID, unitCount)
	}
}
