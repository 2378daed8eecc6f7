package schema

import (
	"math"
	"time"
	"unsafe"

	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
)

// Stored values. Strings have a length prefix and integers are varints.
//
//	order:   state and flags, [commit_ts of the placement, unless held],
//	         [hold timeout], [options], [refunds], [metadata], shopper ID,
//	         coupon code, sale ID, amount, (item ID, quantity, limit, [amount])...
//	metadata: length, (key, value)..., sorted by key
//	refunds: length, commit_ts of the capture, amount, the returned quantity of each line
//	coupon:  the ID of the order that redeemed it, without a prefix, or kv.ClosedValue, or nothing
//	initial: the starting stock or balance

// The states of an order and of its hold.
const (
	StateHeld      = jorvikv1.OrderState_ORDER_STATE_HELD
	StateCaptured  = jorvikv1.OrderState_ORDER_STATE_CAPTURED
	StateCancelled = jorvikv1.OrderState_ORDER_STATE_CANCELLED
	StateExpired   = jorvikv1.OrderState_ORDER_STATE_EXPIRED
)

const (
	// The first byte of an order record has its state, and flags.
	stateMask = 0x07
	// flagIsCopied marks a record of which the hold has a copy: every finished order's, from directory format 4 on.
	flagIsCopied   = 0x08
	flagHasTimeout = 0x10
	flagHasRefunds = 0x20
	// flagIsCapturedLate marks a restored hold that was captured after its expiry.
	flagIsCapturedLate = 0x40
	// flagHasOptions adds a byte with further flags, the options.
	flagHasOptions = 0x80

	optionHasLineAmounts = 0x01
	optionHasMetadata    = 0x02
	knownOptions         = optionHasLineAmounts | optionHasMetadata
)

// AppendFinalRecord appends the record that replaces held after a capture, a
// cancellation or an expiry.
func AppendFinalRecord(buffer []byte, held kv.Row, state jorvikv1.OrderState) []byte {
	buffer = wire.AppendUint64(append(buffer, byte(state)|flagIsCopied|held.Value[0]&^stateMask), held.CommitTS)
	return append(buffer, held.Value[1:]...)
}

// EncodeRefundedRecord returns the record that replaces captured, with the refunds of order.
func EncodeRefundedRecord(captured []byte, order *jorvikv1.Order) []byte {
	refunds := wire.AppendUvarint(wire.AppendUint64(nil, order.StateCommitTs), uint64(order.RefundedAmount))
	for _, line := range order.Lines {
		refunds = wire.AppendUvarint(refunds, uint64(jorvikv1.GetReturnedQuantity(order.ReturnedLines, line.ItemId)))
	}
	reader := wire.NewReader(captured)
	readRecordHead(&reader, 0)
	record := append([]byte{captured[0] | flagHasRefunds | flagIsCopied}, captured[1:len(captured)-reader.Len()]...)
	if captured[0]&flagHasRefunds != 0 {
		reader.Bytes()
	}
	return append(wire.AppendBytes(record, refunds), reader.Rest()...)
}

// decodeRefunds completes order, whose latest change is a refund, and reports whether refunds are well formed.
func decodeRefunds(order *jorvikv1.Order, refunds []byte) bool {
	reader := wire.NewReader(refunds)
	order.RefundCommitTs, order.StateCommitTs = order.StateCommitTs, reader.Uint64()
	order.RefundedAmount = int64(reader.Uvarint())
	for _, line := range order.Lines {
		if quantity := int64(reader.Uvarint()); quantity != 0 {
			order.ReturnedLines = append(order.ReturnedLines, &jorvikv1.ReturnedLine{ItemId: line.ItemId, Quantity: quantity})
		}
	}
	return reader.Err() == nil && reader.Len() == 0 && order.State == StateCaptured
}

// recordHead is what precedes the refunds in a record.
type recordHead struct {
	flags, options byte
	state          jorvikv1.OrderState
	// expiry is zero without a timeout.
	placementTS, expiry keyspace.Timestamp
}

