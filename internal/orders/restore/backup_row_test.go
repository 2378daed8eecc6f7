package restore

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"pgregory.net/rapid"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/ordertest"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const backupTS = 9

var sampleRequest = &jorvikv1.PlaceOrderRequest{
	OrderId: "0b8f2f0e-8c1a-4c56-9d0e-000102030405", ShopperId: "s", CouponCode: "c", Amount: 3,
	Lines: []*jorvikv1.OrderLine{{ItemId: "i", Quantity: 1, PerShopperLimit: 2}},
}

// listStoredRows returns a row of each kind that a cluster stores, with the identifiers of request.
func listStoredRows(request *jorvikv1.PlaceOrderRequest) []kv.Row {
	var a schema.Arena
	orderKey, adjustmentKey := a.BuildKey(schema.TableOrder, request.OrderId), a.BuildKey(schema.TableAdjustment, request.OrderId)
	rows := []kv.Row{
		{Key: orderKey, Kind: kv.RowFence, Value: schema.AbortedFence},
		{Key: orderKey, Kind: kv.RowFence, Value: rules.BuildRejectionFence(request, 1, kv.StatusOutOfBounds)},
		{Key: adjustmentKey, Kind: kv.RowValue, CommitTS: 7, Value: schema.EncodeAdjustment(schema.AdjustmentApplied, schema.TableShopper, request.ShopperId, -1, false)},
		{Key: adjustmentKey, Kind: kv.RowFence, Value: schema.EncodeAdjustment(schema.AdjustmentNotFound, schema.TableShopper, request.ShopperId, -1, false)},
		{Key: a.BuildTaggedKey(schema.TableStock, request.Lines[0].ItemId, schema.TagAdjusted), Kind: kv.RowCounter, Counter: -math.MaxInt64},
		{Key: a.BuildTaggedKey(schema.TableShopper, request.ShopperId, schema.TagInitial), Kind: kv.RowValue, CommitTS: 1, Value: wire.AppendUvarint(nil, 300)},
	}
	for _, mutation := range rules.AppendPlacementMutations(nil, &a, request) {
		if mutation.Kind.IsCounter() {
			rows = append(rows, kv.Row{Key: mutation.Key, Kind: kv.RowCounter, Counter: request.Amount})
		} else {
			rows = append(rows, kv.Row{Key: mutation.Key, Kind: kv.RowValue, CommitTS: backupTS, Value: mutation.Value})
		}
	}
	return rows
}

