package order

import (
	"bytes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// ledgerKeyCount is the number of keys of a ledger: counter, adjusted, initial.
const ledgerKeyCount = 3

// ledger is the form that items and accounts share: a counter that orders
// change, and a total that only creation and adjustments change.
type ledger struct {
	identifier     string
	counter, total int64
	gate           kv.Gate
}

// ledgerKind describes the table of items or of accounts.
type ledgerKind struct {
	table keyspace.Table
	// The names that error messages use.
	identifierField, counterField, totalField string
}

var (
	itemLedger    = ledgerKind{TableStock, "item_id", "stock", "total_supplied"}
	accountLedger = ledgerKind{TableShopper, "shopper_id", "balance", "total_funded"}
)

func (l ledger) buildItem() *jorvikv1.Item {
	return &jorvikv1.Item{ItemId: l.identifier, Stock: l.counter, TotalSupplied: l.total,
		OpensAt: formatTime(l.gate.OpensAt), ClosesAt: formatTime(l.gate.ClosesAt), Paused: l.gate.IsPaused}
}

func (l ledger) buildAccount() *jorvikv1.Account {
	return &jorvikv1.Account{ShopperId: l.identifier, Balance: l.counter, TotalFunded: l.total}
}

// appendLedgerKeys appends the keys of a ledger in key order.
func appendLedgerKeys(keys [][]byte, a *arena, table keyspace.Table, identifier string) [][]byte {
	return append(keys,
		a.buildKey(table, identifier),
		a.buildTaggedKey(table, identifier, tagAdjusted),
		a.buildTaggedKey(table, identifier, tagInitial))
}

// decodeLedger decodes a counter row, an optional adjusted row and an initial row.
func decodeLedger(rows []kv.Row) (ledger, error) {
	counter, initial := rows[0], rows[len(rows)-1]
	identifier, _, _ := splitKey(counter.Key)
	result := ledger{identifier: string(identifier), counter: counter.Counter}
	if owner, tag, _ := splitKey(initial.Key); tag != tagInitial || !bytes.Equal(owner, identifier) {
		return ledger{}, newCorruptionError("initial value of", result.identifier)
	}
	var err error
	if result.total, err = decodeInitial(result.identifier, initial.Value); err != nil {
		return ledger{}, err
	}
	if result.gate, err = decodeAvailability(result.identifier, counter.Value); err != nil {
		return ledger{}, err
	}
	if len(rows) == ledgerKeyCount {
		result.total += rows[1].Counter
	}
	return result, nil
}

func decodeInitial(identifier string, value []byte) (int64, error) {
	reader := wire.NewReader(value)
	initial := int64(reader.Uvarint())
	if reader.Err() != nil || initial < 0 {
		return 0, newCorruptionError("initial value of", identifier)
	}
	return initial, nil
}
