package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// itemStream is a WatchItems call that is replaced after maxFeedSilence without a response. A gateway below version 3
// sends no heartbeats, so its unchanged items are as silent as a paused gateway, but a new call is answered at once.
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
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(s.ctx, jorvikv1.HeartbeatHeader, "1"))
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
		response, err := s.receiveResponse()
		if err != nil {
			return nil, err
		}
		if !response.IsHeartbeat() && (s.previous == nil || !slices.EqualFunc(s.previous.Items, response.Items, isEqual)) {
			s.previous = proto.CloneOf(response)
			return response, nil
		}
	}
}

func (s *itemStream) receiveResponse() (*jorvikv1.WatchItemsResponse, error) {
	select {
	case response := <-s.call.responses:
		return s.call.getResult(response)
	case <-time.After(maxFeedSilence):
		return s.replaceCall()
	}
}

// getResult takes a value that was received from c.responses.
func (c *itemCall) getResult(response *jorvikv1.WatchItemsResponse) (*jorvikv1.WatchItemsResponse, error) {
	if response == nil {
		return nil, c.err
	}
	return response, nil
}

// replaceCall returns the first result of a new call, which then replaces the current one, unless that responds
// first. A failure of the new call ends the stream, because nothing then shows that the last response is current.
func (s *itemStream) replaceCall() (*jorvikv1.WatchItemsResponse, error) {
	other := s.startCall()
	defer func() { other.cancel() }()
	select {
	case response := <-s.call.responses:
		return s.call.getResult(response)
	case response := <-other.responses:
		s.call, other = other, s.call
		return s.call.getResult(response)
	case <-time.After(maxFeedSilence):
		return nil, status.Errorf(codes.Unavailable, "the gateway at %s has not responded to WatchItems for %v", s.gateway.address, 2*maxFeedSilence)
	}
}
