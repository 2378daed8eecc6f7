package gateway

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

// These estimate live memory in bytes, from above. bench/memory checks their sum.
const (
	// An idle connection has buffers and goroutines.
	grpcConnectionCost = 40 << 10
	httpConnectionCost = 24 << 10
	// A call has a goroutine, a transport stream and its headers.
	callCost = 16 << 10
	// A byte of a request is in a frame, then contiguous, then in a string or a key.
	requestByteCost = 3
	// A row or key of a unary call has a message, a transaction or read, and its part of the reply.
	rowCost = 2 << 10
	// An order of a stream has a message, a transaction and a result. A line has up to two mutations.
	orderCost = 1536
	lineCost  = 512
	// storedOrderCost is for the largest order: stored, decoded and encoded.
	storedOrderCost = 48 << 10
	// scanCost is a shard's largest answer to a scan, and maxPageCost a decoded page of the shortest lines.
	scanCost    = 4 << 20
	maxPageCost = 48 << 20
	// watchResponseCost is maxPageCost for the shorter responses of WatchOrders.
	watchResponseCost = 16 * order.MaxWatchResponseBytes
	// reportCost is for the status, the metrics and the status page's files.
	reportCost = 1 << 20
)

// maxFieldCount leaves room for a request's scalar fields. Validation applies the exact limits.
const maxFieldCount = jorvikv1.MaxBatchSize + 16

var errTooManyFields = status.Errorf(codes.InvalidArgument, "the request has too many elements; the maximum is %d rows or keys, or %d lines", jorvikv1.MaxBatchSize, jorvikv1.MaxLineCount)

func estimateRequestCost(size, fieldCount int) int64 {
	return int64(requestByteCost*size + rowCost*fieldCount)
}

// estimateUnreadRequestCost is the most that a request of size bytes can cost. A field has two bytes or more.
func estimateUnreadRequestCost(size int) int64 {
	return estimateRequestCost(size, min(size/2+1, maxFieldCount))
}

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

// countProtobufFields counts the top-level fields, where every repeated field of a unary
// request is. It stops above maxFieldCount, and leaves malformed data to the decoder.
func countProtobufFields(data []byte) (fieldCount int) {
	for fields := (fieldReader{data: data, end: len(data)}); fieldCount <= maxFieldCount && fields.next(); {
		fieldCount++
	}
	return fieldCount
}

// countJSONFields is countProtobufFields for JSON: each element of a top-level array is a field.
func countJSONFields(data []byte) (fieldCount int) {
	depth, isInString := 0, false
	for index := 0; index < len(data) && fieldCount <= maxFieldCount; index++ {
		switch character := data[index]; {
		case character == '"':
			isInString = !isInString
		case isInString && character == '\\':
			index++
		case isInString:
		case character == '{' || character == '[':
			if depth++; depth == 1 {
				fieldCount++
			}
		case character == '}' || character == ']':
			depth--
		case character == ',' && depth <= 2:
			fieldCount++
		}
	}
	return fieldCount
}
