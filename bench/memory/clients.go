package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/apicodec"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// load runs clients of a cluster until ctx ends.
type load struct {
	ctx     context.Context
	Gateway localcluster.Process
	Servers []localcluster.Process
}

func encodeMessage(message proto.Message) apicodec.Encoded {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}

// newBatch returns a function that builds a message of new orders.
func newBatch(orderCount, lineCount int) func() apicodec.Encoded {
	batch := new(jorvikv1.PlaceOrdersRequest)
	const placeholder = "order-ID-placeholder"
	for range orderCount {
		order := newOrder(lineCount)
		order.OrderId += placeholder
		batch.Orders = append(batch.Orders, order)
	}
	template := encodeMessage(batch)
	return func() apicodec.Encoded {
		return bytes.ReplaceAll(template, []byte(placeholder), fmt.Appendf(nil, "%020d", time.Now().UnixNano()))
	}
}

// newPacedBatch is newBatch for ten messages a second.
func newPacedBatch(orderCount, lineCount int) func() apicodec.Encoded {
	buildMessage := newBatch(orderCount, lineCount)
	return func() apicodec.Encoded {
		time.Sleep(100 * time.Millisecond)
		return buildMessage()
	}
}

func repeatUntilDone(ctx context.Context, run func()) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		run()
	}
}

func (l load) runGRPCClients(connectionCount, clientCount int, run func(*grpc.ClientConn)) {
	for range connectionCount {
		connection, err := grpc.NewClient(l.Gateway.Address, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(jorvikv1.Codec{}), grpc.MaxCallRecvMsgSize(1<<30)))
		if err != nil {
			panic(err)
		}
		context.AfterFunc(l.ctx, func() { _ = connection.Close() })
		for range clientCount / connectionCount {
			go repeatUntilDone(l.ctx, func() { run(connection) })
		}
	}
}

// sendUnreadCall returns after two seconds and leaves the call open.
func sendUnreadCall(ctx context.Context, connection *grpc.ClientConn, method string, request proto.Message) {
	if stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, method); err == nil && stream.SendMsg(request) == nil {
		time.Sleep(2 * time.Second)
	}
}

func (l load) runStreams(connectionCount, streamCount int, buildMessage func() apicodec.Encoded, readsResults bool) {
	l.runGRPCClients(connectionCount, streamCount, func(connection *grpc.ClientConn) {
		ctx, cancel := context.WithCancel(l.ctx)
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

func newGet(path string) []byte {
	return fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path)
}

func newIncompleteHeader() []byte {
	request := bytes.TrimSuffix(newGet("/v1/status"), []byte("\r\n"))
	for index := 0; len(request) < 60<<10; index++ {
		request = fmt.Appendf(request, "%x:\r\n", index)
	}
	return request
}

// runHTTPClients sends request on each connection, and reads until target closes it.
func (l load) runHTTPClients(target localcluster.Process, clientCount int, request []byte) {
	l.runTCPClients(target.HTTPAddress, clientCount, func(connection net.Conn) {
		if _, err := connection.Write(request); err == nil {
			_, _ = io.Copy(io.Discard, connection)
		}
	})
}

// runHTTPWriters repeats requests once a second on each connection, and reads nothing.
func (l load) runHTTPWriters(target localcluster.Process, clientCount int, requests []byte) {
	l.runTCPClients(target.HTTPAddress, clientCount, func(connection net.Conn) {
		for _, err := connection.Write(requests); err == nil; _, err = connection.Write(requests) {
			time.Sleep(time.Second)
		}
	})
}

func (l load) runTCPClients(address string, clientCount int, run func(net.Conn)) {
	for range clientCount {
		go repeatUntilDone(l.ctx, func() {
			connection, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			defer connection.Close()
			defer context.AfterFunc(l.ctx, func() { _ = connection.Close() })()
			run(connection)
		})
	}
}
