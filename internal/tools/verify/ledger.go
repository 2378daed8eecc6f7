package verify

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// listFinalLedgerRequests covers the items and the accounts that have adjustments.
func (p *population) listFinalLedgerRequests() (requests []proto.Message) {
	for item := range scarceItemCount {
		requests = append(requests, &jorvikv1.ListLedgerEntriesRequest{ItemId: p.formatID("item", item), PageSize: keysPerRequest})
	}
	for shopper := range underfundedCount {
		requests = append(requests, &jorvikv1.ListLedgerEntriesRequest{ShopperId: p.formatID("shopper", shopper), PageSize: keysPerRequest})
	}
	return requests
}

// addEntry files entry under its shopper and its items, whose IDs a recording keeps apart.
func (r *replay) addEntry(commitTS uint64, kind jorvikv1.LedgerEntryKind, entry *jorvikv1.LedgerEntry) {
	entry.Kind, entry.CommitTs, entry.CommittedAt = kind, commitTS, timestamppb.New(keyspace.Timestamp(commitTS).Time())
	subjectIDs := appendDistinct(appendDistinct(nil, entry.ShopperId), entry.ItemId)
	for _, line := range entry.ReturnedLines {
		subjectIDs = append(subjectIDs, line.ItemId)
	}
	for _, subjectID := range subjectIDs {
		r.entries[subjectID] = append(r.entries[subjectID], entry)
	}
}

func (r *replay) addAdjustmentEntry(request adjustmentRequest, commitTS uint64) {
	entry := &jorvikv1.LedgerEntry{RequestId: request.GetRequestId(), Reason: request.GetReason()}
	switch request := request.(type) {
	case *jorvikv1.AdjustStockRequest:
		entry.ItemId, entry.Delta, entry.AllowShortfall = request.ItemId, request.Delta, request.AllowShortfall
		r.addEntry(commitTS, jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_STOCK_ADJUSTMENT, entry)
	case *jorvikv1.AdjustBalanceRequest:
		entry.ShopperId, entry.Delta = request.ShopperId, request.Delta
		r.addEntry(commitTS, jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_BALANCE_ADJUSTMENT, entry)
	case *jorvikv1.SetAccountsBlockedRequest: // A request of a recording has one shopper.
		entry.ShopperId, entry.Blocked = request.ShopperIds[0], request.Blocked
		r.addEntry(commitTS, jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_BLOCK, entry)
	}
}

func (r *replay) addReleaseEntry(record *jorvikv1.Order) {
	r.addEntry(record.ReleaseCommitTs, jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_RELEASE, &jorvikv1.LedgerEntry{
		RequestId: record.OrderId, OrderId: record.OrderId, ShopperId: record.ShopperId, SaleId: record.SaleId,
		Amount: record.ReleasedAmount, ReturnedLines: record.ReleasedLines,
	})
}

// compareEntries takes a listing with the filter shopper_id or item_id.
func (r *replay) compareEntries(differences *[]string, request *jorvikv1.ListLedgerEntriesRequest, response *jorvikv1.ListLedgerEntriesResponse) {
	getEntry := func(entry *jorvikv1.LedgerEntry, ts uint64) *jorvikv1.LedgerEntry {
		if entry.CommitTs > ts {
			return nil
		}
		return entry
	}
	compareRows(differences, response.Entries, r.entries[request.ShopperId+request.ItemId], response.SnapshotTs, getEntry, (*jorvikv1.LedgerEntry).GetRequestId)
}
