package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

type placedOrder struct {
	commitTS uint64
	amount   int64
}

// gateway keeps only what the answers during a measurement need.
type gateway struct {
	jorvikv1.UnimplementedOrderServiceServer
	jorvikv1.UnimplementedCatalogServiceServer

	mutex  sync.Mutex
	clock  uint64
	items  map[string]*jorvikv1.Item
	orders map[uint64]placedOrder // By the hash of the ID.
}

// serveGateway prints its address, and serves until its standard input ends.
func serveGateway() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	g := &gateway{items: map[string]*jorvikv1.Item{}, orders: map[uint64]placedOrder{}}
	const windowSize = 16 << 20
	server := grpc.NewServer(grpc.ForceServerCodecV2(jorvikv1.Codec{}), grpc.NumStreamWorkers(64),
		grpc.StaticStreamWindowSize(windowSize), grpc.StaticConnWindowSize(windowSize))
	jorvikv1.RegisterOrderServiceServer(server, g)
	jorvikv1.RegisterCatalogServiceServer(server, g)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	fmt.Println(listener.Addr())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		server.Stop()
	}()
	return server.Serve(listener)
}

// lock acquires the mutex and advances the clock.
func (g *gateway) lock() (unlock func()) {
	g.mutex.Lock()
	g.clock = max(g.clock+1, uint64(keyspace.NewTimestamp(time.Now())))
	return g.mutex.Unlock
}

func (g *gateway) GetOutcome(context.Context, *jorvikv1.GetOutcomeRequest) (*jorvikv1.GetOutcomeResponse, error) {
	return nil, status.Error(codes.NotFound, "this gateway keeps no outcomes")
}

func (g *gateway) CreateItems(_ context.Context, request *jorvikv1.CreateItemsRequest) (*jorvikv1.CreateItemsResponse, error) {
	defer g.lock()()
	for _, item := range request.Items {
		item.TotalSupplied, g.items[item.ItemId] = item.Stock, item
	}
	return &jorvikv1.CreateItemsResponse{}, nil
}

func (g *gateway) copyItem(itemID string) *jorvikv1.Item {
	item := g.items[itemID]
	return &jorvikv1.Item{ItemId: itemID, Stock: item.Stock, TotalSupplied: item.TotalSupplied}
}

func (g *gateway) GetItem(_ context.Context, request *jorvikv1.GetItemRequest) (*jorvikv1.Item, error) {
	defer g.lock()()
	return g.copyItem(request.ItemId), nil
}

func (g *gateway) BatchGetItems(ctx context.Context, request *jorvikv1.BatchGetItemsRequest) (*jorvikv1.BatchGetItemsResponse, error) {
	snapshot, err := g.ReadSnapshot(ctx, &jorvikv1.ReadSnapshotRequest{ItemIds: request.ItemIds})
	return &jorvikv1.BatchGetItemsResponse{Items: snapshot.GetItems()}, err
}

func (g *gateway) ReadSnapshot(_ context.Context, request *jorvikv1.ReadSnapshotRequest) (*jorvikv1.ReadSnapshotResponse, error) {
	defer g.lock()()
	response := &jorvikv1.ReadSnapshotResponse{SnapshotTs: g.clock, Accounts: []*jorvikv1.Account{{}}, Coupons: []*jorvikv1.Coupon{{}}}
	for _, itemID := range request.ItemIds {
		response.Items = append(response.Items, g.copyItem(itemID))
	}
	return response, nil
}

func (g *gateway) PlaceOrders(stream jorvikv1.OrderService_PlaceOrdersServer) error {
	for sequence := uint64(0); ; {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		response, results := &jorvikv1.PlaceOrdersResponse{}, make([]jorvikv1.PlaceOrderResult, len(request.Orders))
		unlock := g.lock()
		outcome := &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, CommitTs: g.clock}
		for index, order := range request.Orders {
			for _, line := range order.Lines {
				g.items[line.ItemId].Stock -= line.Quantity
			}
			if *keepsOrders {
				g.orders[xxhash.Sum64String(order.OrderId)] = placedOrder{g.clock, order.Amount}
			}
			result := &results[index]
			result.OrderId, result.Sequence, result.Outcome, result.State = order.OrderId, sequence, outcome, jorvikv1.OrderState_ORDER_STATE_HELD
			response.Results = append(response.Results, result)
			sequence++
		}
		unlock()
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// BatchCaptureOrders returns orders of a realistic size.
func (g *gateway) BatchCaptureOrders(_ context.Context, request *jorvikv1.BatchCaptureOrdersRequest) (*jorvikv1.BatchCaptureOrdersResponse, error) {
	defer g.lock()()
	const state = jorvikv1.OrderState_ORDER_STATE_CAPTURED
	response, now, lines := &jorvikv1.BatchCaptureOrdersResponse{}, timestamppb.Now(), []*jorvikv1.OrderLine{{ItemId: "cost-item-100", Quantity: 1}}
	for _, orderID := range request.OrderIds {
		placed := g.orders[xxhash.Sum64String(orderID)]
		response.Results = append(response.Results, &jorvikv1.BatchResult{OrderId: orderID, State: state, Order: &jorvikv1.Order{
			OrderId: orderID, ShopperId: "cost-u1000000", Lines: lines, CouponCode: "cost-0123456789abc", Amount: placed.amount,
			CommitTs: placed.commitTS, State: state, StateCommitTs: g.clock, PlacedAt: now, ExpiresAt: now,
		}})
	}
	return response, nil
}

func (g *gateway) CaptureOrder(ctx context.Context, request *jorvikv1.CaptureOrderRequest) (*jorvikv1.CaptureOrderResponse, error) {
	response, err := g.BatchCaptureOrders(ctx, &jorvikv1.BatchCaptureOrdersRequest{OrderIds: []string{request.OrderId}})
	return &jorvikv1.CaptureOrderResponse{Order: response.Results[0].Order}, err
}
