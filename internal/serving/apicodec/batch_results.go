package apicodec

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// The tags of BatchResult, of Order where they differ from those of PlaceOrderRequest, and of Timestamp.
const (
	tagResultOrder = 5<<3 | BytesType

	tagOrderCommitTS      = 6<<3 | VarintType
	tagOrderState         = 7<<3 | VarintType
	tagOrderStateCommitTS = 8<<3 | VarintType
	tagOrderSaleID        = 9<<3 | BytesType
	tagPlacedAt           = 10<<3 | BytesType
	tagExpiresAt          = 11<<3 | BytesType

	tagSeconds = 1<<3 | VarintType
	tagNanos   = 2<<3 | VarintType
)

// BatchResults receives the response of BatchCaptureOrders or BatchCancelOrders from jorvikv1.Codec. A result
// with a one-line order takes two allocations instead of eleven, and shares no memory with the others.
type BatchResults []*jorvikv1.BatchResult

type batchResultBuffer struct {
	result              jorvikv1.BatchResult
	order               jorvikv1.Order
	placedAt, expiresAt timestamppb.Timestamp
	firstLine           jorvikv1.OrderLine
	firstLinePointer    [1]*jorvikv1.OrderLine
}

// Reset removes the results.
func (r *BatchResults) Reset() { *r = nil }

// UnmarshalVT is called by jorvikv1.Codec.
func (r *BatchResults) UnmarshalVT(data []byte) error {
	var fields FieldReader
	for fields.Open(data, 0, len(data)); fields.Next(); {
		if fields.Tag == TagElement {
			buffer := new(batchResultBuffer)
			fields.fail(buffer.decodeResult(fields.getValue()))
			*r = append(*r, &buffer.result)
		}
	}
	return fields.Err
}

func (b *batchResultBuffer) decodeResult(data []byte) error {
	text := string(data)
	var fields FieldReader
	for fields.Open(data, 0, len(data)); fields.Next(); {
		switch fields.Tag {
		case TagOrderID:
			b.result.OrderId = fields.GetString(text)
		case tagResultOrder:
			b.decodeOrder(&fields, text)
		default:
			fields.mergeField(&b.result)
		}
	}
	return fields.Err
}

func (b *batchResultBuffer) decodeOrder(result *FieldReader, text string) {
	order := &b.order
	b.result.Order = order
	var fields FieldReader
	for fields.OpenField(result); fields.Next(); {
		switch fields.Tag {
		case TagOrderID:
			order.OrderId = fields.GetString(text)
		case TagShopperID:
			order.ShopperId = fields.GetString(text)
		case TagCouponCode:
			order.CouponCode = fields.GetString(text)
		case tagOrderSaleID:
			order.SaleId = fields.GetString(text)
		case TagAmount:
			order.Amount = int64(fields.Varint)
		case tagOrderCommitTS:
			order.CommitTs = fields.Varint
		case tagOrderState:
			order.State = jorvikv1.OrderState(fields.Varint)
		case tagOrderStateCommitTS:
			order.StateCommitTs = fields.Varint
		case tagPlacedAt:
			order.PlacedAt = decodeTimestamp(&fields, &b.placedAt)
		case tagExpiresAt:
			order.ExpiresAt = decodeTimestamp(&fields, &b.expiresAt)
		case TagLine:
			if len(order.Lines) == 0 {
				order.Lines = append(b.firstLinePointer[:0], &b.firstLine)
			} else {
				order.Lines = append(order.Lines, new(jorvikv1.OrderLine))
			}
			DecodeLine(&fields, text, order.Lines[len(order.Lines)-1])
		default:
			fields.mergeField(order)
		}
	}
	result.fail(fields.Err)
}

func decodeTimestamp(order *FieldReader, timestamp *timestamppb.Timestamp) *timestamppb.Timestamp {
	var fields FieldReader
	for fields.OpenField(order); fields.Next(); {
		switch fields.Tag {
		case tagSeconds:
			timestamp.Seconds = int64(fields.Varint)
		case tagNanos:
			timestamp.Nanos = int32(fields.Varint)
		}
	}
	order.fail(fields.Err)
	return timestamp
}
