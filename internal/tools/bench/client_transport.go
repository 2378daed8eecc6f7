package bench

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// clientTransport sends orders through the Go client, which chooses the gateway of each.
type clientTransport struct {
	sender  *sender
	request jorvikv1.PlaceOrderRequest
	order   order
}

func (t *clientTransport) submit(sends []send) {
	for _, s := range sends {
		t.sender.generate(int64(s.index), &t.order)
		t.sender.fillRequest(&t.order, &t.request)
		t.sender.client.PlaceOrderAsync(&t.request, func(result client.Result) {
			if result.Err == nil {
				t.sender.handleReplies([]reply{{send: s, outcome: result.Outcome}})
			} else if t.sender.ctx.Err() == nil {
				t.sender.handleReplies([]reply{newErrorReply(s, convertClientError(result))})
			}
		})
	}
}

func (t *clientTransport) close() {}

// convertClientError gives the client's own timeout the code of an unknown result.
func convertClientError(result client.Result) error {
	if errors.Is(result.Err, context.DeadlineExceeded) {
		return status.Error(codes.DeadlineExceeded, result.Err.Error())
	}
	return result.Err
}

// openClient turns the client's retries off, so that every refusal and unknown counts as a miss.
func (r *run) openClient() (err error) {
	config := r.Connection
	config.Timeout = gatewaypool.CallTimeout
	if r.callClient, err = client.New(config); err != nil {
		return err
	}
	config.DisableRetries = true
	r.client, err = client.New(config)
	return err
}
