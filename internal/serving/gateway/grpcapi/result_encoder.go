package grpcapi

import (
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// maxEchoedIDSize admits order IDs that are invalid only for their length.
const maxEchoedIDSize = 4 * jorvikv1.MaxIdentifierSize

// resultEncoder reuses its messages. SendMsg has serialized a response when it
// returns, since the server has no stats handler or tracing that would keep it.
type resultEncoder struct {
	response jorvikv1.PlaceOrdersResponse
	messages []*resultMessages
}

type resultMessages struct {
	result  jorvikv1.PlaceOrderResult
	outcome jorvikv1.Outcome
}

func (e *resultEncoder) buildResponse(results []placementResult) *jorvikv1.PlaceOrdersResponse {
	for len(e.messages) < len(results) {
		e.messages = append(e.messages, new(resultMessages))
	}
	// Unused messages must not keep the memory of old batches alive.
	for index := len(results); index < len(e.response.Results); index++ {
		e.messages[index].result.OrderId = ""
	}
	e.response.Results = e.response.Results[:0]
	for index := range results {
		e.response.Results = append(e.response.Results, e.messages[index].fill(&results[index]))
	}
	return &e.response
}

func (m *resultMessages) fill(result *placementResult) *jorvikv1.PlaceOrderResult {
	m.result = jorvikv1.PlaceOrderResult{OrderId: result.getRequest().OrderId, Sequence: result.batch.firstSequence + uint64(result.index)}
	if result.err == nil {
		m.result.Outcome, m.result.State = result.outcome.CopyTo(&m.outcome), result.outcome.State
		return &m.result
	}
	failure := status.Convert(result.err)
	m.result.ErrorCode, m.result.ErrorMessage = int32(failure.Code()), failure.Message()
	m.result.OrderId = schema.GetEchoedID(m.result.OrderId, maxEchoedIDSize)
	return &m.result
}
