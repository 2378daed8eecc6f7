package restore

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// This file has the steps with which the servers restore a continuous backup, one range of keys at a time.

var (
	// The key of a RangeReceipt is rangeKeyStart and its range.
	rangeKeyStart = slices.Concat(schema.RestoreMarkerKey, []byte{3})
	rangeKeyEnd   = slices.Concat(schema.RestoreMarkerKey, []byte{4})
)

// RangeReceipt records that every row of Keys has been written.
type RangeReceipt struct {
	Keys                         keyspace.Range
	RowCount, SuspendedHoldCount int64
}

// PrepareRows returns what to write for some rows of the snapshot at snapshotTS, whose slice it
// reuses, and counts them. Its error is the reason for which Restore would refuse a row.
func (r *RangeReceipt) PrepareRows(snapshotTS keyspace.Timestamp, rows []kv.Row) ([]kv.Row, error) {
	rows = slices.DeleteFunc(rows, func(row kv.Row) bool {
		return len(row.Key) > keyspace.PrefixSize && schema.IsMarkerKey(row.Key)
	})
	for _, row := range rows {
		if err := validateRow(snapshotTS, row); err != nil {
			return nil, err
		}
		if r.RowCount++; schema.IsTimedHold(row) {
			r.SuspendedHoldCount++
		}
	}
	return appendSuspension(rows), nil
}

// WriteRangeReceipt must follow the range's rows.
func (r *Restorer) WriteRangeReceipt(receipt RangeReceipt, done func(error)) {
	value := wire.AppendUvarint(wire.AppendUvarint(nil, receipt.Keys.Start), receipt.Keys.End)
	key := slices.Concat(rangeKeyStart, value)
	value = wire.AppendVarint(wire.AppendVarint(value, receipt.RowCount), receipt.SuspendedHoldCount)
	r.Coordinator.Fence(key, value, func(result txn.Result) {
		if result.Status != kv.StatusFenced {
			done(apierror.ConvertFailure(result))
			return
		}
		done(nil)
	})
}

// ReadRangeReceipts returns the receipts in no order.
func (r *Restorer) ReadRangeReceipts(done func([]RangeReceipt, error)) {
	var receipts []RangeReceipt
	r.scanReceipts(rangeKeyStart, rangeKeyEnd, func(reader *wire.Reader) {
		keys := keyspace.Range{Start: keyspace.Position(reader.Uvarint()), End: keyspace.Position(reader.Uvarint())}
		receipts = append(receipts, RangeReceipt{Keys: keys, RowCount: reader.Varint(), SuspendedHoldCount: reader.Varint()})
	}, func(err error) { done(receipts, err) })
}

// ListMissingRanges returns the parts of keys that none of receipts covers.
func ListMissingRanges(keys keyspace.Range, receipts []RangeReceipt) []keyspace.Range {
	var restored []keyspace.Range
	for _, receipt := range receipts {
		if receipt.Keys.Overlaps(keys) {
			restored = append(restored, receipt.Keys)
		}
	}
	slices.SortFunc(restored, func(a, b keyspace.Range) int { return cmp.Compare(a.Start, b.Start) })
	return keys.ListGaps(restored)
}

// FinishRanges opens the cluster if its receipts cover every table.
func (r *Restorer) FinishRanges(snapshotTS keyspace.Timestamp, done func(error)) {
	r.ReadRangeReceipts(func(receipts []RangeReceipt, err error) {
		for _, table := range schema.Tables {
			if missing := ListMissingRanges(table.ID.Range(), receipts); err == nil && len(missing) > 0 {
				err = status.Errorf(codes.FailedPrecondition, "the cluster stays closed, because it lacks the range %v; repeat the restore", missing[0])
			}
		}
		if err != nil {
			done(err)
			return
		}
		r.finishRestore(snapshotTS, done)
	})
}
