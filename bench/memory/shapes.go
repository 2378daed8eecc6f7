package main

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/apicodec"
)

// shapes start a load that ends with l.ctx. A client that is refused or disconnected starts again.
var shapes = map[string]func(l load){
	"idle": func(load) {},
	"unread-lists": func(l load) {
		l.runGRPCClients(4, 4000, func(connection *grpc.ClientConn) {
			sendUnreadCall(l.ctx, connection, jorvikv1.CatalogService_ListCoupons_FullMethodName, &jorvikv1.ListCouponsRequest{PageSize: rowCount})
		})
	},
	"unread-streams":  func(l load) { l.runStreams(10, 1000, newBatch(1000, 1), false) },
	"unpaced-streams": func(l load) { l.runStreams(200, 200, newBatch(rowCount, 1), true) },
	"stalled-bodies": func(l load) {
		request := newPost("/v1/items", bytes.Repeat([]byte(" "), jorvikv1.MaxMessageSize))
		l.runHTTPClients(l.Gateway, 450, request[:len(request)-1])
	},
	"empty-lines": func(l load) {
		request := encodeMessage(&jorvikv1.PlaceOrderRequest{Lines: slices.Repeat([]*jorvikv1.OrderLine{{}}, 8_000_000)})
		l.runGRPCClients(1, 16, func(connection *grpc.ClientConn) {
			_ = connection.Invoke(l.ctx, jorvikv1.OrderService_PlaceOrder_FullMethodName, request, new(jorvikv1.PlaceOrderResponse))
		})
	},

	"unread-carts": func(l load) { l.runStreams(100, 100, newBatch(1500, jorvikv1.MaxLineCount), false) },
	"empty-orders": func(l load) {
		order := &jorvikv1.PlaceOrderRequest{Lines: slices.Repeat([]*jorvikv1.OrderLine{{}}, jorvikv1.MaxLineCount)}
		message := encodeMessage(&jorvikv1.PlaceOrdersRequest{Orders: slices.Repeat([]*jorvikv1.PlaceOrderRequest{order}, rowCount)})
		l.runStreams(1000, 4000, func() apicodec.Encoded { return message }, false)
	},
	// The same large order is read 10,000 times, so a request of 60 KB has a reply of 100 MB.
	"amplified-reads": func(l load) {
		l.runGRPCClients(50, 50, func(connection *grpc.ClientConn) {
			sendUnreadCall(l.ctx, connection, jorvikv1.OrderService_ReadSnapshot_FullMethodName, &jorvikv1.ReadSnapshotRequest{OrderIds: slices.Repeat([]string{"cart"}, rowCount)})
		})
	},
	"abandoned-creates": func(l load) {
		request := new(jorvikv1.CreateCouponsRequest)
		for index := range rowCount {
			request.CouponCodes = append(request.CouponCodes, getRowID(index))
		}
		message := encodeMessage(request)
		l.runGRPCClients(100, 1000, func(connection *grpc.ClientConn) {
			ctx, cancel := context.WithTimeout(l.ctx, time.Second)
			defer cancel()
			_ = connection.Invoke(ctx, jorvikv1.CatalogService_CreateCoupons_FullMethodName, message, new(jorvikv1.CreateCouponsResponse))
		})
	},
	"empty-json-lines": func(l load) {
		l.runHTTPClients(l.Gateway, 16, newPost("/v1/orders", slices.Concat([]byte(`{"lines":[`), bytes.Repeat([]byte("{},"), 5_000_000), []byte("{}]}"))))
	},
	"stalled-headers":  func(l load) { l.runHTTPClients(l.Gateway, 8000, newIncompleteHeader()) },
	"idle-connections": func(l load) { l.runHTTPClients(l.Gateway, 17_000, newGet("/healthz")) },
	"unread-pipelines": func(l load) {
		l.runHTTPWriters(l.Gateway, 2000, bytes.Repeat(newGet("/v1/coupons?page_size=10000"), 100))
	},
	"health-watches": func(l load) {
		l.runGRPCClients(10, 50_000, func(connection *grpc.ClientConn) {
			sendUnreadCall(l.ctx, connection, healthpb.Health_Watch_FullMethodName, new(healthpb.HealthCheckRequest))
		})
	},
	"unread-watches": func(l load) {
		l.runStreams(1, 1, newPacedBatch(20, jorvikv1.MaxLineCount), true)
		l.runGRPCClients(20, 1000, func(connection *grpc.ClientConn) {
			sendUnreadCall(l.ctx, connection, jorvikv1.OrderService_WatchOrders_FullMethodName, new(jorvikv1.WatchOrdersRequest))
		})
	},

	"server-headers": func(l load) { l.runHTTPClients(l.Servers[0], 8000, newIncompleteHeader()) },
	"server-metrics": func(l load) { l.runHTTPWriters(l.Servers[0], 8000, bytes.Repeat(newGet("/metrics"), 1000)) },
	"unpaced-carts":  func(l load) { l.runStreams(16, 16, newBatch(1000, jorvikv1.MaxLineCount), true) },
	"paused-server": func(l load) {
		l.runStreams(16, 16, newBatch(1000, jorvikv1.MaxLineCount), true)
		time.Sleep(*duration / 4)
		_ = syscall.Kill(l.Servers[2].PID, syscall.SIGSTOP) // measureLoad reports a server that has exited.
		time.Sleep(*duration / 2)
		_ = syscall.Kill(l.Servers[2].PID, syscall.SIGCONT)
	},
	"unpaced-creates": func(l load) {
		l.runGRPCClients(32, 32, func(connection *grpc.ClientConn) {
			request := new(jorvikv1.CreateAccountsRequest)
			for range rowCount {
				request.Accounts = append(request.Accounts, &jorvikv1.Account{ShopperId: getRowID(rand.Int()), Balance: 1})
			}
			_, _ = jorvikv1.NewCatalogServiceClient(connection).CreateAccounts(l.ctx, request)
		})
	},
	// At a given snapshot, reads of one key are not merged, so the server sends every copy.
	"amplified-replies": func(l load) {
		l.runGRPCClients(20, 20, func(connection *grpc.ClientConn) {
			orders := jorvikv1.NewOrderServiceClient(connection)
			if first, err := orders.ReadSnapshot(l.ctx, &jorvikv1.ReadSnapshotRequest{OrderIds: []string{"cart"}}); err == nil {
				_, _ = orders.ReadSnapshot(l.ctx, &jorvikv1.ReadSnapshotRequest{SnapshotTs: first.SnapshotTs, OrderIds: slices.Repeat([]string{"cart"}, rowCount)})
			}
		})
	},
	"cart-lookups": func(l load) {
		l.runGRPCClients(10, 20_000, func(connection *grpc.ClientConn) {
			_, _ = jorvikv1.NewOrderServiceClient(connection).GetOutcome(l.ctx, &jorvikv1.GetOutcomeRequest{OrderId: "cart"})
		})
	},
	// Each order of 30 bytes repeats the ID of a stored order of 10 KB.
	"reused-cart-ids": func(l load) {
		stored, reused := new(jorvikv1.PlaceOrdersRequest), new(jorvikv1.PlaceOrdersRequest)
		var messages []apicodec.Encoded
		for index := range rowCount {
			cart := newOrder(jorvikv1.MaxLineCount)
			if stored.Orders = append(stored.Orders, cart); index%100 == 99 {
				messages, stored.Orders = append(messages, encodeMessage(stored)), nil
			}
			reused.Orders = append(reused.Orders, &jorvikv1.PlaceOrderRequest{OrderId: cart.OrderId, ShopperId: "a", Amount: 1, Lines: []*jorvikv1.OrderLine{{ItemId: "a", Quantity: 1}}})
		}
		var sentCount atomic.Int64
		messages = append(messages, encodeMessage(reused))
		l.runStreams(8, 8, func() apicodec.Encoded {
			time.Sleep(200 * time.Millisecond)
			return messages[min(int(sentCount.Add(1)), len(messages))-1]
		}, true)
	},
}
