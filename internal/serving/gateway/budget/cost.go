package budget

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

// These estimate live memory in bytes, from above. bench/memory checks their sum.
const (
	// An idle connection has buffers and goroutines.
	GRPCConnectionCost = 40 << 10
	HTTPConnectionCost = 24 << 10
	// A call has a goroutine, a transport stream and its headers.
	CallCost = 16 << 10
	// A byte of a request is in a frame, then contiguous, then in a string or a key.
	RequestByteCost = 3
	// A row or key of a unary call has a message, a transaction or read, and its part of the reply.
	RowCost = 2 << 10
	// An order of a stream has a message, a transaction and a result. A line has up to two mutations.
	OrderCost = 1536
	LineCost  = 512
	// MetadataEntrySize is what an entry of a map adds to the size of its request, for its slot in the decoded map.
	MetadataEntrySize = 32
	// StoredOrderCost is for the largest order: stored, decoded and encoded.
	StoredOrderCost = 48 << 10
	// ScanCost is a shard's largest answer to a scan, and MaxPageCost a decoded page of the shortest lines.
	ScanCost    = 4 << 20
	MaxPageCost = 48 << 20
	// WatchResponseCost is MaxPageCost for the shorter responses of WatchOrders.
	WatchResponseCost = 16 * order.MaxWatchResponseBytes
	// ReportCost is for the status, the metrics and the status page's files.
	ReportCost = 1 << 20
)

// EstimateWatchWindowCost covers the keys and values of a watch's window, the unused ends of their messages, and their rows.
func EstimateWatchWindowCost(windowSize int) int64 { return 3 * int64(windowSize) }

// CanGrowWatchWindow lets a watch have a sixteenth of the pool, and only while half of the pool is free.
func (p *Pool) CanGrowWatchWindow(windowSize int) bool {
	cost := EstimateWatchWindowCost(windowSize - order.MinWatchWindowBytes)
	return cost <= p.Capacity/16 && p.usedBytes.Load()+cost <= p.Capacity/2
}

// MaxFieldCount leaves room for a request's scalar fields. Validation applies the exact limits.
const MaxFieldCount = jorvikv1.MaxBatchSize + 16

// ErrTooManyFields refuses a request above MaxFieldCount before it is decoded.
var ErrTooManyFields = status.Errorf(codes.InvalidArgument,
	"the request has too many elements; the maximum is %d rows or keys, or %d lines", jorvikv1.MaxBatchSize, jorvikv1.MaxLineCount)

func estimateRequestCost(size, fieldCount int) int64 {
	return int64(RequestByteCost*size + RowCost*fieldCount)
}

// UsualHTTPHeaderCost is the memory of a header of up to 512 bytes, which HTTPConnectionCost covers once.
const UsualHTTPHeaderCost = 2 << 10
