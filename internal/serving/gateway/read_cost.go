package gateway

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

// estimateReadCost is the memory of the stored data that request reads, beyond rowCost for each key.
func estimateReadCost[Request any](request Request) int64 {
	getPageSize := func(request interface{ GetPageSize() int32 }) int64 {
		const defaultPageSize = 100
		return min(max(int64(request.GetPageSize()), defaultPageSize), jorvikv1.MaxBatchSize)
	}
	switch request := any(request).(type) {
	case *jorvikv1.PlaceOrderRequest:
		return 0
	case *jorvikv1.GetOrderRequest, *jorvikv1.CaptureOrderRequest, *jorvikv1.CancelOrderRequest, *jorvikv1.RefundOrderRequest:
		return storedOrderCost
	case order.BatchRequest:
		if request.GetIncludeOrders() {
			return storedOrderCost * int64(len(request.GetOrderIds()))
		}
		return storedOrderCost * int64(min(len(request.GetOrderIds()), order.MaxBatchConcurrency))
	case *jorvikv1.ReadSnapshotRequest:
		return storedOrderCost * int64(len(request.OrderIds))
	case *jorvikv1.ListOrdersRequest:
		if request.ShopperId != "" { // All orders of a page of holds are read before the page is cut.
			return storedOrderCost * getPageSize(request)
		}
		return scanCost + min(storedOrderCost*getPageSize(request), maxPageCost)
	case *jorvikv1.WatchOrdersRequest:
		return scanCost + watchResponseCost
	case interface{ GetPageSize() int32 }:
		return scanCost + rowCost/2*getPageSize(request)
	case *jorvikv1.GetStatusRequest:
		return reportCost
	}
	return 0
}
