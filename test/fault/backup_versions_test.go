package fault

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// storeEveryRowKind stores each kind of row that version has.
func (c *testCluster) storeEveryRowKind(version uint32) {
	ctx := c.t.Context()
	placeOrder := func(request *jorvikv1.PlaceOrderRequest, expected client.Status) {
		result := c.store.PlaceOrder(ctx, request)
		require.Equal(c.t, expected, result.Status, result.Err)
	}
	c.createCatalog("sale", 10)
	captured := newOrder("sale", 0)
	captured.CouponCode, captured.Lines[0].PerShopperLimit = "sale-coupon", 1
	placeOrder(captured, client.StatusCommitted)
	_, err := c.store.CaptureOrder(ctx, captured.OrderId)
	require.NoError(c.t, err)
	_, err = c.store.ResolveOrder(ctx, "aborted")
	require.NoError(c.t, err)
	c.requireExitStatus(0, *binaryPath, "item", "adjust", "--request-id=restock", "--item-id=sale-item", "--delta=1")
	if version < 2 {
		return
	}
	timed := newOrder("sale", 1)
	timed.HoldTimeoutMs = 3_600_000
	placeOrder(timed, client.StatusCommitted)
	_, err = c.store.RefundOrder(ctx, &jorvikv1.RefundOrderRequest{RequestId: "refund", OrderId: captured.OrderId, Amount: 4})
	require.NoError(c.t, err)
	_, err = c.store.SetAvailability(ctx, &jorvikv1.SetAvailabilityRequest{RequestId: "pause", ItemIds: []string{"sale-item"}, Paused: new(true)})
	require.NoError(c.t, err)
	placeOrder(newOrder("sale", 2), client.StatusRejected)
}

func (c *testCluster) requireExitStatus(expected int, binary string, args ...string) (output string) {
	output, exitStatus := c.runBinary(binary, append(args, "--address", c.GatewayAddresses()[0])...)
	require.Equal(c.t, expected, exitStatus, output)
	return output
}

// describeContents returns the exported rows, and the number of rows in a backup.
func (c *testCluster) describeContents() []string {
	rowCount, _, _ := strings.Cut(c.requireExitStatus(0, *binaryPath, "backup", filepath.Join(c.t.TempDir(), "count.backup")), " of snapshot")
	lines := []string{rowCount}
	for _, table := range []string{"orders", "items", "accounts", "coupons"} {
		for line := range strings.Lines(c.requireExitStatus(0, *binaryPath, "export", table, "--json")) {
			if strings.HasPrefix(line, "{") {
				lines = append(lines, placedAtPattern.ReplaceAllString(line, ""))
			}
		}
	}
	require.Greater(c.t, len(lines), shopperCount)
	slices.Sort(lines)
	return lines
}

// placedAtPattern matches the field that release 71cff9e omits. It follows from commit_ts.
var placedAtPattern = regexp.MustCompile(`"placed_at": ?("[^"]*"|null), ?`)

func TestBackupOfEachReleaseRestoresWhole(t *testing.T) {
	forEachRelease(t, func(t *testing.T, from release, released string) {
		source := startCluster(t, localcluster.Config{NodeCount: 1, Binary: released})
		source.storeEveryRowKind(from.version)
		expected, path := source.describeContents(), filepath.Join(t.TempDir(), "released.backup")
		source.requireExitStatus(0, released, "backup", path)

		current := startAnotherCluster(t, localcluster.Config{NodeCount: 1, IsForRestore: true})
		current.restoreBackup(path)
		require.Equal(t, expected, current.describeContents())
	})
}
