package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/order"
	"github.com/jorvik-market/jorvik/internal/simenv"
)

func TestOrdersForRestockedItemsAreAnswered(t *testing.T) {
	const duration, orderCount, restockInterval = time.Second, 2000, 10 * time.Millisecond
	for name, test := range map[string]struct{ itemCount, lineCount int }{"one item": {1, 1}, "carts": {4, 2}} {
		t.Run(name, func(t *testing.T) {
			runOverload(t, 3, 1, time.Microsecond, func(o *overload) {
				o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: time.Millisecond})
				request := &jorvikv1.CreateItemsRequest{}
				for index := range test.itemCount {
					request.Items = append(request.Items, &jorvikv1.Item{ItemId: formatID("scarce", index)})
				}
				callService(o, (*order.Service).CreateItems, request)
				restockCount := int(duration/restockInterval) * test.itemCount
				for index := range restockCount {
					o.After(duration*time.Duration(index)/time.Duration(restockCount), func() {
						restock := &jorvikv1.AdjustStockRequest{RequestId: formatID("restock", index), ItemId: formatID("scarce", index%test.itemCount), Delta: 1}
						o.gateways[0].service.AdjustStock(restock, func(_ *jorvikv1.AdjustStockResponse, err error) { require.NoError(o.t, err) })
					})
				}
				contenders := o.startStream(func(o *overload) (lines []*jorvikv1.OrderLine) {
					for _, index := range o.Random().Perm(test.itemCount)[:test.lineCount] {
						lines = append(lines, &jorvikv1.OrderLine{ItemId: formatID("scarce", index), Quantity: 1})
					}
					return lines
				}, orderCount, duration)
				contenders.requireUnaffected(0, duration/2)
				require.Greater(t, contenders.committedCount*test.lineCount, restockCount*3/4, "units sold")
			})
		})
	}
}
