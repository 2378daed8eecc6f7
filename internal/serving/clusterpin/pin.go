package clusterpin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/network/dialing"
)

// Pin is the cluster of a set of connections. Before the first call it surveys their gateways, and adopts
// the cluster on which all that answer agree. That never changes afterwards.
type Pin struct {
	surveyTimeout time.Duration

	mutex     sync.Mutex
	endpoints []endpoint

	id         atomic.Pointer[string]
	isSurveyed atomic.Bool
	surveys    singleflight.Group
}

// endpoint is an open result of Dial.
type endpoint struct {
	address    string
	connection *grpc.ClientConn
}

// New returns a Pin that waits up to surveyTimeout for a silent gateway.
func New(surveyTimeout time.Duration) *Pin { return &Pin{surveyTimeout: surveyTimeout} }

// Dial returns a connection whose calls name the cluster. scheme selects gRPC's resolver for address.
func (p *Pin) Dial(scheme, address string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	options = append(slices.Clip(options), grpc.WithChainUnaryInterceptor(p.invokeCall), grpc.WithChainStreamInterceptor(p.openStream))
	connection, err := grpc.NewClient(dialing.FormatGRPCTarget(scheme, address), options...)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endpoints = append(p.endpoints, endpoint{address, connection})
	return connection, nil
}

// CloseConnection closes a result of Dial, and excludes it from later surveys.
func (p *Pin) CloseConnection(connection *grpc.ClientConn) {
	_ = connection.Close() // It fails only when called twice.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endpoints = slices.DeleteFunc(p.endpoints, func(each endpoint) bool { return each.connection == connection })
}

func (p *Pin) listEndpoints() []endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.endpoints)
}

// GetID returns the cluster's ID, or UnknownID.
func (p *Pin) GetID() string {
	if id := p.id.Load(); id != nil {
		return *id
	}
	return UnknownID
}

// IsForeign reports whether header, that of a health check's response, names another cluster.
func (p *Pin) IsForeign(header metadata.MD) bool {
	ids, expectedID := header.Get(Header), p.GetID()
	return len(ids) > 0 && ids[0] != UnknownID && expectedID != UnknownID && ids[0] != expectedID
}

func (p *Pin) invokeCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if method == healthpb.Health_Check_FullMethodName {
		return invoke(ctx, method, request, response, connection, options...)
	}
	if err := p.surveyOnce(ctx); err != nil {
		return err
	}
	for {
		expectedID := p.GetID()
		err := invoke(metadata.AppendToOutgoingContext(ctx, Header, expectedID), method, request, response, connection, options...)
		actualID, isRefusal := ParseRefusal(err)
		if !isRefusal || expectedID != UnknownID || actualID == UnknownID {
			return err
		}
		if err := p.adoptID(ctx, actualID); err != nil {
			return err
		}
	}
}

func (p *Pin) openStream(
	ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if err := p.surveyOnce(ctx); err != nil {
		return nil, err
	}
	// A refusal would name the cluster too, but only after messages have been sent.
	if p.GetID() == UnknownID {
		if id := p.fetchID(ctx, connection); id != UnknownID {
			if err := p.adoptID(ctx, id); err != nil {
				return nil, err
			}
		}
	}
	expectedID := p.GetID()
	stream, err := open(metadata.AppendToOutgoingContext(ctx, Header, expectedID), description, connection, method, options...)
	if err != nil || expectedID != UnknownID {
		return stream, err
	}
	return adoptingStream{stream, func(id string) error { return p.adoptID(ctx, id) }}, nil
}

// adoptingStream adopts the cluster that its refusal names, because no health check may reach the same gateway.
type adoptingStream struct {
	grpc.ClientStream
	adoptID func(id string) error
}

func (s adoptingStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if actualID, isRefusal := ParseRefusal(err); isRefusal && actualID != UnknownID {
		// The refusal shows that the stream had no effect. After a conflict, the next stream is refused too.
		_ = s.adoptID(actualID)
	}
	return err
}

// adoptID adopts id, which one gateway has reported, unless a survey finds another.
func (p *Pin) adoptID(ctx context.Context, id string) error {
	if err := p.awaitSurvey(ctx); err != nil {
		return err
	}
	p.id.CompareAndSwap(nil, &id)
	return nil
}

func (p *Pin) surveyOnce(ctx context.Context) error {
	if p.isSurveyed.Load() {
		return nil
	}
	return p.awaitSurvey(ctx)
}

// awaitSurvey shares one survey among its callers. It outlasts ctx, so that calls with short deadlines get past it.
func (p *Pin) awaitSurvey(ctx context.Context) error {
	if p.GetID() != UnknownID || len(p.listEndpoints()) == 1 {
		return nil
	}
	select {
	case result := <-p.surveys.DoChan("", func() (any, error) { return nil, p.surveyGateways(context.WithoutCancel(ctx)) }):
		return result.Err
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

func (p *Pin) surveyGateways(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, p.surveyTimeout)
	defer cancel()
	endpoints := p.listEndpoints()
	ids := make([]string, len(endpoints))
	var requests sync.WaitGroup
	for index, each := range endpoints {
		requests.Go(func() { ids[index] = p.fetchID(ctx, each.connection) })
	}
	requests.Wait()
	firstIndex := -1
	for index, id := range ids {
		switch {
		case id == UnknownID:
		case firstIndex < 0:
			firstIndex = index
		case id != ids[firstIndex]:
			return NewMismatchError(codes.PermissionDenied, fmt.Sprintf("%s serves cluster %s, and %s serves cluster %s; list the gateways of one cluster",
				endpoints[firstIndex].address, ids[firstIndex], endpoints[index].address, id))
		}
	}
	if firstIndex >= 0 {
		p.id.CompareAndSwap(nil, &ids[firstIndex])
	}
	p.isSurveyed.Store(true)
	return nil
}

// fetchID returns the ID in the header of a health check's response, or UnknownID.
func (p *Pin) fetchID(ctx context.Context, connection *grpc.ClientConn) string {
	ctx, cancel := context.WithTimeout(ctx, p.surveyTimeout)
	defer cancel()
	var header metadata.MD
	_, _ = healthpb.NewHealthClient(connection).Check(ctx, &healthpb.HealthCheckRequest{}, grpc.Header(&header))
	if ids := header.Get(Header); len(ids) > 0 {
		return ids[0]
	}
	return UnknownID
}
