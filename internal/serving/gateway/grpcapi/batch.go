package grpcapi

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// orderBatch is a decoded part of a PlaceOrdersRequest, and the handler of its orders.
// They share allocations, so memory is released with the last result.
type orderBatch struct {
	orders []*jorvikv1.PlaceOrderRequest
	memory budget.Reservation
	// resultCost is one order's share of memory.
	resultCost int
	// sentCount belongs to the stream's sender.
	sentCount int

	stream        *orderStream
	firstSequence uint64
	receivedAt    time.Time
}

// FinishPlacement implements order.PlacementHandler.
func (b *orderBatch) FinishPlacement(index int, outcome order.Outcome, err error) {
	b.stream.queueResult(placementResult{batch: b, index: index, outcome: outcome, err: err})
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
	size, orderCount, lineCount int
	cost                        int64
}

// measureBatch returns the longest prefix of message that costs at most maxCost, and has at
// least one order if there is any. countOrders has found message well formed.
func measureBatch(message []byte, maxCost int64) (extent batchExtent) {
	for fields := (fieldReader{data: message, end: len(message)}); fields.next(); {
		if fields.tag != tagBatchOrder {
			continue
		}
		lineCount := 0
		for order := fields.enterMessage(); lineCount <= jorvikv1.MaxLineCount && order.next(); {
			if order.tag == tagLine {
				lineCount++
			}
		}
		cost := extent.cost + int64(budget.OrderCost+budget.LineCost*lineCount+budget.RequestByteCost*(fields.offset-extent.size))
		if cost > maxCost && extent.orderCount > 0 {
			break
		}
		extent = batchExtent{size: fields.offset, orderCount: extent.orderCount + 1, lineCount: extent.lineCount + lineCount, cost: cost}
	}
	return extent
}

// decode decodes a PlaceOrdersRequest that measureBatch has measured, with five allocations where
// the generated decoder makes seven per order. Of an order with too many lines it keeps
// one line more than validation accepts.
func (b *orderBatch) decode(data []byte, extent batchExtent) error {
	b.orders = make([]*jorvikv1.PlaceOrderRequest, 0, extent.orderCount)
	orders := make([]jorvikv1.PlaceOrderRequest, extent.orderCount)
	decoder := orderDecoder{text: string(data), unusedLines: make([]jorvikv1.OrderLine, extent.lineCount), linePointers: make([]*jorvikv1.OrderLine, 0, extent.lineCount)}
	for fields := (fieldReader{data: data, end: len(data)}); fields.next(); {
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

type orderDecoder struct {
	// text is a copy of the message, of which every decoded string is a substring.
	text         string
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
		case tagHoldTimeout:
			request.HoldTimeoutMs = uint32(fields.varint)
		case tagIsFree:
			request.IsFree = fields.varint != 0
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
