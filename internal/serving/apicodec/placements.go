package apicodec

import jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"

// TagElement is that of the list in each of the API's batches.
const TagElement = 1<<3 | BytesType

// The tags of PlaceOrderRequest and OrderLine.
const (
	TagOrderID     = 1<<3 | BytesType
	TagShopperID   = 2<<3 | BytesType
	TagLine        = 3<<3 | BytesType
	TagCouponCode  = 4<<3 | BytesType
	TagAmount      = 5<<3 | VarintType
	TagSaleID      = 6<<3 | BytesType
	TagHoldTimeout = 7<<3 | VarintType
	TagIsFree      = 8<<3 | VarintType
	TagMetadata    = 9<<3 | BytesType

	TagItemID          = 1<<3 | BytesType
	TagQuantity        = 2<<3 | VarintType
	TagPerShopperLimit = 3<<3 | VarintType
	TagLineAmount      = 4<<3 | VarintType

	tagEntryKey   = 1<<3 | BytesType
	tagEntryValue = 2<<3 | BytesType
)

// The tags of PlaceOrderResult after TagOrderID, and those of Outcome.
const (
	TagSequence     = 2<<3 | VarintType
	TagOutcome      = 3<<3 | BytesType
	TagErrorCode    = 4<<3 | VarintType
	TagErrorMessage = 5<<3 | BytesType
	TagState        = 6<<3 | VarintType

	TagStatus       = 1<<3 | VarintType
	TagCommitTS     = 2<<3 | VarintType
	TagRejectReason = 3<<3 | VarintType
	TagRejectedItem = 4<<3 | BytesType
)

// DecodeLine overwrites line with the current field of order. Its item_id is a part of text, a copy of the reader's data.
func DecodeLine(order *FieldReader, text string, line *jorvikv1.OrderLine) {
	line.ItemId, line.Quantity, line.PerShopperLimit, line.Amount = "", 0, 0, nil
	var fields FieldReader
	for fields.OpenField(order); fields.Next(); {
		switch fields.Tag {
		case TagItemID:
			line.ItemId = fields.GetString(text)
		case TagQuantity:
			line.Quantity = int64(fields.Varint)
		case TagPerShopperLimit:
			line.PerShopperLimit = int64(fields.Varint)
		case TagLineAmount:
			line.Amount = new(int64(fields.Varint))
		}
	}
	order.fail(fields.Err)
}

// DecodeMapEntry returns the current field of outer, an entry of a map of strings, as parts of text.
func DecodeMapEntry(outer *FieldReader, text string) (key, value string) {
	var fields FieldReader
	for fields.OpenField(outer); fields.Next(); {
		switch fields.Tag {
		case tagEntryKey:
			key = fields.GetString(text)
		case tagEntryValue:
			value = fields.GetString(text)
		}
	}
	outer.fail(fields.Err)
	return key, value
}

// PlacementResults receives a PlaceOrdersResponse from jorvikv1.Codec. Each response overwrites the results of the last.
type PlacementResults struct {
	jorvikv1.PlaceOrdersResponse
	// ReusesOutcomes overwrites their outcomes too, so the receiver must keep none.
	ReusesOutcomes bool
	buffers        []*placementResultBuffer
}

type placementResultBuffer struct {
	result  jorvikv1.PlaceOrderResult
	outcome jorvikv1.Outcome
}

// UnmarshalVT is called by jorvikv1.Codec. The order IDs share one string.
func (p *PlacementResults) UnmarshalVT(data []byte) error {
	p.Results, p.Draining = p.Results[:0], false
	text := string(data)
	var fields FieldReader
	for fields.Open(data, 0, len(data)); fields.Next(); {
		if fields.Tag != TagElement {
			fields.mergeField(&p.PlaceOrdersResponse)
			continue
		}
		if len(p.Results) == len(p.buffers) {
			p.buffers = append(p.buffers, new(placementResultBuffer))
		}
		buffer := p.buffers[len(p.Results)]
		p.decodeResult(&fields, text, buffer)
		p.Results = append(p.Results, &buffer.result)
	}
	for _, unused := range p.buffers[len(p.Results):] {
		if unused.result.OrderId == "" {
			break
		}
		unused.result.OrderId = "" // It would keep an earlier response in memory.
	}
	return fields.Err
}

func (p *PlacementResults) decodeResult(response *FieldReader, text string, buffer *placementResultBuffer) {
	result := &buffer.result
	*result = jorvikv1.PlaceOrderResult{}
	var fields FieldReader
	for fields.OpenField(response); fields.Next(); {
		switch {
		case fields.Tag == TagOrderID:
			result.OrderId = fields.GetString(text)
		case fields.Tag == TagSequence:
			result.Sequence = fields.Varint
		case fields.Tag == TagOutcome && p.ReusesOutcomes && result.Outcome == nil:
			buffer.outcome = jorvikv1.Outcome{}
			result.Outcome = &buffer.outcome
			fields.fail(result.Outcome.UnmarshalVT(fields.getValue()))
		default:
			fields.mergeField(result)
		}
	}
	response.fail(fields.Err)
}
