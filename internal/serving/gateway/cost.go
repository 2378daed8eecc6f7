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

// usualHTTPHeaderCost is the memory of a header of up to 512 bytes, which httpConnectionCost covers once.
const usualHTTPHeaderCost = 2 << 10
