package query

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// ListLedgerEntries implements OrderService.ListLedgerEntries.
func (r *Reader) ListLedgerEntries(request *jorvikv1.ListLedgerEntriesRequest, done func(*jorvikv1.ListLedgerEntriesResponse, error)) {
	filters := schema.ListSubjects(&jorvikv1.LedgerEntry{OrderId: request.OrderId, ShopperId: request.ShopperId, ItemId: request.ItemId})
	err := cmp.Or(
		schema.ValidateOptionalIdentifier("shopper_id", request.ShopperId),
		schema.ValidateOptionalIdentifier("item_id", request.ItemId),
		schema.ValidateOptionalIdentifier("order_id", request.OrderId))
	if len(filters) > 0 && request.PartitionCount > 1 {
		err = apierror.NewInvalidError("partition_count cannot be combined with shopper_id, item_id or order_id")
	}
	if err != nil {
		done(nil, err)
		return
	}
	changedAfter := keyspace.Timestamp(request.ChangedAfterTs)
	done = refuseFutureCursor(changedAfter, done)
	r.checkEntriesAreIndexed(filters, func(isIndexed bool, err error) {
		if err != nil {
			done(nil, apierror.ConvertFreshReadError(err))
			return
		}
		respondWithPage(r, request, newEntryListing(filters, changedAfter, isIndexed), done,
			func(p page[*jorvikv1.LedgerEntry]) *jorvikv1.ListLedgerEntriesResponse {
				return &jorvikv1.ListLedgerEntriesResponse{SnapshotTs: p.snapshotTS, Entries: p.elements, NextPageToken: p.nextPageToken}
			})
	})
}

// checkEntriesAreIndexed reports whether every entry that matches filters has a row under the first of them. That is false
// for an item or an account with an adjustment from directory formats 1 to 3. The result never changes.
func (r *Reader) checkEntriesAreIndexed(filters []schema.Subject, done func(isIndexed bool, err error)) {
	if len(filters) != 1 || filters[0].Table == schema.TableOrder {
		done(len(filters) > 0, nil)
		return
	}
	subject := filters[0]
	adjustedKey := new(schema.Arena).BuildTaggedKey(subject.Table, subject.ID, schema.TagAdjusted)
	r.Coordinator.Read(0, [][]byte{adjustedKey}, func(adjusted txn.ReadResult) {
		if adjusted.Err != nil || adjusted.Rows[0].Kind == kv.RowAbsent {
			done(true, adjusted.Err)
			return
		}
		// A read also finds the counter if its first adjustment has committed above the snapshot, so the scan takes a new one.
		r.checkRangeHasRow(subject.BuildEntryPrefix(schema.RankFirst), subject.BuildEntryPrefix(schema.RankLater), done)
	})
}

func (r *Reader) checkRangeHasRow(start, end []byte, done func(hasRow bool, err error)) {
	r.Coordinator.Scan(txn.ScanRequest{Start: start, End: end, Limit: 1}, func(result txn.ReadResult) {
		if len(result.Rows) == 0 && result.Resume != nil && bytes.Compare(result.Resume, end) < 0 {
			r.checkRangeHasRow(result.Resume, end, done)
			return
		}
		done(len(result.Rows) > 0, result.Err)
	})
}

// newEntryListing lists the rows of the first filter if isIndexed is set, and otherwise the whole table without the copies.
func newEntryListing(filters []schema.Subject, changedAfter keyspace.Timestamp, isIndexed bool) listing[*jorvikv1.LedgerEntry] {
	keys := newTableRange(fmt.Sprintf("ledger %#v %d %t", filters, changedAfter, isIndexed), schema.TableAdjustment, schema.TableAdjustment)
	if isIndexed {
		keys.start, keys.end = filters[0].BuildEntryPrefix(schema.RankFirst), filters[0].BuildEntryPrefix(schema.RankLater+1)
	}
	return listing[*jorvikv1.LedgerEntry]{
		keyRange:     keys,
		changedAfter: changedAfter,
		decodeElement: func(_ keyspace.Timestamp, rows []kv.Row) (*jorvikv1.LedgerEntry, int, bool, error) {
			stored, err := schema.DecodeLedgerRow(rows[0])
			if stored.LedgerEntry == nil || stored.IsCopy && !isIndexed {
				return nil, 1, false, err
			}
			subjects := schema.ListSubjects(stored.LedgerEntry)
			isExcluded := slices.ContainsFunc(filters, func(filter schema.Subject) bool { return !slices.Contains(subjects, filter) })
			return stored.LedgerEntry, 1, !isExcluded, nil
		},
	}
}
