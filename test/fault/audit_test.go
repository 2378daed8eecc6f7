package fault

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// omission selects the backup rows that contain every string in required and none in excluded.
type omission struct {
	prefix             string
	required, excluded []string
	violation          string
}

var omissions = []omission{
	{"a", []string{"a-order-0", "a-item"}, nil, `the hold of order "a-order-0" has no matching order`},
	{"b", []string{"b-order-0", "b-shopper-0"}, []string{"b-item"}, `order "b-order-0" has no matching hold`},
	{"c", []string{"c-coupon"}, []string{"c-item"}, `order "c-order-0" has coupon "c-coupon", which it did not redeem`},
	{"d", []string{"d-item"}, []string{"d-order"}, `item "d-item": total_supplied minus stock is 0, but uncancelled orders have 1 units`},
	{"e", []string{"e-shopper-0"}, []string{"e-order"}, `account "e-shopper-0": total_funded minus balance is 0, but its held and captured amounts are 10`},
}

func (o omission) matchesRow(row []byte) bool {
	isPresent := func(text string) bool { return bytes.Contains(row, []byte(text)) }
	isAbsent := func(text string) bool { return !isPresent(text) }
	return !slices.ContainsFunc(o.required, isAbsent) && !slices.ContainsFunc(o.excluded, isPresent)
}

// The test restores a backup without one row of each table, and then restores those one at a time.
// Backup rows are opaque, so it recognizes them by the identifiers that they contain.
func TestAuditFindsMissingRowOfEachTable(t *testing.T) {
	source := startCluster(t, localcluster.Config{NodeCount: 3})
	for _, omission := range omissions {
		source.createCatalog(omission.prefix, 5)
		order := newOrder(omission.prefix, 0)
		order.CouponCode = omission.prefix + "-coupon"
		require.Equal(t, client.StatusCommitted, source.store.PlaceOrder(t.Context(), order).Status)
	}
	snapshotTS, err := source.store.GetSnapshotTimestamp(t.Context())
	require.NoError(t, err)
	// groups[i] has the rows of omissions[i], and the last group has all other rows.
	groups := make([][][]byte, len(omissions)+1)
	for row, err := range source.store.Backup(t.Context(), snapshotTS) {
		require.NoError(t, err)
		row, _ = restore.RemoveRowNumber(keyspace.Timestamp(snapshotTS), row) // Restore would notice the omissions.
		index := slices.IndexFunc(omissions, func(o omission) bool { return o.matchesRow(row) })
		if index < 0 {
			index = len(omissions)
		}
		groups[index] = append(groups[index], row)
	}

	target := startAnotherCluster(t, localcluster.Config{NodeCount: 3})
	runAudit := func() (string, int) {
		return target.runCommand("audit", "--address", strings.Join(target.GatewayAddresses(), ","))
	}
	require.NoError(t, target.store.RestoreIndexedRows(t.Context(), snapshotTS, 0, groups[len(omissions)]))
	require.NoError(t, target.store.FinishIndexedRestore(t.Context(), snapshotTS, uint64(len(groups[len(omissions)]))))
	for index, omission := range omissions {
		output, status := runAudit()
		assert.Equal(t, 1, status)
		assert.Contains(t, output, omission.violation)
		require.NoError(t, target.store.RestoreIndexedRows(t.Context(), snapshotTS, 0, groups[index]))
	}
	output, status := runAudit()
	assert.Zero(t, status, output)
}
