package grpcapi

import (
	"encoding/binary"
	"sync"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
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
	kind := traffic.ClassifyResult(outcome.Status, err)
	q.results = append(q.results, queuedResult{batch: batch, end: uint32(len(q.encoded)), index: uint16(index), kind: kind})
}

// The protobuf tags of PlaceOrdersResponse, PlaceOrderResult and Outcome.
const (
	tagResult = 1<<3 | bytesType

	tagResultOrderID = 1<<3 | bytesType
	tagSequence      = 2<<3 | varintType
	tagOutcome       = 3<<3 | bytesType
	tagErrorCode     = 4<<3 | varintType
	tagErrorMessage  = 5<<3 | bytesType
	tagState         = 6<<3 | varintType

	tagStatus       = 1<<3 | varintType
	tagCommitTS     = 2<<3 | varintType
	tagRejectReason = 3<<3 | varintType
	tagRejectedItem = 4<<3 | bytesType
)

// appendResult appends one element of PlaceOrdersResponse.results.
func appendResult(buffer []byte, orderID string, sequence uint64, outcome *order.Outcome, err error) []byte {
	buffer, resultStart := beginMessage(buffer, tagResult)
	if err != nil {
		failure := status.Convert(err)
		buffer = appendString(buffer, tagResultOrderID, schema.GetEchoedID(orderID, maxEchoedIDSize))
		buffer = appendVarint(appendVarint(buffer, tagSequence, sequence), tagErrorCode, uint64(failure.Code()))
		return endMessage(appendString(buffer, tagErrorMessage, failure.Message()), resultStart)
	}
	buffer = appendVarint(appendString(buffer, tagResultOrderID, orderID), tagSequence, sequence)
	buffer, outcomeStart := beginMessage(buffer, tagOutcome)
	buffer = appendVarint(appendVarint(buffer, tagStatus, uint64(outcome.Status)), tagCommitTS, uint64(outcome.CommitTS))
	buffer = appendString(appendVarint(buffer, tagRejectReason, uint64(outcome.RejectReason)), tagRejectedItem, outcome.ItemID)
	return endMessage(appendVarint(endMessage(buffer, outcomeStart), tagState, uint64(outcome.State)), resultStart)
}

func appendVarint(buffer []byte, tag, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(append(buffer, byte(tag)), value)
}

func appendString(buffer []byte, tag uint64, value string) []byte {
	if value == "" {
		return buffer
	}
	return wire.AppendBytes(append(buffer, byte(tag)), value)
}

// beginMessage starts a nested message, and reserves one byte for its size.
func beginMessage(buffer []byte, tag uint64) (extended []byte, start int) {
	return append(buffer, byte(tag), 0), len(buffer) + 2
}

// endMessage writes the size of the message that began at start, and moves the message if that needs more bytes.
func endMessage(buffer []byte, start int) []byte {
	size := uint64(len(buffer) - start)
	if growth := protowire.SizeVarint(size) - 1; growth > 0 {
		buffer = append(buffer, make([]byte, growth)...)
		copy(buffer[start+growth:], buffer[start:])
	}
	binary.PutUvarint(buffer[start-1:], size)
	return buffer
}

// encodedMessage is a protobuf encoding that jorvikv1.Codec copies as it is.
type encodedMessage []byte

func (m encodedMessage) SizeVT() int { return len(m) }

func (m encodedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, m), nil
}
