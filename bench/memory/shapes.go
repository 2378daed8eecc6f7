package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// shapes start a load that ends with ctx. A client that is refused or disconnected starts again.
var shapes = map[string]func(ctx context.Context){
	"idle": func(context.Context) {},
	"unread-lists": func(ctx context.Context) {
		runGRPCClients(ctx, 4, 4000, func(connection *grpc.ClientConn) {
			sendUnreadCall(ctx, connection, jorvikv1.CatalogService_ListCoupons_FullMethodName, &jorvikv1.ListCouponsRequest{PageSize: rowCount})
		})
	},
	"unread-streams":  func(ctx context.Context) { runStreams(ctx, 10, 1000, newBatch(1000, 1), false) },
	"unpaced-streams": func(ctx context.Context) { runStreams(ctx, 200, 200, newBatch(rowCount, 1), true) },
	"stalled-bodies": func(ctx context.Context) {
		request := newPost("/v1/items", bytes.Repeat([]byte(" "), jorvikv1.MaxMessageSize))
		runHTTPClients(ctx, 450, request[:len(request)-1])
	},
	"empty-lines": func(ctx context.Context) {
		request := encodeMessage(&jorvikv1.PlaceOrderRequest{Lines: slices.Repeat([]*jorvikv1.OrderLine{{}}, 8_000_000)})
		runGRPCClients(ctx, 1, 16, func(connection *grpc.ClientConn) {
			_ = connection.Invoke(ctx, jorvikv1.OrderService_PlaceOrder_FullMethodName, request, new(jorvikv1.PlaceOrderResponse))
		})
	},

	"unread-carts": func(ctx context.Context) { runStreams(ctx, 100, 100, newBatch(1500, jorvikv1.MaxLineCount), false) },
	"empty-orders": func(ctx context.Context) {
		order := &jorvikv1.PlaceOrderRequest{Lines: slices.Repeat([]*jorvikv1.OrderLine{{}}, jorvikv1.MaxLineCount)}
		message := encodeMessage(&jorvikv1.PlaceOrdersRequest{Orders: slices.Repeat([]*jorvikv1.PlaceOrderRequest{order}, rowCount)})
		runStreams(ctx, 1000, 4000, func() encodedMessage { return message }, false)
	},
	// The same large order is read 10,000 times, so a request of 60 KB has a reply of 100 MB.
	"amplified-reads": func(ctx context.Context) {
		runGRPCClients(ctx, 50, 50, func(connection *grpc.ClientConn) {
			sendUnreadCall(ctx, connection, jorvikv1.OrderService_ReadSnapshot_FullMethodName, &jorvikv1.ReadSnapshotRequest{OrderIds: slices.Repeat([]string{"cart"}, rowCount)})
		})
	},
	"abandoned-creates": func(ctx context.Context) {
		request := new(jorvikv1.CreateCouponsRequest)
		for index := range rowCount {
			request.CouponCodes = append(request.CouponCodes, getRowID(index))
		}
		message := encodeMessage(request)
		runGRPCClients(ctx, 100, 1000, func(connection *grpc.ClientConn) {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_ = connection.Invoke(ctx, jorvikv1.CatalogService_CreateCoupons_FullMethodName, message, new(jorvikv1.CreateCouponsResponse))
		})
	},
	"empty-json-lines": func(ctx context.Context) {
		runHTTPClients(ctx, 16, newPost("/v1/orders", slices.Concat([]byte(`{"lines":[`), bytes.Repeat([]byte("{},"), 5_000_000), []byte("{}]}"))))
	},
	"stalled-headers": func(ctx context.Context) {
		request := []byte("GET /v1/status HTTP/1.1\r\nHost: localhost\r\n")
		for index := 0; len(request) < 60<<10; index++ {
			request = fmt.Appendf(request, "%x:\r\n", index)
		}
		runHTTPClients(ctx, 8000, request)
	},
	"idle-connections": func(ctx context.Context) {
		runHTTPClients(ctx, 17_000, []byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	},
}

// encodedMessage spares the generator the encoding of each copy. jorvikv1.Codec calls its methods.
type encodedMessage []byte

func (m encodedMessage) SizeVT() int                                     { return len(m) }
func (m encodedMessage) MarshalToSizedBufferVT(data []byte) (int, error) { return copy(data, m), nil }

func encodeMessage(message proto.Message) encodedMessage {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}

// newBatch returns a function that builds a message of new orders.
func newBatch(orderCount, lineCount int) func() encodedMessage {
	batch := new(jorvikv1.PlaceOrdersRequest)
	const placeholder = "order-ID-placeholder"
	for range orderCount {
		order := newOrder(lineCount)
		order.OrderId += placeholder
		batch.Orders = append(batch.Orders, order)
	}
	template := encodeMessage(batch)
	return func() encodedMessage {
		return bytes.ReplaceAll(template, []byte(placeholder), fmt.Appendf(nil, "%020d", time.Now().UnixNano()))
	}
}

func repeatUntilDone(ctx context.Context, run func()) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		run()
	}
}

func runGRPCClients(ctx context.Context, connectionCount, clientCount int, run func(*grpc.ClientConn)) {
	for range connectionCount {
		connection, err := grpc.NewClient(getGRPCAddress(), grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(jorvikv1.Codec{}), grpc.MaxCallRecvMsgSize(1<<30)))
		if err != nil {
			panic(err)
		}
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		for range clientCount / connectionCount {
			go repeatUntilDone(ctx, func() { run(connection) })
		}
	}
}

// sendUnreadCall returns after two seconds and leaves the call open.
func sendUnreadCall(ctx context.Context, connection *grpc.ClientConn, method string, request proto.Message) {
	if stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, method); err == nil && stream.SendMsg(request) == nil {
		time.Sleep(2 * time.Second)
	}
}

func runStreams(ctx context.Context, connectionCount, streamCount int, buildMessage func() encodedMessage, readsResults bool) {
	runGRPCClients(ctx, connectionCount, streamCount, func(connection *grpc.ClientConn) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := jorvikv1.NewOrderServiceClient(connection).PlaceOrders(ctx)
		if err == nil && readsResults {
			go func() {
				for stream.RecvMsg(new(jorvikv1.PlaceOrdersResponse)) == nil {
				}
			}()
		}
		for err == nil {
			err = stream.SendMsg(buildMessage())
		}
	})
}

func newPost(path string, body []byte) []byte {
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

// runHTTPClients sends request on each connection, and reads until the gateway closes it.
func runHTTPClients(ctx context.Context, clientCount int, request []byte) {
	for range clientCount {
		go repeatUntilDone(ctx, func() {
			connection, err := net.Dial("tcp", getHTTPAddress())
			if err != nil {
				return
			}
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
			if _, err := connection.Write(request); err == nil {
				_, _ = io.Copy(io.Discard, connection)
			}
		})
	}
}
