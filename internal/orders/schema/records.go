package schema

import (
	"cmp"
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
//	order:   state and flags, [commit_ts of the last held version, unless held], [hold timeout], [options],
//	         [commit_ts of the placement], [extension], [releases], [refunds], [metadata],
//	         shopper ID, coupon code, sale ID, amount, (item ID, quantity, limit, [amount])...
//	extension: commit_ts of the latest, nanoseconds in all
//	releases: length, commit_ts of the latest, amount, the returned quantity of each line
//	refunds: length, commit_ts of the capture, amount, the returned quantity of each line
//	metadata: length, (key, value)..., sorted by key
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
	optionIsExtended     = 0x04
	optionHasReleases    = 0x08
	// With heldChangeOptions the last held version is not the placement's.
	heldChangeOptions = optionIsExtended | optionHasReleases
	knownOptions      = optionHasLineAmounts | optionHasMetadata | heldChangeOptions
)

// AppendFinalRecord appends the record that replaces held after a capture, a
// cancellation or an expiry.
func AppendFinalRecord(buffer []byte, held kv.Row, state jorvikv1.OrderState) []byte {
	buffer = wire.AppendUint64(append(buffer, byte(state)|flagIsCopied|held.Value[0]&^stateMask), held.CommitTS)
	return append(buffer, held.Value[1:]...)
}

// recordHead is what precedes the metadata in a record: everything that can change.
type recordHead struct {
	flags, options byte
	state          jorvikv1.OrderState
	// heldTS is the commit_ts of the last version that was held.
	placementTS, heldTS, extensionTS keyspace.Timestamp
	timeout, extension               time.Duration
	releases, refunds                []byte
}

// read takes the version that committed at versionTS.
func (h *recordHead) read(reader *wire.Reader, versionTS keyspace.Timestamp) {
	h.flags, h.heldTS = reader.Byte(), versionTS
	if h.state = parseState(h.flags&stateMask, reader); h.state != StateHeld {
		h.heldTS = keyspace.Timestamp(reader.Uint64())
	}
	if h.placementTS = h.heldTS; h.flags&flagHasTimeout != 0 {
		timeoutMs := reader.Uvarint()
		if h.timeout = time.Duration(timeoutMs) * time.Millisecond; timeoutMs == 0 || timeoutMs > math.MaxUint32 {
			reader.Fail()
		}
	}
	if h.flags&flagHasOptions != 0 {
		h.readOptions(reader)
	}
	if h.flags&flagHasRefunds != 0 {
		h.refunds = reader.Bytes()
	}
}

func (h *recordHead) readOptions(reader *wire.Reader) {
	if h.options = reader.Byte(); h.options&^knownOptions != 0 {
		reader.Fail()
	}
	if h.options&heldChangeOptions != 0 {
		h.placementTS = keyspace.Timestamp(reader.Uint64())
	}
	if h.options&optionIsExtended != 0 {
		h.extensionTS, h.extension = cmp.Or(keyspace.Timestamp(reader.Uint64()), h.heldTS), time.Duration(reader.Uvarint())
		if h.timeout == 0 || h.extension <= 0 || h.extension > MaxHoldDuration {
			reader.Fail()
		}
	}
	if h.options&optionHasReleases != 0 {
		h.releases = reader.Bytes()
	}
}

// getExpiry returns the first timestamp that is not before expires_at, or zero without a timeout.
func (h *recordHead) getExpiry() keyspace.Timestamp {
	if h.timeout == 0 {
		return 0
	}
	return keyspace.NewTimestamp(h.placementTS.Time().Add(h.timeout + h.extension + time.Millisecond - 1))
}

// GetPlacementTS returns the commit_ts with which the order in row was placed.
func GetPlacementTS(row kv.Row) keyspace.Timestamp {
	var head recordHead
	reader := wire.NewReader(row.Value)
	head.read(&reader, row.CommitTS)
	return head.placementTS
}

// GetSaleID returns the sale ID of an order as a part of its record, and nothing for another key.
func GetSaleID(key, record []byte) []byte {
	if keyspace.Table(key[0]) != TableOrder {
		return nil
	}
	var head recordHead
	reader := wire.NewReader(record)
	if head.read(&reader, 0); head.options&optionHasMetadata != 0 {
		reader.Bytes()
	}
	reader.Bytes() // The shopper ID.
	reader.Bytes() // The coupon code.
	return reader.Bytes()
}

// GetExpiry is the kv.ExpiryFunc of the cluster: an order falls due at the first timestamp of its
// expires_at. Stores record its results, so a later release must give the same for the same record.
func GetExpiry(key, value []byte, commitTS keyspace.Timestamp) (expiry keyspace.Timestamp, isHeld bool) {
	if keyspace.Table(key[0]) != TableOrder || len(value) == 0 || value[0]&flagHasTimeout == 0 {
		return 0, false
	}
	var head recordHead
	reader := wire.NewReader(value)
	head.read(&reader, commitTS)
	return head.getExpiry(), head.state == StateHeld
}

// GetCaptureDeadline returns the lowest commit_ts at which a capture may not write record, which is that of
// expires_at. It is zero if the hold has no timeout, or if no capture before expires_at writes such a record.
func GetCaptureDeadline(record []byte) keyspace.Timestamp {
	if len(record) == 0 || record[0]&^(flagHasOptions|flagIsCopied) != byte(StateCaptured)|flagHasTimeout {
		return 0
	}
	var head recordHead
	reader := wire.NewReader(record)
	head.read(&reader, 0)
	return head.getExpiry()
}

// DecodeOrder decodes the version of an order record that committed at versionTS.
func DecodeOrder(orderID string, record []byte, versionTS keyspace.Timestamp) (*jorvikv1.Order, error) {
	return new(OrderBuffer).Decode(orderID, record, versionTS)
}

// OrderBuffer is the memory of one decoded order at a time. An order with one line needs only its strings besides.
type OrderBuffer struct {
	// Record is a copy of the record, of which the strings of order are parts.
	Record string
	// OmitsMetadata leaves the order's Metadata nil.
	OmitsMetadata       bool
	order               jorvikv1.Order
	placedAt, expiresAt timestamppb.Timestamp
	firstLine           jorvikv1.OrderLine
	firstLinePointer    [1]*jorvikv1.OrderLine
}

func setTime(message *timestamppb.Timestamp, moment time.Time) *timestamppb.Timestamp {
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
	var head recordHead
	head.read(&reader, versionTS)
	placedAt := head.placementTS.Time()
	*order = jorvikv1.Order{
		OrderId: orderID, State: head.state, CommitTs: uint64(head.placementTS), PlacedAt: setTime(&b.placedAt, placedAt),
		IsCapturedLate: head.flags&flagIsCapturedLate != 0,
	}
	if head.state != StateHeld {
		order.StateCommitTs = uint64(versionTS)
	}
	if head.timeout != 0 {
		order.ExpiresAt = setTime(&b.expiresAt, placedAt.Add(head.timeout+head.extension))
	}
	if head.extension != 0 {
		order.ExtensionCommitTs, order.OriginalExpiresAt = uint64(head.extensionTS), timestamppb.New(placedAt.Add(head.timeout))
	}
	if hasMetadata := head.options&optionHasMetadata != 0; hasMetadata && b.OmitsMetadata {
		reader.Bytes()
	} else if hasMetadata {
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
	if reader.Err() != nil || len(order.Lines) == 0 || !head.decodeReturns(order) {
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
