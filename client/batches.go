package client

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/apicodec"
)

// BatchCaptureOrders is CaptureOrder for up to 10,000 orders, each in its own transaction. It returns one result
// per ID, in their order, and repeats those that are refused or unanswered until Config.Timeout.
// The ErrorCode of a result whose effect is then unknown is codes.Unavailable.
func (c *Client) BatchCaptureOrders(ctx context.Context, orderIDs []string) ([]*jorvikv1.BatchResult, error) {
	return c.runBatch(ctx, jorvikv1.OrderService_CaptureOrder_FullMethodName, orderIDs,
		func(ctx context.Context, remaining []string, option writeCall) ([]*jorvikv1.BatchResult, error) {
			response, err := c.orderService.BatchCaptureOrders(ctx, &jorvikv1.BatchCaptureOrdersRequest{OrderIds: remaining}, option)
			return response.GetResults(), err
		})
}

// BatchCancelOrders is BatchCaptureOrders for CancelOrder.
func (c *Client) BatchCancelOrders(ctx context.Context, orderIDs []string) ([]*jorvikv1.BatchResult, error) {
	return c.runBatch(ctx, jorvikv1.OrderService_CancelOrder_FullMethodName, orderIDs,
		func(ctx context.Context, remaining []string, option writeCall) ([]*jorvikv1.BatchResult, error) {
			response, err := c.orderService.BatchCancelOrders(ctx, &jorvikv1.BatchCancelOrdersRequest{OrderIds: remaining}, option)
			return response.GetResults(), err
		})
}

type batchSender func(ctx context.Context, orderIDs []string, option writeCall) ([]*jorvikv1.BatchResult, error)

// runBatch sends orderIDs, each of which gets the answer of singleMethod.
func (c *Client) runBatch(ctx context.Context, singleMethod string, orderIDs []string, send batchSender) ([]*jorvikv1.BatchResult, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	batch := batchCall{client: c, orderIDs: orderIDs, results: make([]*jorvikv1.BatchResult, len(orderIDs)), isAmbiguous: make([]bool, len(orderIDs))}
	if err := batch.sendOpenOrders(ctx, send); err != nil {
		return nil, err
	}
	for failureCount := 1; slices.ContainsFunc(batch.results, batch.isOpen) && sleep(ctx, getBackoff(codes.ResourceExhausted, failureCount)); failureCount++ {
		if batch.sendOpenOrders(ctx, send) != nil {
			break
		}
	}
	for index, result := range batch.results {
		// Every gateway refuses a malformed ID.
		code := codes.Code(result.ErrorCode)
		isSettled := code == codes.OK || code == codes.InvalidArgument || settlesEarlierSends(singleMethod, code)
		if batch.isOpen(result) || batch.isAmbiguous[index] && !isSettled {
			result.ErrorCode = int32(codes.Unavailable)
		}
	}
	return batch.results, nil
}

// batchCall is the state of a batch across its sends. Its slices have an element for each order.
type batchCall struct {
	client      *Client
	orderIDs    []string
	results     []*jorvikv1.BatchResult
	isAmbiguous []bool // A send was neither refused nor answered, and so may take effect.
}

func (b *batchCall) isOpen(result *jorvikv1.BatchResult) bool {
	return result == nil || b.client.canRetry(codes.Code(result.ErrorCode), 1)
}

func (b *batchCall) sendOpenOrders(ctx context.Context, send batchSender) error {
	var indexes []int
	for index, result := range b.results {
		if b.isOpen(result) {
			indexes = append(indexes, index)
		}
	}
	remaining := make([]string, len(indexes))
	for position, index := range indexes {
		remaining[position] = b.orderIDs[index]
	}
	var isAmbiguous bool
	results, err := send(ctx, remaining, writeCall{isAmbiguous: &isAmbiguous})
	if err == nil && len(results) != len(remaining) {
		isAmbiguous, err = true, wrapUnknown(newResultCountError(len(results), len(remaining)))
	}
	for position, index := range indexes {
		b.isAmbiguous[index] = b.isAmbiguous[index] || isAmbiguous
		if err == nil {
			code := codes.Code(results[position].ErrorCode)
			b.results[index], b.isAmbiguous[index] = results[position], b.isAmbiguous[index] || code != codes.OK && mayTakeEffect(code)
		}
	}
	return err
}

func newResultCountError(resultCount, requestCount int) error {
	return status.Errorf(codes.Internal, "the gateway gave %d results for %d requests", resultCount, requestCount)
}

func (c *Client) captureTogether(ctx context.Context, orderIDs []string) ([]answer[*jorvikv1.Order], error) {
	var results apicodec.BatchResults
	err := c.sendOnce(ctx, jorvikv1.OrderService_BatchCaptureOrders_FullMethodName, &jorvikv1.BatchCaptureOrdersRequest{OrderIds: orderIDs, IncludeOrders: true}, &results)
	return convertResults(results, (*jorvikv1.BatchResult).GetOrder), err
}

func (c *Client) cancelTogether(ctx context.Context, orderIDs []string) ([]answer[*jorvikv1.CancelOrderResponse], error) {
	var results apicodec.BatchResults
	err := c.sendOnce(ctx, jorvikv1.OrderService_BatchCancelOrders_FullMethodName, &jorvikv1.BatchCancelOrdersRequest{OrderIds: orderIDs, IncludeOrders: true}, &results)
	return convertResults(results, func(result *jorvikv1.BatchResult) *jorvikv1.CancelOrderResponse {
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
