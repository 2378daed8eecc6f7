package grpcapi

import (
	"time"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// orderBatch is a part of a PlaceOrdersRequest, and the order.PlacementBatch of its orders. They stay
// encoded, and are decoded whenever they are needed. Their memory is released with the last result.
type orderBatch struct {
	// text is the encoding, of which every decoded string is a substring.
	text   string
	spans  []orderSpan
	memory budget.Reservation
	// resultCost is one order's share of memory.
	resultCost int
	// sentCount belongs to the stream's sender.
	sentCount int

	stream        *orderStream
	firstSequence uint64
	receivedAt    time.Time
}

// orderSpan has the offsets of an order's fields, and of its ID, in the text of its batch.
type orderSpan struct{ start, end, idStart, idEnd int32 }

// GetOrderCount implements order.PlacementBatch.
func (b *orderBatch) GetOrderCount() int { return len(b.spans) }

// GetOrderID implements order.PlacementBatch.
func (b *orderBatch) GetOrderID(index int) string {
	return b.text[b.spans[index].idStart:b.spans[index].idEnd]
}

// FinishPlacement implements order.PlacementBatch.
func (b *orderBatch) FinishPlacement(index int, orderID string, outcome order.Outcome, err error) {
	b.stream.queueResult(b, index, orderID, &outcome, err)
}

// countOrders counts the orders of a PlaceOrdersRequest, up to one more than the limit.
func countOrders(message []byte) (orderCount int, err error) {
	fields := fieldReader{data: message, end: len(message)}
	for orderCount <= jorvikv1.MaxBatchSize && fields.next() {
		if fields.tag == tagBatchOrder {
			orderCount++
		}
	}
	return orderCount, fields.err
}

// batchExtent describes a prefix of an encoded PlaceOrdersRequest.
type batchExtent struct {
	size, orderCount int
	cost             int64
}

// measureBatch returns the longest prefix of message that costs at most maxCost, and has at least one order if there is
// any. It checks the encoding of those orders, and fills their spans. countOrders has found len(spans) orders in message.
func measureBatch(message []byte, maxCost int64, spans []orderSpan) (extent batchExtent, err error) {
	var fields, order, line fieldReader
	for fields.open(message, 0, len(message)); fields.next(); {
		if fields.tag != tagBatchOrder {
			continue
		}
		span, lineCount := orderSpan{start: int32(fields.valueStart), end: int32(fields.offset)}, 0
		for order.openField(&fields); order.next(); {
			switch {
			case order.tag == tagOrderID:
				span.idStart, span.idEnd = int32(order.valueStart), int32(order.offset)
			case order.tag == tagLine && lineCount <= jorvikv1.MaxLineCount:
				lineCount++
				line.openField(&order)
				if err := line.skipFields(); err != nil {
					return extent, err
				}
			}
		}
		if order.err != nil {
			return extent, order.err
		}
		cost := extent.cost + int64(budget.OrderCost+budget.LineCost*lineCount+budget.RequestByteCost*(fields.offset-extent.size))
		if cost > maxCost && extent.orderCount > 0 {
			break
		}
		spans[extent.orderCount] = span
		extent = batchExtent{size: fields.offset, orderCount: extent.orderCount + 1, cost: cost}
	}
	return extent, nil
}

// The protobuf tags of PlaceOrdersRequest, PlaceOrderRequest and OrderLine.
const (
	varintType = uint64(protowire.VarintType)
	bytesType  = uint64(protowire.BytesType)

	tagBatchOrder = 1<<3 | bytesType

	tagOrderID     = 1<<3 | bytesType
	tagShopperID   = 2<<3 | bytesType
	tagLine        = 3<<3 | bytesType
	tagCouponCode  = 4<<3 | bytesType
	tagAmount      = 5<<3 | varintType
	tagSaleID      = 6<<3 | bytesType
	tagHoldTimeout = 7<<3 | varintType
	tagIsFree      = 8<<3 | varintType

	tagItemID          = 1<<3 | bytesType
	tagQuantity        = 2<<3 | varintType
	tagPerShopperLimit = 3<<3 | varintType
)

// GetRequest implements order.PlacementBatch without an allocation, where the generated decoder makes seven.
// Of an order with too many lines it keeps one line more than validation accepts.
func (b *orderBatch) GetRequest(index int, buffer *order.RequestBuffer) *jorvikv1.PlaceOrderRequest {
	request, lineCount := &buffer.Request, 0
	request.OrderId, request.ShopperId, request.CouponCode, request.SaleId = "", "", "", ""
	request.Amount, request.HoldTimeoutMs, request.IsFree = 0, 0, false
	data := unsafe.Slice(unsafe.StringData(b.text), len(b.text)) // A fieldReader does not write.
	var fields fieldReader
	for fields.open(data, int(b.spans[index].start), int(b.spans[index].end)); fields.next(); {
		switch fields.tag {
		case tagOrderID:
			request.OrderId = fields.getString(b.text)
		case tagShopperID:
			request.ShopperId = fields.getString(b.text)
		case tagCouponCode:
			request.CouponCode = fields.getString(b.text)
		case tagSaleID:
			request.SaleId = fields.getString(b.text)
		case tagAmount:
			request.Amount = int64(fields.varint)
		case tagHoldTimeout:
			request.HoldTimeoutMs = uint32(fields.varint)
		case tagIsFree:
			request.IsFree = fields.varint != 0
		case tagLine:
			if lineCount > jorvikv1.MaxLineCount {
				continue
			}
			if lineCount == len(buffer.Lines) {
				buffer.Lines = append(buffer.Lines, new(jorvikv1.OrderLine))
			}
			b.decodeLine(&fields, buffer.Lines[lineCount])
			lineCount++
		}
	}
	request.Lines = buffer.Lines[:lineCount]
	return request
}

// decodeLine decodes the current field of order.
func (b *orderBatch) decodeLine(order *fieldReader, line *jorvikv1.OrderLine) {
	line.ItemId, line.Quantity, line.PerShopperLimit = "", 0, 0
	var fields fieldReader
	for fields.openField(order); fields.next(); {
		switch fields.tag {
		case tagItemID:
			line.ItemId = fields.getString(b.text)
		case tagQuantity:
			line.Quantity = int64(fields.varint)
		case tagPerShopperLimit:
			line.PerShopperLimit = int64(fields.varint)
		}
	}
}
