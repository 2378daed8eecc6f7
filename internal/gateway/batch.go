package gateway

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/order"
)

// orderBatch is a decoded PlaceOrdersRequest, and the handler of its orders.
type orderBatch struct {
	// orders is empty if orderCount exceeds jorvikv1.MaxBatchSize.
	orders     []*jorvikv1.PlaceOrderRequest
	orderCount int
	// resultCost estimates the memory that one unsent result keeps alive.
	resultCost int

	stream        *orderStream
	firstSequence uint64
	receivedAt    time.Time
}

// FinishPlacement implements order.PlacementHandler.
func (b *orderBatch) FinishPlacement(index int, outcome order.Outcome, err error) {
	b.stream.queueResult(placementResult{batch: b, index: index, outcome: outcome, err: err})
}

// UnmarshalVT decodes a PlaceOrdersRequest for jorvikv1.Codec, with five
// allocations where the generated decoder makes seven per order. Of an order
// with too many lines it keeps one line more than validation accepts.
func (b *orderBatch) UnmarshalVT(data []byte) error {
	fields := fieldReader{data: data, end: len(data)}
	for fields.next() {
		if fields.tag == tagBatchOrder {
			b.orderCount++
		}
	}
	if fields.err != nil || b.orderCount == 0 || b.orderCount > jorvikv1.MaxBatchSize {
		return fields.err
	}
	const decodedOrderSize = 512
	b.resultCost = decodedOrderSize + len(data)/b.orderCount
	b.orders = make([]*jorvikv1.PlaceOrderRequest, 0, b.orderCount)
	orders := make([]jorvikv1.PlaceOrderRequest, b.orderCount)
	decoder := orderDecoder{text: string(data), slabSize: b.orderCount, linePointers: make([]*jorvikv1.OrderLine, 0, b.orderCount)}
	for fields.offset = 0; fields.next(); {
		if fields.tag != tagBatchOrder {
			continue
		}
		request := &orders[len(b.orders)]
		if err := decoder.decodeOrder(fields.enterMessage(), request); err != nil {
			return err
		}
		b.orders = append(b.orders, request)
	}
	return nil
}

// The protobuf tags of PlaceOrdersRequest, PlaceOrderRequest and OrderLine.
const (
	varintType = uint64(protowire.VarintType)
	bytesType  = uint64(protowire.BytesType)

	tagBatchOrder = 1<<3 | bytesType

	tagOrderID    = 1<<3 | bytesType
	tagShopperID  = 2<<3 | bytesType
	tagLine       = 3<<3 | bytesType
	tagCouponCode = 4<<3 | bytesType
	tagAmount     = 5<<3 | varintType
	tagSaleID     = 6<<3 | bytesType

	tagItemID          = 1<<3 | bytesType
	tagQuantity        = 2<<3 | varintType
	tagPerShopperLimit = 3<<3 | varintType
)

type orderDecoder struct {
	// text is a copy of the message, of which every decoded string is a substring.
	text         string
	slabSize     int
	unusedLines  []jorvikv1.OrderLine
	linePointers []*jorvikv1.OrderLine
}

func (d *orderDecoder) decodeOrder(fields fieldReader, request *jorvikv1.PlaceOrderRequest) error {
	firstLine := len(d.linePointers)
	for fields.next() {
		switch fields.tag {
		case tagOrderID:
			request.OrderId = fields.getString(d.text)
		case tagShopperID:
			request.ShopperId = fields.getString(d.text)
		case tagCouponCode:
			request.CouponCode = fields.getString(d.text)
		case tagSaleID:
			request.SaleId = fields.getString(d.text)
		case tagAmount:
			request.Amount = int64(fields.varint)
		case tagLine:
			if len(d.linePointers)-firstLine > jorvikv1.MaxLineCount {
				continue
			}
			if err := d.decodeLine(fields.enterMessage()); err != nil {
				return err
			}
		}
	}
	request.Lines = slices.Clip(d.linePointers[firstLine:])
	return fields.err
}

func (d *orderDecoder) decodeLine(fields fieldReader) error {
	if len(d.unusedLines) == 0 {
		d.unusedLines = make([]jorvikv1.OrderLine, d.slabSize)
	}
	line := &d.unusedLines[0]
	d.unusedLines, d.linePointers = d.unusedLines[1:], append(d.linePointers, line)
	for fields.next() {
		switch fields.tag {
		case tagItemID:
			line.ItemId = fields.getString(d.text)
		case tagQuantity:
			line.Quantity = int64(fields.varint)
		case tagPerShopperLimit:
			line.PerShopperLimit = int64(fields.varint)
		}
	}
	return fields.err
}