// readRecordHead reads the version that committed at versionTS.
func readRecordHead(reader *wire.Reader, versionTS keyspace.Timestamp) (head recordHead) {
	head.flags, head.placementTS = reader.Byte(), versionTS
	if head.state = parseState(head.flags&stateMask, reader); head.state != StateHeld {
		head.placementTS = keyspace.Timestamp(reader.Uint64())
	}
	if head.flags&flagHasTimeout != 0 {
		timeoutMs := reader.Uvarint()
		if timeoutMs == 0 || timeoutMs > math.MaxUint32 {
			reader.Fail()
		}
		head.expiry = keyspace.NewTimestamp(head.placementTS.Time().Add(time.Duration(timeoutMs) * time.Millisecond))
	}
	if head.flags&flagHasOptions != 0 {
		if head.options = reader.Byte(); head.options&^knownOptions != 0 {
			reader.Fail()
		}
	}
	return head
}

// GetExpiry is the kv.ExpiryFunc of the cluster: an order falls due at the first timestamp of its
// expires_at. Stores record its results, so a later release must give the same for the same record.
func GetExpiry(key, value []byte, commitTS keyspace.Timestamp) (expiry keyspace.Timestamp, isHeld bool) {
	if keyspace.Table(key[0]) != TableOrder || len(value) == 0 || value[0]&flagHasTimeout == 0 {
		return 0, false
	}
	reader := wire.NewReader(value)
	head := readRecordHead(&reader, commitTS)
	return head.expiry, head.state == StateHeld
}

// GetCaptureDeadline returns the lowest commit_ts at which a capture may not write record, which is that of
// expires_at. It is zero if the hold has no timeout, or if no capture before expires_at writes such a record.
func GetCaptureDeadline(record []byte) keyspace.Timestamp {
	if len(record) == 0 || record[0]&^(flagHasOptions|flagIsCopied) != byte(StateCaptured)|flagHasTimeout {
		return 0
	}
	reader := wire.NewReader(record)
	return readRecordHead(&reader, 0).expiry
}

// DecodeOrder decodes the version of an order record that committed at versionTS.
func DecodeOrder(orderID string, record []byte, versionTS keyspace.Timestamp) (*jorvikv1.Order, error) {
	return new(OrderBuffer).Decode(orderID, record, versionTS)
}

// OrderBuffer is the memory of one decoded order at a time. An order with one line needs only its strings besides.
type OrderBuffer struct {
	// Record is a copy of the record, of which the strings of order are parts.
	Record              string
	order               jorvikv1.Order
	placedAt, expiresAt timestamppb.Timestamp
	firstLine           jorvikv1.OrderLine
	firstLinePointer    [1]*jorvikv1.OrderLine
}

func setTime(message *timestamppb.Timestamp, timestamp keyspace.Timestamp) *timestamppb.Timestamp {
	moment := timestamp.Time()
	message.Seconds, message.Nanos = moment.Unix(), int32(moment.Nanosecond())
	return message
}

// Decode is DecodeOrder with a result that is valid until the next call. Its strings stay valid.
func (b *OrderBuffer) Decode(orderID string, record []byte, versionTS keyspace.Timestamp) (*jorvikv1.Order, error) {
	return b.DecodeText(orderID, string(record), versionTS)
}

