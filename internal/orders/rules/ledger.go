package rules

import (
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Attribution is who has made a request, and why. It is not part of the request's contents.
type Attribution struct{ TokenName, Reason string }

// appendEntries appends the rows of a request's ledger entries to its transaction. mutations[recordIndex] inserts the
// request's record, which gets their checksum. Compare a stored record only after schema.GetRequestResult.
func (a Attribution) appendEntries(
	mutations []kv.Mutation,
	recordIndex int,
	rank schema.EntryRank,
	entries ...*jorvikv1.LedgerEntry,
) []kv.Mutation {
	requestKey, checksum := mutations[recordIndex].Key, uint64(0)
	mutations = slices.Grow(mutations, len(entries))
	for _, entry := range entries {
		entry.TokenName, entry.Reason = a.TokenName, a.Reason
		value, _ := entry.MarshalVT() // Only a nested message of another package can fail, and the times are valid.
		for _, subject := range schema.ListSubjects(entry) {
			// Only one transaction can insert the record, so the rows need no condition of their own.
			key := subject.BuildEntryKey(rank, requestKey)
			mutations = append(mutations, kv.Mutation{Kind: kv.InsertDependent, Key: key, Value: value})
			checksum += schema.HashEntryRow(key, value)
		}
	}
	mutations[recordIndex].Value = schema.EncodeListedRecord(mutations[recordIndex].Value, checksum)
	return mutations
}

// AppendReturnEntry appends the ledger entry of a refund or a release of order to its transaction, in which
// mutations[recordIndex] inserts the request's record.
func (a Attribution) AppendReturnEntry(
	mutations []kv.Mutation,
	recordIndex int,
	kind jorvikv1.LedgerEntryKind,
	order *jorvikv1.Order,
	amount int64,
	lines []*jorvikv1.ReturnedLine,
) []kv.Mutation {
	return a.appendEntries(mutations, recordIndex, schema.RankLater, &jorvikv1.LedgerEntry{
		Kind: kind, OrderId: order.OrderId, ShopperId: order.ShopperId, SaleId: order.SaleId, Amount: amount, ReturnedLines: lines,
	})
}
