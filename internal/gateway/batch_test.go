package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/loop"
	"github.com/jorvik-market/jorvik/internal/order"
	"github.com/jorvik-market/jorvik/internal/txn"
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

// FuzzOrderBatch compares the decoder with the standard one.
func FuzzOrderBatch(f *testing.F) {
	f.Add(encodeOrders(f, 3, 2))
	f.Add(encodeOrders(f, 2, jorvikv1.MaxLineCount+5))
	f.Add(encodeOrders(f, 1, 1)[:20])
	f.Add([]byte{0x0a, 0x07, 0x08, 0x01, 0x7d, 1, 2, 3, 4, 0x13, 0x14}) // A wrong wire type, unknown fields and a group.
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected jorvikv1.PlaceOrdersRequest
		var batch orderBatch
		input := slices.Clone(data)
		err := batch.UnmarshalVT(input)
		clear(input) // gRPC reuses the buffer.
		// The standard decoder is stricter: it also validates UTF-8.
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, &expected) != nil {
			return
		}
		require.NoError(t, err)
		require.Len(t, expected.Orders, batch.orderCount)
		for index, actual := range batch.orders {
			expectedOrder := expected.Orders[index]
			expectedOrder.Lines = expectedOrder.Lines[:min(len(expectedOrder.Lines), jorvikv1.MaxLineCount+1)]
			require.True(t, proto.Equal(expectedOrder, actual), "expected %v, actual %v", expectedOrder, actual)
		}
	})
}

func TestTruncatedBatchIsAnError(t *testing.T) {
	data := encodeOrders(t, 1, 2)
	for size := 1; size < len(data); size++ {
		require.Error(t, new(orderBatch).UnmarshalVT(data[:size]), "size %d", size)
	}
}

// discardingCoordinator leaves only the gateway's own work to measure.
type discardingCoordinator struct{ order.Coordinator }

func (discardingCoordinator) Submit([]txn.Transaction) {}

// BenchmarkOrderBatch measures one message of 1,000 orders.
func BenchmarkOrderBatch(b *testing.B) {
	data := encodeOrders(b, 1000, 1)
	service := order.NewService(order.Config{Runtime: loop.NewSystem(), Coordinator: discardingCoordinator{}})
	defer service.Close()
	batch := new(orderBatch)
	require.NoError(b, batch.UnmarshalVT(data))
	for name, run := range map[string]func() error{
		"decode with the standard decoder":  func() error { return proto.Unmarshal(data, new(jorvikv1.PlaceOrdersRequest)) },
		"decode with the generated decoder": func() error { return new(jorvikv1.PlaceOrdersRequest).UnmarshalVT(data) },
		"decode into slabs":                 func() error { return new(orderBatch).UnmarshalVT(data) },
		"validate and build mutations":      func() error { service.PlaceOrders(batch.orders, batch); return nil },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, run())
			}
		})
	}
}