// DecodeText is Decode for a record that has been copied already.
func (b *OrderBuffer) DecodeText(orderID, text string, versionTS keyspace.Timestamp) (*jorvikv1.Order, error) {
	record := unsafe.Slice(unsafe.StringData(text), len(text)) // A wire.Reader does not write.
	reader, order := wire.NewReader(record), &b.order
	b.Record = text
	readString := func() string {
		size := len(reader.Bytes())
		end := len(record) - reader.Len()
		return text[end-size : end]
	}
	head := readRecordHead(&reader, versionTS)
	state, commitTS, expiry := head.state, head.placementTS, head.expiry
	*order = jorvikv1.Order{OrderId: orderID, State: state, CommitTs: uint64(commitTS), PlacedAt: setTime(&b.placedAt, commitTS)}
	if state != StateHeld {
		order.StateCommitTs = uint64(versionTS)
	}
	if expiry != 0 {
		order.ExpiresAt = setTime(&b.expiresAt, expiry)
	}
	var refunds []byte
	order.IsCapturedLate = len(record) > 0 && record[0]&flagIsCapturedLate != 0
	hasRefunds := len(record) > 0 && record[0]&flagHasRefunds != 0
	if hasRefunds {
		refunds = reader.Bytes()
	}
	if head.options&optionHasMetadata != 0 {
		order.Metadata = map[string]string{}
		for size := reader.Uvarint(); size > 0 && reader.Err() == nil; {
			unreadSize, key := reader.Len(), readString()
			order.Metadata[key] = readString()
			size -= uint64(unreadSize - reader.Len())
		}
	}
	order.ShopperId, order.CouponCode, order.SaleId = readString(), readString(), readString()
	order.Amount, order.Lines = int64(reader.Uvarint()), b.firstLinePointer[:0]
	for reader.Len() > 0 {
		line := &b.firstLine
		if len(order.Lines) > 0 {
			line = new(jorvikv1.OrderLine)
		}
		line.ItemId, line.Quantity, line.PerShopperLimit = readString(), int64(reader.Uvarint()), int64(reader.Uvarint())
		if line.Amount = nil; head.options&optionHasLineAmounts != 0 {
			line.Amount = new(int64(reader.Uvarint()))
		}
		order.Lines = append(order.Lines, line)
	}
	if reader.Err() != nil || len(order.Lines) == 0 || hasRefunds && !decodeRefunds(order, refunds) {
		return nil, apierror.NewCorruptionError("order record", orderID)
	}
	return order, nil
}

// DecodeOrderRow is DecodeOrder for a row of TableOrder.
func DecodeOrderRow(row kv.Row) (*jorvikv1.Order, error) { return new(OrderBuffer).DecodeRow(row) }

// DecodeRow is Decode for a row of TableOrder.
func (b *OrderBuffer) DecodeRow(row kv.Row) (*jorvikv1.Order, error) {
	orderID, _, _ := SplitKey(row.Key)
	return b.Decode(decodeOrderID(orderID), row.Value, row.CommitTS)
}

// IsRevoked reports whether value is that of a revoked coupon.
func IsRevoked(value []byte) bool { return string(value) == kv.ClosedValue }

// DecodeCouponRow decodes a row of TableCoupon.
func DecodeCouponRow(row kv.Row) (*jorvikv1.Coupon, error) {
	code, _, _ := SplitKey(row.Key)
	if IsRevoked(row.Value) {
		return &jorvikv1.Coupon{CouponCode: string(code), Revoked: true}, nil
	}
	return &jorvikv1.Coupon{CouponCode: string(code), RedeemedByOrderId: decodeOrderID(row.Value)}, nil
}

// parseState fails reader unless stored is a state.
func parseState(stored byte, reader *wire.Reader) jorvikv1.OrderState {
	state := jorvikv1.OrderState(stored)
	if state < StateHeld || state > StateExpired {
		reader.Fail()
	}
	return state
}

// IsTimedHold reports whether row is a held order with a timeout.
func IsTimedHold(row kv.Row) bool {
	if row.Kind != kv.RowValue {
		return false
	}
	_, isHeld := GetExpiry(row.Key, row.Value, row.CommitTS)
	return isHeld
}

// AppendLateCaptureRecord is AppendFinalRecord for the capture of a restored hold after its expiry.
func AppendLateCaptureRecord(buffer []byte, held kv.Row) []byte {
	record := AppendFinalRecord(buffer, held, StateCaptured)
	record[len(buffer)] |= flagIsCapturedLate
	return record
}

// DecodeValues decodes the rows that exist.
func DecodeValues[T any](rows []kv.Row, decodeRow func(kv.Row) (T, error)) ([]T, error) {
	var elements []T
	for _, row := range rows {
		if row.Kind != kv.RowValue {
			continue
		}
		element, err := decodeRow(row)
		if err != nil {
			return nil, err
		}
		elements = append(elements, element)
	}
	return elements, nil
}
