package httpapi

import (
	"strconv"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// batchPlacementPath is the only route whose request has a list within a list.
const batchPlacementPath = "/v1/orders:batchPlace"

// decodePlainBatch is decodePlainOrder for a batch that has orders. request changes only if it succeeds.
func decodePlainBatch(text string, request *jorvikv1.BatchPlaceOrdersRequest) bool {
	const minTypicalOrderSize, maxSlabSize = 128, 64
	s := plainScanner{rest: text, slabSize: min(1+len(text)/minTypicalOrderSize, maxSlabSize)}
	var orders []*jorvikv1.PlaceOrderRequest
	var unusedOrders []jorvikv1.PlaceOrderRequest
	s.scanObject(func(name string) (fieldNumber int) {
		s.requireCondition(name == "orders")
		s.requireByte('[')
		for hasOrder := true; hasOrder; hasOrder = s.consumeByte(',') {
			orders = append(orders, takeElement(&unusedOrders, s.slabSize))
			s.scanOrder(orders[len(orders)-1])
		}
		s.requireByte(']')
		return 1
	})
	if !s.hasEnded() {
		return false
	}
	request.Orders = orders
	return true
}

// takeElement removes the first element of unused, which it first refills with slabSize new ones if it is empty.
func takeElement[T any](unused *[]T, slabSize int) *T {
	if len(*unused) == 0 {
		*unused = make([]T, max(slabSize, 1))
	}
	taken := &(*unused)[0]
	*unused = (*unused)[1:]
	return taken
}

// encodeBatchResponse leaves only the results that are not plain to protojson.
func encodeBatchResponse(response *jorvikv1.BatchPlaceOrdersResponse) ([]byte, error) {
	const typicalResultSize = 272
	data := append(make([]byte, 0, 16+typicalResultSize*len(response.Results)), `{"results":[`...)
	for index, result := range response.Results {
		if index > 0 {
			data = append(data, ',')
		}
		extended, isPlain := appendPlainResult(data, result)
		if !isPlain {
			var err error
			if extended, err = ResponseFormat.MarshalAppend(data, result); err != nil {
				return nil, err
			}
		}
		data = extended
	}
	return append(data, "]}"...), nil
}

func appendPlainResult(data []byte, result *jorvikv1.PlaceOrderResult) (extended []byte, isPlain bool) {
	data = append(append(data, `{"order_id":"`...), result.OrderId...)
	data = append(strconv.AppendUint(append(data, `","sequence":"`...), result.Sequence, 10), `","outcome":`...)
	data, isPlain = appendPlainOutcome(data, result.Outcome)
	data = strconv.AppendInt(append(data, `,"error_code":`...), int64(result.ErrorCode), 10)
	data = append(append(data, `,"error_message":"`...), result.ErrorMessage...)
	state := jorvikv1.OrderState_name[int32(result.State)]
	data = append(append(append(data, `","state":"`...), state...), `"}`...)
	return data, isPlain && state != "" && isPlainString(result.OrderId) && isPlainString(result.ErrorMessage)
}
