package clusterpin

import (
	"context"
	"fmt"
	"net"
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

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/dialing"
)

// Pin is the cluster of a set of connections. Before the first call it surveys their gateways, and adopts
// the cluster on which all that answer agree. That never changes afterwards.
type Pin struct {
	surveyTimeout time.Duration
	connections   []*grpc.ClientConn
	addresses     []string
	names         []*dialing.Name

	id         atomic.Pointer[string]
	isSurveyed atomic.Bool
	surveys    singleflight.Group
}

// New returns a Pin that waits up to surveyTimeout for a silent gateway.
func New(surveyTimeout time.Duration) *Pin { return &Pin{surveyTimeout: surveyTimeout} }

// Dial returns a connection whose calls name the cluster. Every Dial must precede the first call.
func (p *Pin) Dial(address string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	connection, name, err := dialing.NewGRPCClient(address, append(options, grpc.WithChainUnaryInterceptor(p.invokeCall), grpc.WithChainStreamInterceptor(p.openStream))...)
	if err == nil {
		p.connections, p.addresses, p.names = append(p.connections, connection), append(p.addresses, address), append(p.names, name)
	}
	return connection, err
}

// LeaveRemovedAddress moves connection, a result of Dial, if its host name no longer has peer's IP address. It moves
// only to gateways that report the cluster's ID, because one below version 3 would not refuse another cluster's calls.
func (p *Pin) LeaveRemovedAddress(ctx context.Context, connection *grpc.ClientConn, peer net.Addr) {
	name, expectedID := p.names[slices.Index(p.connections, connection)], p.GetID()
	if name == nil || expectedID == UnknownID {
		return
	}
	name.LeaveRemovedAddress(ctx, peer, func(probe *grpc.ClientConn) bool {
		ctx, cancel := context.WithTimeout(ctx, p.surveyTimeout)
		defer cancel()
		return p.fetchID(ctx, probe) == expectedID
	})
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

// surveyCall marks a call that asks for a gateway's cluster.
type surveyCall struct{ grpc.EmptyCallOption }

func (p *Pin) invokeCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	isExempt := method == healthpb.Health_Check_FullMethodName
	for _, option := range options {
		_, isSurvey := option.(surveyCall)
		isExempt = isExempt || isSurvey
	}
	if isExempt {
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

func (p *Pin) openStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if err := p.surveyOnce(ctx); err != nil {
		return nil, err
	}
	// A refusal would name the cluster too, but only after messages have been sent.
	if p.GetID() == UnknownID {
		if id, _ := p.fetchHealthID(ctx, connection); id != UnknownID {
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
	if len(p.connections) == 1 || p.GetID() != UnknownID {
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
	ids := make([]string, len(p.connections))
	var requests sync.WaitGroup
	for index, connection := range p.connections {
		requests.Go(func() { ids[index] = p.fetchID(ctx, connection) })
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
				p.addresses[firstIndex], ids[firstIndex], p.addresses[index], id))
		}
	}
	if firstIndex >= 0 {
		p.id.CompareAndSwap(nil, &ids[firstIndex])
	}
	p.isSurveyed.Store(true)
	return nil
}

// fetchID returns UnknownID if the gateway does not report its cluster.
func (p *Pin) fetchID(ctx context.Context, connection *grpc.ClientConn) string {
	id, isOldGateway := p.fetchHealthID(ctx, connection)
	if isOldGateway {
		// An item ID limits the status to one shard.
		response, _ := jorvikv1.NewAdminServiceClient(connection).GetStatus(ctx, &jorvikv1.GetStatusRequest{ItemId: "item"}, surveyCall{})
		if response.GetClusterId() != "" {
			return response.ClusterId
		}
	}
	return id
}

// fetchHealthID returns the ID in the header of a health check's response, which gateways below version 3 omit.
func (p *Pin) fetchHealthID(ctx context.Context, connection *grpc.ClientConn) (id string, isOldGateway bool) {
	ctx, cancel := context.WithTimeout(ctx, p.surveyTimeout)
	defer cancel()
	var header metadata.MD
	_, err := healthpb.NewHealthClient(connection).Check(ctx, &healthpb.HealthCheckRequest{}, grpc.Header(&header))
	if ids := header.Get(Header); len(ids) > 0 {
		return ids[0], false
	}
	return UnknownID, err == nil
}
