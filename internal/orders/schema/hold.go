package schema

import (
	"bytes"
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
)

// A hold has a copy of its order's record if and only if the record has flagIsCopied, so a shopper's
// finished orders are adjacent on disk. One transaction writes both, which gives them one commit_ts.
//
//	hold: state, amount, [offset of the shopper ID in the record, the record without it]

// AppendHold appends the hold of the order of shopperID that has record.
func AppendHold(buffer []byte, shopperID string, amount int64, record []byte) []byte {
	buffer = wire.AppendUvarint(append(buffer, record[0]&stateMask), uint64(amount))
	if !isCopied(record) {
		return buffer
	}
	offset := 1 + bytes.Index(record[1:], []byte(shopperID)) // Any occurrence gives the same record back.
	buffer = append(wire.AppendUvarint(buffer, offset), record[:offset]...)
	return append(buffer, record[offset+len(shopperID):]...)
}

func isCopied(record []byte) bool { return len(record) > 0 && record[0]&flagIsCopied != 0 }

// storedHold is a row with TagHold, as parts of its key and value.
type storedHold struct {
	shopperID, orderID []byte
	state              jorvikv1.OrderState
	amount             int64
	// The record is recordStart, shopperID and recordEnd. recordStart is empty if there is no copy.
	recordStart, recordEnd []byte
}

func parseHoldRow(row kv.Row) (hold storedHold, err error) {
	hold.shopperID, _, hold.orderID = SplitKey(row.Key)
	reader := wire.NewReader(row.Value)
	hold.state, hold.amount = parseState(reader.Byte(), &reader), int64(reader.Uvarint())
	if reader.Len() > 0 {
		if hold.recordStart, hold.recordEnd = reader.Bytes(), reader.Rest(); !isCopied(hold.recordStart) {
			reader.Fail()
		}
	}
	if reader.Err() != nil {
		return hold, apierror.NewCorruptionError("hold of order", decodeOrderID(hold.orderID))
	}
	return hold, nil
}

// appendRecord appends nothing if the hold has no copy.
func (h *storedHold) appendRecord(buffer []byte) []byte {
	if len(h.recordStart) == 0 {
		return buffer
	}
	buffer = slices.Grow(buffer, len(h.recordStart)+len(h.shopperID)+len(h.recordEnd))
	return append(append(append(buffer, h.recordStart...), h.shopperID...), h.recordEnd...)
}

// DecodeHoldRow decodes a row with TagHold.
func DecodeHoldRow(row kv.Row) (*jorvikv1.Hold, error) {
	hold, err := parseHoldRow(row)
	if err != nil {
		return nil, err
	}
	return &jorvikv1.Hold{
		ShopperId: string(hold.shopperID), OrderId: decodeOrderID(hold.orderID), State: hold.state, Amount: hold.amount,
	}, nil
}

// DecodeOrderOfHold decodes the copy in a row with TagHold. If there is none, the order has only OrderId and State.
func DecodeOrderOfHold(row kv.Row) (order *jorvikv1.Order, hasCopy bool, err error) {
	hold, err := parseHoldRow(row)
	if err != nil {
		return nil, false, err
	}
	if len(hold.recordStart) == 0 {
		return &jorvikv1.Order{OrderId: decodeOrderID(hold.orderID), State: hold.state}, false, nil
	}
	record := string(hold.recordStart) + string(hold.shopperID) + string(hold.recordEnd)
	order, err = new(OrderBuffer).DecodeText(decodeOrderID(hold.orderID), record, row.CommitTS)
	return order, true, err
}
