package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/traffic"
)

// maxErrorMessagesSize keeps the reply to a batch below 4 MiB. Its other fields take less than 3 MiB.
const maxErrorMessagesSize = 1 << 20

// placeOrders places requests for caller, which must record their answers.
func (g *Gateway) placeOrders(caller *budget.Caller, requests []*jorvikv1.PlaceOrderRequest, finish func(int, order.Outcome, error)) {
	byteCount := 0
	for _, request := range requests {
		byteCount += request.SizeVT()
	}
	g.orders.PlaceOrders(&order.DecodedPlacements{Requests: requests, Finish: finish}, caller.TakeQuota(len(requests), byteCount))
}

func (g *Gateway) recordAnswer(tally *traffic.Tally, request *jorvikv1.PlaceOrderRequest, kind traffic.ResultKind, receivedAt time.Time) {
	if tally.AddAnswer(kind, receivedAt) {
		g.traffic.SampleItems(request)
	}
}

// placeAuthorizedOrder is PlaceOrder without the check of the token.
func (g *Gateway) placeAuthorizedOrder(ctx context.Context, request *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResponse, error) {
	return runWrite(ctx, g, func(request *jorvikv1.PlaceOrderRequest, done func(*jorvikv1.PlaceOrderResponse, error)) {
		caller, receivedAt := budget.GetCall(ctx).Caller, time.Now()
		g.placeOrders(caller, []*jorvikv1.PlaceOrderRequest{request}, func(_ int, outcome order.Outcome, err error) {
			tally := g.traffic.BeginTally()
			g.recordAnswer(&tally, request, traffic.ClassifyResult(&outcome, err), receivedAt)
			caller.RecordAnswers(tally.CountAnswers())
			if tally.Commit(); err != nil {
				done(nil, err)
				return
			}
			done(outcome.BuildPlacementResponse(), nil)
		})
	}, request)
}

func (s orderServer) PlaceOrder(ctx context.Context, request *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResponse, error) {
	if err := s.policy.AuthorizeContext(ctx, security.RoleOrder); err != nil {
		return nil, err
	}
	return s.placeAuthorizedOrder(ctx, request)
}

// placementAnswer is the answer to one order of a batch.
type placementAnswer struct {
	outcome order.Outcome
	err     error
}

func (s orderServer) BatchPlaceOrders(ctx context.Context, request *jorvikv1.BatchPlaceOrdersRequest) (*jorvikv1.BatchPlaceOrdersResponse, error) {
	budget.GetCall(ctx).OrderCount = len(request.Orders)
	answers, err := invokeWrite(ctx, s.Gateway, security.RoleOrder, func(request *jorvikv1.BatchPlaceOrdersRequest, done func(*[]placementAnswer, error)) {
		s.placeBatch(ctx, request.Orders, done)
	}, request)
	if err != nil {
		return nil, err
	}
	return buildBatchPlacementResponse(request.Orders, *answers), nil
}

func (g *Gateway) placeBatch(ctx context.Context, requests []*jorvikv1.PlaceOrderRequest, done func(*[]placementAnswer, error)) {
	answers, receivedAt, lineCount := make([]placementAnswer, len(requests)), time.Now(), 0
	for _, request := range requests {
		lineCount += max(len(request.Lines), 1)
	}
	if err := schema.ValidateBatchSize("orders or lines", lineCount); err != nil || len(requests) == 0 {
		done(&answers, err)
		return
	}
	var finishedCount atomic.Int64
	caller := budget.GetCall(ctx).Caller
	g.placeOrders(caller, requests, func(index int, outcome order.Outcome, err error) {
		if answers[index] = (placementAnswer{outcome, err}); int(finishedCount.Add(1)) < len(requests) {
			return
		}
		tally := g.traffic.BeginTally()
		for index := range answers {
			g.recordAnswer(&tally, requests[index], traffic.ClassifyResult(&answers[index].outcome, answers[index].err), receivedAt)
		}
		tally.Commit()
		caller.RecordAnswers(tally.CountAnswers())
		done(&answers, nil)
	})
}

func buildBatchPlacementResponse(requests []*jorvikv1.PlaceOrderRequest, answers []placementAnswer) *jorvikv1.BatchPlaceOrdersResponse {
	response := &jorvikv1.BatchPlaceOrdersResponse{Results: make([]*jorvikv1.PlaceOrderResult, len(answers))}
	results, outcomes := make([]jorvikv1.PlaceOrderResult, len(answers)), make([]jorvikv1.Outcome, len(answers))
	messagesSize := 0
	for index := range answers {
		answer, result := &answers[index], &results[index]
		response.Results[index], result.OrderId, result.Sequence = result, requests[index].OrderId, uint64(index)
		if answer.err == nil {
			result.Outcome, result.State = answer.outcome.CopyTo(&outcomes[index]), answer.outcome.State
			continue
		}
		failure := status.Convert(answer.err)
		result.OrderId, result.ErrorCode = schema.GetEchoedID(result.OrderId, jorvikv1.MaxIdentifierSize), int32(failure.Code())
		if messagesSize += len(failure.Message()); messagesSize <= maxErrorMessagesSize {
			result.ErrorMessage = failure.Message()
		}
	}
	return response
}
