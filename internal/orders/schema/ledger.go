package schema

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
)

// LedgerKeyCount is the number of keys of a ledger: counter, adjusted, initial.
const LedgerKeyCount = 3

// Ledger is the form that items and accounts share: a counter that orders
// change, and a total that only creation and adjustments change.
type Ledger struct {
	identifier     string
	counter, total int64
	gate           kv.Gate
}

// LedgerKind describes the table of items or of accounts.
type LedgerKind struct {
	Table keyspace.Table
	// The names that error messages use.
	IdentifierField, CounterField, TotalField string
}

// The two kinds of ledgers.
var (
	ItemLedger    = LedgerKind{TableStock, "item_id", "stock", "total_supplied"}
	AccountLedger = LedgerKind{TableShopper, "shopper_id", "balance", "total_funded"}
)

// BuildItem returns a ledger of TableStock as its message.
func (l Ledger) BuildItem() *jorvikv1.Item {
	item := new(jorvikv1.Item)
	l.fillItem(item)
	return item
}

func (l Ledger) fillItem(item *jorvikv1.Item) {
	item.ItemId, item.Stock, item.Shortfall, item.TotalSupplied = l.identifier, max(l.counter, 0), max(-l.counter, 0), l.total
	item.OpensAt, item.ClosesAt, item.Paused = FormatTime(l.gate.OpensAt), FormatTime(l.gate.ClosesAt), l.gate.IsPaused
}

// BuildAccount returns a ledger of TableShopper as its message.
func (l Ledger) BuildAccount() *jorvikv1.Account {
	return &jorvikv1.Account{ShopperId: l.identifier, Balance: l.counter, TotalFunded: l.total, Blocked: l.gate.IsPaused}
}

// AppendLedgerKeys appends the keys of a ledger in key order.
func AppendLedgerKeys(keys [][]byte, a *Arena, table keyspace.Table, identifier string) [][]byte {
	return append(keys,
		a.BuildKey(table, identifier),
		a.BuildTaggedKey(table, identifier, TagAdjusted),
		a.BuildTaggedKey(table, identifier, TagInitial))
}

// DecodeLedger decodes a counter row, an optional adjusted row and an initial row.
func DecodeLedger(rows []kv.Row) (Ledger, error) {
	counter, initial := rows[0], rows[len(rows)-1]
	identifier, _, _ := SplitKey(counter.Key)
	result := Ledger{identifier: string(identifier), counter: counter.Counter}
	if owner, tag, _ := SplitKey(initial.Key); tag != TagInitial || !bytes.Equal(owner, identifier) {
		return Ledger{}, apierror.NewCorruptionError("initial value of", result.identifier)
	}
	var err error
	if result.total, err = DecodeInitial(result.identifier, initial.Value); err != nil {
		return Ledger{}, err
	}
	if result.gate, err = DecodeAvailability(result.identifier, counter.Value); err != nil {
		return Ledger{}, err
	}
	if len(rows) == LedgerKeyCount {
		result.total += rows[1].Counter
	}
	return result, nil
}

// DecodeInitial reverses AppendInitial.
func DecodeInitial(identifier string, value []byte) (int64, error) {
	reader := wire.NewReader(value)
	initial := int64(reader.Uvarint())
	if reader.Err() != nil || initial < 0 {
		return 0, apierror.NewCorruptionError("initial value of", identifier)
	}
	return initial, nil
}

// DecodeAvailability decodes the value of a stock counter's row.
func DecodeAvailability(itemID string, value []byte) (kv.Gate, error) {
	if len(value) == 0 {
		return kv.Gate{}, nil
	}
	gate, err := kv.DecodeGate(value)
	if err != nil {
		return kv.Gate{}, apierror.NewCorruptionError("availability of", itemID)
	}
	return gate, nil
}

// FormatTime returns nil for the zero time.
func FormatTime(limit time.Time) *timestamppb.Timestamp {
	if limit.IsZero() {
		return nil
	}
	return timestamppb.New(limit)
}

// AppendInitial appends the starting stock or balance.
func AppendInitial(buffer []byte, initial int64) []byte {
	return wire.AppendUvarint(buffer, uint64(initial))
}
