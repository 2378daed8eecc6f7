package gateway

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// estimateReadCost is the memory of the stored data that request reads, beyond budget.RowCost for each key.
func estimateReadCost[Request any](request Request) int64 {
	getPageSize := func(request interface{ GetPageSize() int32 }) int64 {
		const defaultPageSize = 100
		return min(max(int64(request.GetPageSize()), defaultPageSize), jorvikv1.MaxBatchSize)
	}
	switch request := any(request).(type) {
	case *jorvikv1.PlaceOrderRequest, *jorvikv1.BatchPlaceOrdersRequest:
		return 0
	case *jorvikv1.GetOrderRequest, *jorvikv1.CaptureOrderRequest, *jorvikv1.ExtendHoldRequest:
		return budget.StoredOrderCost
	case *jorvikv1.CancelOrderRequest:
		return order.MaxCancellationCost
	case *jorvikv1.BatchCancelOrdersRequest:
		return order.MaxCancellationCost + estimateBatchCost(request)
	case jorvikv1.ReturnRequest:
		return budget.StoredOrderCost + estimateLedgerCost(request.GetReturnedLines())
	case order.BatchRequest:
		return estimateBatchCost(request)
	case *jorvikv1.ReadSnapshotRequest:
		return budget.StoredOrderCost * int64(len(request.OrderIds))
	case *jorvikv1.ListOrdersRequest:
		if request.NewestFirst { // It holds a page while it reads another, which is at most as long.
			return budget.StoredOrderCost*getPageSize(request) + min(budget.StoredOrderCost*getPageSize(request), budget.MaxPageCost)
		}
		if request.ShopperId != "" { // All orders of a page of holds are read before the page is cut.
			return budget.StoredOrderCost * getPageSize(request)
		}
		return budget.ScanCost + min(budget.StoredOrderCost*getPageSize(request), budget.MaxPageCost)
	case *jorvikv1.ListLedgerEntriesRequest: // An entry is at most as large as an order.
		return budget.ScanCost + min(budget.StoredOrderCost*getPageSize(request), budget.MaxPageCost)
	case *jorvikv1.GetSaleSummaryRequest:
		return budget.MaxPageCost
	case *watchWindow:
		return request.estimateReadCost()
	case interface{ GetPageSize() int32 }:
		return budget.ScanCost + budget.RowCost/2*getPageSize(request)
	case *jorvikv1.GetStatusRequest:
		return budget.ReportCost
	}
	return 0
}

func estimateBatchCost(request order.BatchRequest) int64 {
	if request.GetIncludeOrders() {
		return budget.StoredOrderCost * int64(len(request.GetOrderIds()))
	}
	return budget.StoredOrderCost * int64(min(len(request.GetOrderIds()), order.MaxBatchConcurrency))
}

// estimateLedgerCost is for the entry of a release or a refund. It has every line, and is copied for each item, the order and the shopper.
func estimateLedgerCost(lines []*jorvikv1.ReturnedLine) int64 {
	const maxHeadSize, lineOverhead = 1 << 10, 3
	lines = lines[:min(len(lines), jorvikv1.MaxLineCount)]
	entrySize := maxHeadSize
	for _, line := range lines {
		entrySize += lineOverhead + line.SizeVT()
	}
	return int64(budget.RequestByteCost * entrySize * (len(lines) + 2))
}
