package referencestore

import (
	"context"

	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// BatchPlaceOrders implements OrderService.
func (s *Store) BatchPlaceOrders(ctx context.Context, request *jorvikv1.BatchPlaceOrdersRequest) (*jorvikv1.BatchPlaceOrdersResponse, error) {
	response := &jorvikv1.BatchPlaceOrdersResponse{}
	for index, placed := range request.Orders {
		single, err := s.PlaceOrder(ctx, placed)
		failure := status.Convert(err)
		response.Results = append(response.Results, &jorvikv1.PlaceOrderResult{
			OrderId: placed.OrderId, Sequence: uint64(index), Outcome: single.GetOutcome(), State: single.GetState(),
			ErrorCode: int32(failure.Code()), ErrorMessage: failure.Message(),
		})
	}
	return response, nil
}

// BatchCaptureOrders implements OrderService.
func (s *Store) BatchCaptureOrders(ctx context.Context, request *jorvikv1.BatchCaptureOrdersRequest) (*jorvikv1.BatchCaptureOrdersResponse, error) {
	response := &jorvikv1.BatchCaptureOrdersResponse{}
	for _, orderID := range request.OrderIds {
		single, err := s.CaptureOrder(ctx, &jorvikv1.CaptureOrderRequest{OrderId: orderID})
		response.Results = append(response.Results, newBatchResult(orderID, single.Order, err, request.IncludeOrders))
	}
	return response, nil
}

// BatchCancelOrders implements OrderService.
func (s *Store) BatchCancelOrders(ctx context.Context, request *jorvikv1.BatchCancelOrdersRequest) (*jorvikv1.BatchCancelOrdersResponse, error) {
	response := &jorvikv1.BatchCancelOrdersResponse{}
	for _, orderID := range request.OrderIds {
		single, err := s.CancelOrder(ctx, &jorvikv1.CancelOrderRequest{OrderId: orderID})
		result := newBatchResult(orderID, single.Order, err, request.IncludeOrders)
		if err == nil {
			result.Outcome = single.Outcome
		}
		response.Results = append(response.Results, result)
	}
	return response, nil
}

func newBatchResult(orderID string, order *jorvikv1.Order, err error, includesOrder bool) *jorvikv1.BatchResult {
	failure := status.Convert(err)
	result := &jorvikv1.BatchResult{OrderId: orderID, State: order.GetState(), ErrorCode: int32(failure.Code()), ErrorMessage: failure.Message()}
	if includesOrder {
		result.Order = order
	}
	return result
}
