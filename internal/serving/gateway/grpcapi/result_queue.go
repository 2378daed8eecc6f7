package grpcapi

import (
	"sync"

	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/serving/apicodec"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/traffic"
)

// maxEchoedIDSize admits order IDs that are invalid only for their length.
const maxEchoedIDSize = 4 * jorvikv1.MaxIdentifierSize

// resultQueue holds the results of one round of a stream's sender. An idle stream has none.
type resultQueue struct {
	// encoded is a PlaceOrdersResponse, and so is each part of it between the ends of two results.
	encoded []byte
	results []queuedResult
	// sample holds a request whose items are counted.
	sample order.RequestBuffer
}

var resultQueues = sync.Pool{New: func() any { return new(resultQueue) }}

// queuedResult is the result of the order at index in batch.
type queuedResult struct {
	batch *orderBatch
	// end is an offset in resultQueue.encoded.
	end   uint32
	index uint16
	kind  traffic.ResultKind
}

func (q *resultQueue) add(batch *orderBatch, index int, orderID string, outcome *order.Outcome, err error) {
	prefetch.Tail(q.encoded)
	q.encoded = appendResult(q.encoded, orderID, batch.firstSequence+uint64(index), outcome, err)
	kind := traffic.ClassifyResult(outcome, err)
	q.results = append(q.results, queuedResult{batch: batch, end: uint32(len(q.encoded)), index: uint16(index), kind: kind})
}

// appendResult appends one element of PlaceOrdersResponse.results.
func appendResult(buffer []byte, orderID string, sequence uint64, outcome *order.Outcome, err error) []byte {
	if err != nil {
		orderID = schema.GetEchoedID(orderID, maxEchoedIDSize)
	}
	buffer, resultStart := apicodec.BeginField(buffer, apicodec.TagElement)
	buffer = apicodec.AppendString(buffer, apicodec.TagOrderID, orderID)
	buffer = apicodec.AppendVarint(buffer, apicodec.TagSequence, sequence)
	if err != nil {
		failure := status.Convert(err)
		buffer = apicodec.AppendVarint(buffer, apicodec.TagErrorCode, uint64(failure.Code()))
		return apicodec.EndField(apicodec.AppendString(buffer, apicodec.TagErrorMessage, failure.Message()), resultStart)
	}
	buffer, outcomeStart := apicodec.BeginField(buffer, apicodec.TagOutcome)
	buffer = apicodec.AppendVarint(buffer, apicodec.TagStatus, uint64(outcome.Status))
	buffer = apicodec.AppendVarint(buffer, apicodec.TagCommitTS, uint64(outcome.CommitTS))
	buffer = apicodec.AppendVarint(buffer, apicodec.TagRejectReason, uint64(outcome.RejectReason))
	buffer = apicodec.EndField(apicodec.AppendString(buffer, apicodec.TagRejectedItem, outcome.ItemID), outcomeStart)
	return apicodec.EndField(apicodec.AppendVarint(buffer, apicodec.TagState, uint64(outcome.State)), resultStart)
}
