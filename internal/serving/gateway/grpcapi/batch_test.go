package grpcapi

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

func encodeOrders(tb testing.TB, orderCount, lineCount int) []byte {
	request := new(jorvikv1.PlaceOrdersRequest)
	for index := range orderCount {
		placed := &jorvikv1.PlaceOrderRequest{OrderId: fmt.Sprintf("%036d", index), ShopperId: "shopper-123456", CouponCode: fmt.Sprint("coupon-", index), Amount: 1999, SaleId: "sale"}
		for line := range lineCount {
			placed.Lines = append(placed.Lines, &jorvikv1.OrderLine{ItemId: fmt.Sprint("item-", line), Quantity: 1, PerShopperLimit: int64(line)})
		}
		request.Orders = append(request.Orders, placed)
	}
	data, err := proto.Marshal(request)
	require.NoError(tb, err)
	return data
}

// decodeMessage decodes message as a stream does, and returns the orders of all its batches.
func decodeMessage(message []byte, maxCost int64) (orders []*jorvikv1.PlaceOrderRequest, err error) {
	orderCount, err := countOrders(message)
	for spans := make([]orderSpan, orderCount); err == nil && len(spans) > 0; {
		var extent batchExtent
		if extent, err = measureBatch(message, maxCost, spans); err != nil {
			break
		}
		batch := &orderBatch{text: string(message[:extent.size]), spans: spans[:extent.orderCount]}
		for index := range batch.spans {
			// Another order remains in the buffer.
			buffer := &order.RequestBuffer{Lines: []*jorvikv1.OrderLine{{ItemId: "other", Quantity: 7, PerShopperLimit: 7, Amount: new(int64(7))}}}
			buffer.Request = jorvikv1.PlaceOrderRequest{
				OrderId: "a", ShopperId: "b", CouponCode: "c", SaleId: "d", Amount: 1, HoldTimeoutMs: 2, IsFree: true,
				Metadata: map[string]string{"other": "e"},
			}
			if orders = append(orders, batch.GetRequest(index, buffer)); buffer.Request.OrderId != batch.GetOrderID(index) {
				return nil, fmt.Errorf("order ID %q differs from %q in the request", batch.GetOrderID(index), buffer.Request.OrderId)
			}
		}
		message, spans = message[extent.size:], spans[extent.orderCount:]
	}
	return orders, err
}

func measureFirstBatch(t *testing.T, message []byte, maxCost int64) batchExtent {
	extent, err := measureBatch(message, maxCost, make([]orderSpan, jorvikv1.MaxBatchSize))
	require.NoError(t, err)
	return extent
}

// FuzzOrderBatch compares the decoder with the standard one.
func FuzzOrderBatch(f *testing.F) {
	f.Add(encodeOrders(f, 3, 2))
	f.Add(encodeOrders(f, 2, jorvikv1.MaxLineCount+5))
	f.Add(encodeOrders(f, 1, 1)[:20])
	// A line with the amount 0, and metadata with a repeated key and an absent one.
	f.Add([]byte("\x0a\x17\x1a\x02\x20\x00\x4a\x06\x0a\x01k\x12\x01v\x4a\x03\x0a\x01k\x4a\x04\x12\x02vw"))
	f.Add([]byte{0x0a, 0x07, 0x08, 0x01, 0x7d, 1, 2, 3, 4, 0x13, 0x14}) // A wrong wire type, unknown fields and a group.
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected jorvikv1.PlaceOrdersRequest
		input := slices.Clone(data)
		orders, err := decodeMessage(input, 4*budget.OrderCost)
		clear(input) // gRPC reuses the buffer.
		// The standard decoder is stricter: it also validates UTF-8.
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, &expected) != nil || len(expected.Orders) > jorvikv1.MaxBatchSize {
			return
		}
		require.NoError(t, err)
		require.Len(t, orders, len(expected.Orders))
		for index, actual := range orders {
			expectedOrder := expected.Orders[index]
			expectedOrder.Lines = expectedOrder.Lines[:min(len(expectedOrder.Lines), jorvikv1.MaxLineCount+1)]
			if proto.Size(expectedOrder) > jorvikv1.MaxMetadataSize { // The decoder may have stopped at excessive metadata.
				expectedOrder.Metadata, actual.Metadata = nil, nil
			}
			require.True(t, proto.Equal(expectedOrder, actual), "expected %v, actual %v", expectedOrder, actual)
		}
	})
}

func TestTruncatedBatchIsAnError(t *testing.T) {
	data := encodeOrders(t, 1, 2)
	for size := 1; size < len(data); size++ {
		_, err := decodeMessage(data[:size], maxBatchCost)
		require.Error(t, err, "size %d", size)
	}
}

func TestMalformedLineIsAnError(t *testing.T) {
	_, err := decodeMessage([]byte{0x0a, 4, 0x1a, 2, 0x0a, 1}, maxBatchCost)
	require.Error(t, err)
}

func TestBatchStaysWithinItsCost(t *testing.T) {
	usual := encodeOrders(t, 2048, 1)
	require.Equal(t, 2048, measureFirstBatch(t, usual, int64(batchByteCost*len(usual))).orderCount)
	carts := encodeOrders(t, 1000, jorvikv1.MaxLineCount)
	extent := measureFirstBatch(t, carts, maxBatchCost)
	require.LessOrEqual(t, extent.cost, int64(maxBatchCost))
	require.Greater(t, extent.cost, int64(extent.orderCount*jorvikv1.MaxLineCount*budget.LineCost))
	require.Equal(t, 1, measureFirstBatch(t, carts, 0).orderCount)
}

// BenchmarkOrderBatch measures one message of 1,000 orders.
func BenchmarkOrderBatch(b *testing.B) {
	data := encodeOrders(b, 1000, 1)
	for name, run := range map[string]func() error{
		"decode with the standard decoder":  func() error { return proto.Unmarshal(data, new(jorvikv1.PlaceOrdersRequest)) },
		"decode with the generated decoder": func() error { return new(jorvikv1.PlaceOrdersRequest).UnmarshalVT(data) },
		"decode into one buffer": func() error {
			batch := &orderBatch{text: string(data), spans: make([]orderSpan, 1000)}
			_, err := measureBatch(data, maxBatchCost, batch.spans)
			var buffer order.RequestBuffer
			for index := range batch.spans {
				batch.GetRequest(index, &buffer)
			}
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, run())
			}
		})
	}
}