func TestEveryStoredRowCanBeRestored(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, expected := range listStoredRows(ordertest.DrawRequest(t)) {
			actual, err := DecodeBackupRow(backupTS, AppendBackupRow(nil, backupTS, expected))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestBackupRowsDetectDamage(t *testing.T) {
	for _, row := range listStoredRows(sampleRequest) {
		encoded := AppendBackupRow(nil, backupTS, row)
		require.NoError(t, validateBackupRow(backupTS, encoded))
		require.ErrorContains(t, validateBackupRow(10, encoded), "not from the backup of snapshot_ts 10")
		for index := range encoded {
			flipped := slices.Clone(encoded)
			flipped[index] ^= 1
			for _, damaged := range [][]byte{flipped, encoded[:index]} {
				_, _, err := decodeBackupRows(&jorvikv1.RestoreRequest{SnapshotTs: backupTS, Rows: [][]byte{damaged}, FirstRowIndex: new(uint64(0))})
				require.Equal(t, codes.InvalidArgument, status.Code(err))
			}
		}
	}
}

func TestBackupRowsWithValidChecksumsAreValidated(t *testing.T) {
	var a schema.Arena
	couponKey, stockKey := a.BuildKey(schema.TableCoupon, "c"), a.BuildKey(schema.TableStock, "i")
	const notStored = "is not one that a cluster stores"
	for name, test := range map[string]struct {
		row      kv.Row
		expected string
	}{
		"oversized value":       {kv.Row{Key: couponKey, Kind: kv.RowValue, CommitTS: 1, Value: make([]byte, kv.MaxValueSize)}, "value has 65536 bytes"},
		"oversized key":         {kv.Row{Key: a.BuildPurchasedKey("s", "", strings.Repeat("i", kv.MaxKeySize)), Kind: kv.RowCounter}, "key has 1032 bytes"},
		"empty key":             {kv.Row{Kind: kv.RowFence}, "key has 0 bytes"},
		"absent row":            {kv.Row{Key: couponKey}, "malformed"},
		"no commit_ts":          {kv.Row{Key: couponKey, Kind: kv.RowValue}, "commit_ts is 0"},
		"after the snapshot":    {kv.Row{Key: couponKey, Kind: kv.RowValue, CommitTS: backupTS + 1}, "commit_ts is 10"},
		"unknown table":         {kv.Row{Key: a.BuildKey(schema.TableAdjustment+1, "x"), Kind: kv.RowValue, CommitTS: 1}, notStored},
		"wrong hash":            {kv.Row{Key: append(couponKey, 'x'), Kind: kv.RowValue, CommitTS: 1}, notStored},
		"open marker":           {kv.Row{Key: schema.OpenMarkerKeys[1], Kind: kv.RowFence}, notStored},
		"restore marker":        {kv.Row{Key: schema.RestoreMarkerKey, Kind: kv.RowFence}, notStored},
		"overflowing shortfall": {kv.Row{Key: stockKey, Kind: kv.RowCounter, Counter: math.MinInt64}, notStored},
		"negative balance":      {kv.Row{Key: schema.AppendKey(nil, schema.TableShopper, "alice"), Kind: kv.RowCounter, Counter: -1}, notStored},
		"value for a counter":   {kv.Row{Key: stockKey, Kind: kv.RowValue, CommitTS: 1}, notStored},
		"counter for a value":   {kv.Row{Key: couponKey, Kind: kv.RowCounter}, notStored},
		"malformed order":       {kv.Row{Key: a.BuildKey(schema.TableOrder, "o"), Kind: kv.RowValue, CommitTS: 1, Value: []byte("record")}, notStored},
		"malformed hold":        {kv.Row{Key: a.BuildHoldKey("s", "o"), Kind: kv.RowValue, CommitTS: 1}, notStored},
	} {
		require.ErrorContains(t, validateBackupRow(backupTS, AppendBackupRow(nil, backupTS, test.row)), test.expected, name)
	}
}

func TestBackupSnapshotIsAtMostAYearAhead(t *testing.T) {
	now := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	require.NoError(t, ValidateBackupSnapshot(keyspace.NewTimestamp(now.AddDate(0, 11, 0)), now))
	require.ErrorContains(t, ValidateBackupSnapshot(keyspace.NewTimestamp(now.AddDate(0, 13, 0)), now), "2031-02-01")
	require.Error(t, ValidateBackupSnapshot(math.MaxUint64, now))
	require.Error(t, ValidateBackupSnapshot(0, now))
}

// FuzzBackupRow checks that a shard accepts the command of every row that validation accepts. It
// adds the checksum, which mutation cannot find.
func FuzzBackupRow(f *testing.F) {
	largest := kv.Row{Key: schema.AppendKey(nil, schema.TableCoupon, "c"), Kind: kv.RowValue, CommitTS: backupTS, Value: make([]byte, kv.MaxRowValueSize)}
	for _, row := range append(listStoredRows(sampleRequest), largest) {
		encoded := AppendBackupRow(nil, backupTS, row)
		f.Add(encoded[:len(encoded)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		row, err := DecodeBackupRow(backupTS, binary.LittleEndian.AppendUint32(slices.Clip(data), computeRowChecksum(backupTS, data)))
		if err != nil {
			return
		}
		again, err := DecodeBackupRow(backupTS, AppendBackupRow(nil, backupTS, row))
		require.NoError(t, err)
		require.Equal(t, row, again)
		require.False(t, schema.IsMarkerKey(row.Key))

		command := kv.Command{Op: kv.OpRestore}
		command.Key, command.Value = row.Key, row.Append(nil)
		reader := wire.NewReader(command.Append(nil))
		require.NoError(t, command.Decode(&reader))
	})
}

func validateBackupRow(snapshotTS keyspace.Timestamp, encoded []byte) error {
	_, err := DecodeBackupRow(snapshotTS, encoded)
	return err
}
