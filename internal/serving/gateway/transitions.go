package gateway

import (
	"context"

	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/traffic"
)

// invokeTransition serves the capture or cancellation of one order, and adds its answer to counter.
func invokeTransition[Request, Response any](
	ctx context.Context, g *Gateway, counter *traffic.TransitionCounter, method asyncMethod[Request, Response], request Request,
) (*Response, error) {
	response, err := invokeWrite(ctx, g, security.RoleOrder, method, request)
	counter.AddAnswers(status.Code(err), 1)
	return response, err
}

// invokeTransitionBatch is invokeTransition for a batch.
func invokeTransitionBatch[Request order.BatchRequest](
	ctx context.Context, g *Gateway, counter *traffic.TransitionCounter, method asyncMethod[Request, order.BatchReply], request Request,
) (*order.BatchReply, error) {
	reply, err := invokeWrite(ctx, g, security.RoleOrder, method, request)
	if err != nil {
		counter.AddAnswers(status.Code(err), len(request.GetOrderIds()))
		return nil, err
	}
	reply.CountCodes(counter.AddAnswers)
	return reply, nil
}
