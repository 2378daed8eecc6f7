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

	call       jorvikv1.CatalogService_WatchItemsClient
	cancelCall context.CancelFunc
	// previous is a copy of the last response, which the consumer may modify.
	previous *jorvikv1.WatchItemsResponse
}

func (s *itemStream) open() (err error) {
	ctx, cancel := context.WithCancel(s.ctx)
	s.cancelCall = cancel
	s.call, err = jorvikv1.NewCatalogServiceClient(s.gateway.connection).WatchItems(ctx, s.request)
	return err
}

// receiveChange returns the next response whose items differ from the previous response's.
func (s *itemStream) receiveChange() (*jorvikv1.WatchItemsResponse, error) {
	isEqual := func(a, b *jorvikv1.Item) bool { return proto.Equal(a, b) }
	for {
		timer := time.AfterFunc(maxFeedSilence, s.cancelCall)
		response, err := s.call.Recv()
		// A call that has never responded is a failure, which counts toward Config.Timeout.
		if hasTimedOut := !timer.Stop(); hasTimedOut && s.previous != nil {
			if err = s.open(); err == nil {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		if s.previous == nil || !slices.EqualFunc(s.previous.Items, response.Items, isEqual) {
			s.previous = proto.CloneOf(response)
			return response, nil
		}
	}
}
