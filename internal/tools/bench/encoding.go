package bench

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// encodedMessage is a message in wire format. Its methods make jorvikv1.Codec copy it.
type encodedMessage []byte

func (m encodedMessage) SizeVT() int { return len(m) }
func (m encodedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, m), nil
}

// beginField appends the tag of a length-delimited field whose number is below 16, and a byte for its length.
func beginField(buffer []byte, number protowire.Number) (extended []byte, start int) {
	return append(buffer, byte(protowire.EncodeTag(number, protowire.BytesType)), 0), len(buffer) + 2
}

// endField sets the length of the field whose contents begin at start.
func endField(buffer []byte, start int) []byte {
	size := len(buffer) - start
	if size < 0x80 {
		buffer[start-1] = byte(size)
		return buffer
	}
	extraSize := protowire.SizeVarint(uint64(size)) - 1
	buffer = append(buffer, make([]byte, extraSize)...)
	copy(buffer[start+extraSize:], buffer[start:start+size])
	binary.PutUvarint(buffer[start-1:], uint64(size))
	return buffer
}

func appendTextField(buffer []byte, number protowire.Number, text string) []byte {
	buffer, start := beginField(buffer, number)
	return endField(append(buffer, text...), start)
}

func appendIntegerField(buffer []byte, number protowire.Number, value int64) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, byte(protowire.EncodeTag(number, protowire.VarintType))), uint64(value))
}

// appendRequest appends the request of fillRequest in wire format, without building it.
func (g *generator) appendRequest(buffer []byte, o *order) []byte {
	const orderID, shopperID, lines, couponCode, amount, saleID, holdTimeoutMs = 1, 2, 3, 4, 5, 6, 7
	const itemID, quantity, perShopperLimit = 1, 2, 3
	buffer, start := beginField(buffer, orderID)
	buffer, start = beginField(endField(g.appendOrderID(buffer, o.index), start), shopperID)
	buffer = endField(g.appendShopperID(buffer, o.shopper), start)
	for _, line := range o.lines {
		buffer, start = beginField(buffer, lines)
		buffer = appendIntegerField(appendTextField(buffer, itemID, g.itemIDs[line.item]), quantity, line.quantity)
		buffer = endField(appendIntegerField(buffer, perShopperLimit, g.Spec.PerShopperLimit), start)
	}
	buffer, start = beginField(buffer, couponCode)
	buffer = appendIntegerField(endField(g.appendCouponCode(buffer, o.coupon), start), amount, o.amount)
	if g.Spec.PerShopperLimit > 0 {
		buffer = appendTextField(buffer, saleID, g.saleID)
	}
	return appendIntegerField(buffer, holdTimeoutMs, int64(o.holdTimeoutMs))
}

// appendStreamedRequest appends o to a PlaceOrdersRequest.
func (g *generator) appendStreamedRequest(buffer []byte, o *order) []byte {
	const orders = 1
	buffer, start := beginField(buffer, orders)
	return endField(g.appendRequest(buffer, o), start)
}
