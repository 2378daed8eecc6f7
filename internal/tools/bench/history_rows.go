package bench

import (
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// The earlier orders are evenly spaced over historyDuration. The times are constants, because all workers must agree.
var (
	historyStartTS    = keyspace.NewTimestamp(time.Date(2024, time.January, 1, 0, 0, 0, 0, time.UTC))
	historySnapshotTS = addDuration(historyStartTS, historyDuration+time.Hour)
)

const (
	historyDuration    = 365 * 24 * time.Hour
	historyHoldTimeout = time.Minute
	// typicalBackupRowSize is a little above the mean size of a generated row.
	typicalBackupRowSize = 90
)

func addDuration(timestamp keyspace.Timestamp, duration time.Duration) keyspace.Timestamp {
	return timestamp + keyspace.Timestamp(duration.Milliseconds())<<keyspace.LogicalBits
}

// pickHistoryState returns the state of an earlier order, and the time from its placement to that state.
func pickHistoryState(source *random) (state jorvikv1.OrderState, delay time.Duration) {
	delay = time.Millisecond + time.Duration(source.nextBelow(int64(historyHoldTimeout-time.Second)))
	switch percentile := source.nextBelow(100); {
	case percentile < 79:
		return schema.StateCaptured, delay
	case percentile < 84:
		return schema.StateCancelled, delay
	case percentile < 99:
		return schema.StateExpired, historyHoldTimeout + delay/100
	default:
		return schema.StateHeld, 0
	}
}

// historyBatch builds the rows of one call of Restore.
type historyBatch struct {
	rows    [][]byte
	encoded schema.Arena
	// The other fields are scratch space for one element.
	fields  schema.Arena
	order   order
	request jorvikv1.PlaceOrderRequest
}

func newHistoryBatch() *historyBatch {
	buffer := make([]byte, 0, maxRowsPerCall*typicalBackupRowSize)
	return &historyBatch{rows: make([][]byte, 0, maxRowsPerCall), encoded: schema.Arena{Buffer: buffer}}
}

// resetFields invalidates the keys and values of the previous element.
func (b *historyBatch) resetFields() *schema.Arena {
	b.fields.Buffer = b.fields.Buffer[:0]
	return &b.fields
}

func (b *historyBatch) addRow(row kv.Row) {
	b.rows = append(b.rows, b.encoded.Commit(restore.AppendBackupRow(b.encoded.Buffer, historySnapshotTS, row)))
}

func (b *historyBatch) addValue(key []byte, commitTS keyspace.Timestamp, value []byte) {
	b.addRow(kv.Row{Kind: kv.RowValue, Key: key, CommitTS: commitTS, Value: value})
}

// addLedger adds an item or an account that has remaining left, after orders have taken used.
func (b *historyBatch) addLedger(table keyspace.Table, identifier string, remaining, used int64) {
	a := b.resetFields()
	b.addRow(kv.Row{Kind: kv.RowCounter, Key: a.BuildKey(table, identifier), Counter: remaining})
	key := a.BuildTaggedKey(table, identifier, schema.TagInitial)
	b.addValue(key, historyStartTS, a.Commit(schema.AppendInitial(a.Buffer, remaining+used)))
}

// addOrder adds an earlier order, its hold and its redeemed coupon.
func (h *historyLoader) addOrder(b *historyBatch, index int64) {
	number, o, request := h.toGlobal(index), &b.order, &b.request
	source := random(mixBits(h.key) ^ mixBits(uint64(number)))
	h.earlier.generate(index, o)
	state, delay := pickHistoryState(&source)
	// A restore suspends the expiry of held orders, so those get no timeout.
	if o.holdTimeoutMs = 0; state != schema.StateHeld {
		o.holdTimeoutMs = uint32(historyHoldTimeout.Milliseconds())
	}
	h.earlier.fillRequest(o, request)
	if !state.IsReleased() {
		h.spentAmounts[o.shopper].Add(o.amount)
		for _, line := range o.lines {
			h.soldUnits[line.item].Add(line.quantity)
		}
	}

	const logicalCount = 1 << 12
	elapsed := time.Duration(float64(historyDuration) * float64(number) / float64(h.HistoryOrderCount))
	placedTS := addDuration(historyStartTS, elapsed) + keyspace.Timestamp(1+source.nextBelow(logicalCount))
	stateTS, a := addDuration(placedTS, delay), b.resetFields()
	record := a.Commit(schema.AppendHeldRecord(a.Buffer, request))
	if state != schema.StateHeld {
		record = a.Commit(schema.AppendFinalRecord(a.Buffer, kv.Row{CommitTS: placedTS, Value: record}, state))
	}
	orderKey := a.BuildKey(schema.TableOrder, request.OrderId)
	storedOrderID, _, _ := schema.SplitKey(orderKey)
	b.addValue(orderKey, stateTS, record)
	hold := a.Commit(schema.AppendHold(a.Buffer, request.ShopperId, o.amount, record))
	b.addValue(a.BuildHoldKey(request.ShopperId, request.OrderId), stateTS, hold)
	b.addValue(a.BuildKey(schema.TableCoupon, request.CouponCode), placedTS, storedOrderID)
}

func (h *historyLoader) addItem(b *historyBatch, item int64) {
	b.addLedger(schema.TableStock, h.earlier.itemIDs[item], 0, h.soldUnits[item].Load())
}

// addAccount adds an account whose earlier orders have left it the workload's balance.
func (h *historyLoader) addAccount(b *historyBatch, shopper int64) {
	b.addLedger(schema.TableShopper, h.getShopperID(shopper), h.getInitialBalance(shopper), h.spentAmounts[shopper].Load())
}

func (h *historyLoader) addCoupon(b *historyBatch, coupon int64) {
	b.addValue(b.resetFields().BuildKey(schema.TableCoupon, h.getCouponCode(coupon)), historyStartTS, nil)
}
