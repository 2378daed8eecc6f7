package history

import (
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// checkLedger compares a listing with the entries of the requests that have committed.
func (c *checker) checkLedger(call *Call, request *jorvikv1.ListLedgerEntriesRequest, response *jorvikv1.ListLedgerEntriesResponse) {
	var expected []*jorvikv1.LedgerEntry
	for _, each := range getSortedValues(c.adjustments) {
		if commitTS := getAdjustmentCommitTS(each.result); request.ChangedAfterTs < commitTS && commitTS <= response.SnapshotTs {
			expected = append(expected, c.listEntries(each, commitTS)...)
		}
	}
	expected = slices.DeleteFunc(expected, func(entry *jorvikv1.LedgerEntry) bool {
		hasItem := entry.ItemId == request.ItemId || jorvikv1.GetReturnedQuantity(entry.ReturnedLines, request.ItemId) > 0
		return request.ItemId != "" && !hasItem || request.ShopperId != "" && request.ShopperId != entry.ShopperId ||
			request.OrderId != "" && request.OrderId != entry.OrderId
	})
	if missing, unexpected := compareMessages(toMessages(expected), toMessages(response.Entries)); len(missing)+len(unexpected) > 0 {
		c.report(ConsistentSnapshot, "at snapshot %d, expected the entries %v instead of %v in [%s] {%v}",
			response.SnapshotTs, missing, unexpected, call.Label, request)
	}
}

func (c *checker) listEntries(a *adjustment, commitTS uint64) (entries []*jorvikv1.LedgerEntry) {
	addEntry := func(kind jorvikv1.LedgerEntryKind, entry *jorvikv1.LedgerEntry) {
		request := a.result.Request.(interface {
			GetRequestId() string
			GetReason() string
		})
		entry.Kind, entry.RequestId, entry.Reason = kind, request.GetRequestId(), request.GetReason()
		entry.CommitTs, entry.CommittedAt = commitTS, timestamppb.New(keyspace.Timestamp(commitTS).Time())
		entries = append(entries, entry)
	}
	switch request := a.result.Request.(type) {
	case *jorvikv1.AdjustStockRequest:
		addEntry(jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_STOCK_ADJUSTMENT,
			&jorvikv1.LedgerEntry{ItemId: request.ItemId, Delta: request.Delta, AllowShortfall: request.AllowShortfall})
	case *jorvikv1.AdjustBalanceRequest:
		addEntry(jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_BALANCE_ADJUSTMENT, &jorvikv1.LedgerEntry{ShopperId: request.ShopperId, Delta: request.Delta})
	case *jorvikv1.SetAccountsBlockedRequest:
		for _, shopperID := range request.ShopperIds {
			addEntry(jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_BLOCK, &jorvikv1.LedgerEntry{ShopperId: shopperID, Blocked: request.Blocked})
		}
	case *jorvikv1.SetAvailabilityRequest:
		for _, itemID := range request.ItemIds {
			state := c.getEntity(entityKey{kindItem, itemID}).getAvailability(commitTS)
			addEntry(jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_AVAILABILITY,
				&jorvikv1.LedgerEntry{ItemId: itemID, OpensAt: state.GetOpensAt(), ClosesAt: state.GetClosesAt(), Paused: state.GetPaused()})
		}
	case *jorvikv1.RefundOrderRequest:
		addEntry(jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_REFUND, c.buildReturnEntry(request.OrderId, request.Amount, request.ReturnedLines))
	case *jorvikv1.ReleaseOrderRequest:
		addEntry(jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_RELEASE, c.buildReturnEntry(request.OrderId, request.Amount, request.ReturnedLines))
	}
	return entries
}

func (c *checker) buildReturnEntry(orderID string, amount int64, lines []*jorvikv1.ReturnedLine) *jorvikv1.LedgerEntry {
	record := c.getOrder(orderID).record
	return &jorvikv1.LedgerEntry{OrderId: orderID, ShopperId: record.ShopperId, SaleId: record.SaleId, Amount: amount, ReturnedLines: lines}
}
