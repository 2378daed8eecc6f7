package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// itemStream is a WatchItems call that is replaced after maxFeedSilence without a response. Unchanged
// items are as silent as a paused gateway behind a load balancer, but a new call is answered at once.
type itemStream struct {
	ctx     context.Context
	gateway *gateway
	request *jorvikv1.WatchItemsRequest

	call *itemCall
	// previous is a copy of the last response, which the consumer may modify.
	previous *jorvikv1.WatchItemsResponse
}

// itemCall is one WatchItems call. err is valid once responses is closed.
type itemCall struct {
	responses chan *jorvikv1.WatchItemsResponse
	err       error
	cancel    context.CancelFunc
}

func (s *itemStream) startCall() *itemCall {
	ctx, cancel := context.WithCancel(s.ctx)
	call := &itemCall{responses: make(chan *jorvikv1.WatchItemsResponse), cancel: cancel}
	go func() {
		defer close(call.responses)
		stream, err := jorvikv1.NewCatalogServiceClient(s.gateway.connection).WatchItems(ctx, s.request)
		for err == nil {
			var response *jorvikv1.WatchItemsResponse
			if response, err = stream.Recv(); err == nil {
				select {
				case call.responses <- response:
				case <-ctx.Done(): // The next Recv reports it.
				}
			}
		}
		call.err = err
	}()
	return call
}

// receiveChange returns the next response whose items differ from the previous response's.
func (s *itemStream) receiveChange() (*jorvikv1.WatchItemsResponse, error) {
	isEqual := func(a, b *jorvikv1.Item) bool { return proto.Equal(a, b) }
	for {
		var response *jorvikv1.WatchItemsResponse
		select {
		case response = <-s.call.responses:
			if response == nil {
				return nil, s.call.err
			}
		case <-time.After(maxFeedSilence):
			response = s.replaceCall()
		}
		if response != nil && (s.previous == nil || !slices.EqualFunc(s.previous.Items, response.Items, isEqual)) {
			s.previous = proto.CloneOf(response)
			return response, nil
		}
	}
}

// replaceCall returns the first response of a new call, which then replaces the current one. It keeps
// the current call if that responds first, or if the new one fails, as at a gateway's limit on streams.
func (s *itemStream) replaceCall() (response *jorvikv1.WatchItemsResponse) {
	other := s.startCall()
	select {
	case response = <-s.call.responses:
	case response = <-other.responses:
		if response != nil {
			s.call, other = other, s.call
		}
	case <-time.After(maxFeedSilence):
	}
	other.cancel()
	return response
}
