package client

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// BatchCaptureOrders is CaptureOrder for up to 10,000 orders, each in its own transaction. It returns one result
// per ID, in their order, and repeats those that are refused or unanswered until Config.Timeout.
// The ErrorCode of a result whose effect is then unknown is codes.Unavailable.
func (c *Client) BatchCaptureOrders(ctx context.Context, orderIDs []string) ([]*jorvikv1.BatchResult, error) {
	return c.runBatch(ctx, orderIDs, func(ctx context.Context, remaining []string) ([]*jorvikv1.BatchResult, error) {
		response, err := c.orderService.BatchCaptureOrders(ctx, &jorvikv1.BatchCaptureOrdersRequest{OrderIds: remaining}, writeCall{})
		return response.GetResults(), err
	})
}

// BatchCancelOrders is BatchCaptureOrders for CancelOrder.
func (c *Client) BatchCancelOrders(ctx context.Context, orderIDs []string) ([]*jorvikv1.BatchResult, error) {
	return c.runBatch(ctx, orderIDs, func(ctx context.Context, remaining []string) ([]*jorvikv1.BatchResult, error) {
		response, err := c.orderService.BatchCancelOrders(ctx, &jorvikv1.BatchCancelOrdersRequest{OrderIds: remaining}, writeCall{})
		return response.GetResults(), err
	})
}

func (c *Client) runBatch(ctx context.Context, orderIDs []string, send func(context.Context, []string) ([]*jorvikv1.BatchResult, error)) ([]*jorvikv1.BatchResult, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	results, err := send(ctx, orderIDs)
	isOpen := func(result *jorvikv1.BatchResult) bool { return c.canRetry(codes.Code(result.ErrorCode), 1) }
	for failureCount := 1; slices.ContainsFunc(results, isOpen) && sleep(ctx, getBackoff(codes.ResourceExhausted, failureCount)); failureCount++ {
		var indexes []int
		var remaining []string
		for index, result := range results {
			if isOpen(result) {
				indexes, remaining = append(indexes, index), append(remaining, result.OrderId)
			}
		}
		repeated, err := send(ctx, remaining)
		if err != nil || len(repeated) != len(remaining) {
			break
		}
		for position, index := range indexes {
			results[index] = repeated[position]
		}
	}
	// A later refusal says nothing about an earlier send, of which the stub may have made several.
	for _, result := range results {
		if isOpen(result) {
			result.ErrorCode = int32(codes.Unavailable)
		}
	}
	return results, err
}

func (c *Client) captureTogether(ctx context.Context, orderIDs []string) ([]answer[*jorvikv1.Order], error) {
	var response jorvikv1.BatchCaptureOrdersResponse
	err := c.sendOnce(ctx, jorvikv1.OrderService_BatchCaptureOrders_FullMethodName, &jorvikv1.BatchCaptureOrdersRequest{OrderIds: orderIDs, IncludeOrders: true}, &response)
	return convertResults(response.Results, (*jorvikv1.BatchResult).GetOrder), err
}

func (c *Client) cancelTogether(ctx context.Context, orderIDs []string) ([]answer[*jorvikv1.CancelOrderResponse], error) {
	var response jorvikv1.BatchCancelOrdersResponse
	err := c.sendOnce(ctx, jorvikv1.OrderService_BatchCancelOrders_FullMethodName, &jorvikv1.BatchCancelOrdersRequest{OrderIds: orderIDs, IncludeOrders: true}, &response)
	return convertResults(response.Results, func(result *jorvikv1.BatchResult) *jorvikv1.CancelOrderResponse {
		return &jorvikv1.CancelOrderResponse{Order: result.Order, Outcome: result.Outcome}
	}), err
}

func convertResults[Response any](results []*jorvikv1.BatchResult, getResponse func(*jorvikv1.BatchResult) Response) []answer[Response] {
	answers := make([]answer[Response], len(results))
	for index, result := range results {
		if answers[index].err = status.Error(codes.Code(result.ErrorCode), result.ErrorMessage); answers[index].err == nil {
			answers[index].response = getResponse(result)
		}
	}
	return answers
}
