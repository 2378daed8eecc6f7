package grpcapi

import (
	"time"
	"unsafe"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/apicodec"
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
	// isRefused is set if the batch has waited too long for the memory to be read.
	isRefused bool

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
	return apicodec.CountFields(message, apicodec.TagElement, jorvikv1.MaxBatchSize)
}

// batchExtent describes a prefix of an encoded PlaceOrdersRequest.
type batchExtent struct {
	size, orderCount int
	cost             int64
}

// measureBatch returns the longest prefix of message that costs at most maxCost, and has at least one order if there is
// any. It checks the encoding of those orders, and fills their spans. countOrders has found len(spans) orders in message.
func measureBatch(message []byte, maxCost int64, spans []orderSpan) (extent batchExtent, err error) {
	var fields, order, line apicodec.FieldReader
	for fields.Open(message, 0, len(message)); fields.Next(); {
		if fields.Tag != apicodec.TagElement {
			continue
		}
		span, lineCount := orderSpan{start: int32(fields.ValueStart), end: int32(fields.Offset)}, 0
		for order.OpenField(&fields); order.Next(); {
			switch {
			case order.Tag == apicodec.TagOrderID:
				span.idStart, span.idEnd = int32(order.ValueStart), int32(order.Offset)
			case order.Tag == apicodec.TagLine && lineCount <= jorvikv1.MaxLineCount:
				lineCount++
				line.OpenField(&order)
				if err := line.SkipFields(); err != nil {
					return extent, err
				}
			case order.Tag == apicodec.TagMetadata:
				line.OpenField(&order)
				if err := line.SkipFields(); err != nil {
					return extent, err
				}
			}
		}
		if order.Err != nil {
			return extent, order.Err
		}
		cost := extent.cost + int64(budget.OrderCost+budget.LineCost*lineCount+budget.RequestByteCost*(fields.Offset-extent.size))
		if cost > maxCost && extent.orderCount > 0 {
			break
		}
		spans[extent.orderCount] = span
		extent = batchExtent{size: fields.Offset, orderCount: extent.orderCount + 1, cost: cost}
	}
	return extent, nil
}

// GetRequest implements order.PlacementBatch without an allocation for a plain order, where the generated decoder makes seven.
// Of an order with too many lines it keeps one line more than validation accepts, and likewise of its metadata.
func (b *orderBatch) GetRequest(index int, buffer *order.RequestBuffer) *jorvikv1.PlaceOrderRequest {
	request, lineCount, metadataSize := &buffer.Request, 0, 0
	request.OrderId, request.ShopperId, request.CouponCode, request.SaleId = "", "", "", ""
	request.Amount, request.HoldTimeoutMs, request.IsFree, request.Metadata = 0, 0, false, nil
	data := unsafe.Slice(unsafe.StringData(b.text), len(b.text)) // An apicodec.FieldReader does not write.
	var fields apicodec.FieldReader
	for fields.Open(data, int(b.spans[index].start), int(b.spans[index].end)); fields.Next(); {
		switch fields.Tag {
		case apicodec.TagOrderID:
			request.OrderId = fields.GetString(b.text)
		case apicodec.TagShopperID:
			request.ShopperId = fields.GetString(b.text)
		case apicodec.TagCouponCode:
			request.CouponCode = fields.GetString(b.text)
		case apicodec.TagSaleID:
			request.SaleId = fields.GetString(b.text)
		case apicodec.TagAmount:
			request.Amount = int64(fields.Varint)
		case apicodec.TagHoldTimeout:
			request.HoldTimeoutMs = uint32(fields.Varint)
		case apicodec.TagIsFree:
			request.IsFree = fields.Varint != 0
		case apicodec.TagMetadata:
			if metadataSize <= jorvikv1.MaxMetadataSize {
				key, value := apicodec.DecodeMapEntry(&fields, b.text)
				metadataSize += setMetadata(request, key, value)
			}
		case apicodec.TagLine:
			if lineCount > jorvikv1.MaxLineCount {
				continue
			}
			if lineCount == len(buffer.Lines) {
				buffer.Lines = append(buffer.Lines, new(jorvikv1.OrderLine))
			}
			apicodec.DecodeLine(&fields, b.text, buffer.Lines[lineCount])
			lineCount++
		}
	}
	request.Lines = buffer.Lines[:lineCount]
	return request
}

// setMetadata returns the number of bytes by which the keys and values of request's metadata have grown.
func setMetadata(request *jorvikv1.PlaceOrderRequest, key, value string) (growth int) {
	if request.Metadata == nil {
		request.Metadata = map[string]string{}
	}
	former, isReplaced := request.Metadata[key]
	if request.Metadata[key] = value; isReplaced {
		return len(value) - len(former)
	}
	return len(key) + len(value)
}
