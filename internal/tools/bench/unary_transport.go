package bench

import (
	"bufio"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

const (
	// HTTP/2's initial values.
	initialWindowSize, maxFrameSize, headerTableSize = 65_535, 16_384, 4096

	receiveWindowSize = 16 << 20
	socketBufferSize  = 64 << 10
	// A gRPC message follows a compression flag and its length.
	messagePrefixSize = 1 + 4
)

var errConnectionRetired = errors.New("the connection takes no more calls")

// unaryTransport makes one PlaceOrder call per order. It writes the HTTP/2 frames itself, because a
// call through grpc-go costs the load generator more CPU time than it costs the gateway
// (journal/gateway.md). InterfaceStub measures the same calls through grpc-go.
type unaryTransport struct {
	sender       *sender
	gatewayIndex int
	connection   *unaryConnection
	order        order
	request      jorvikv1.PlaceOrderRequest
	message      []byte
}

func (t *unaryTransport) submit(sends []send) {
	for len(sends) > 0 {
		if t.connection == nil {
			if err := t.connect(); err != nil {
				t.sender.failSends(sends, status.Error(codes.Unavailable, err.Error()))
				return
			}
		}
		err := t.connection.startCall(sends[0], t.encodeRequest(sends[0]))
		if err == nil {
			sends = sends[1:]
		}
		if err != nil || len(sends) == 0 {
			t.connection.flush()
		}
		if err != nil {
			t.connection = nil
			t.gatewayIndex++
		}
	}
}

// close leaves the connection open for its remaining replies, until the run's context is cancelled.
func (t *unaryTransport) close() {}

func (t *unaryTransport) encodeRequest(s send) []byte {
	t.sender.generate(int64(s.index), &t.order)
	t.sender.fillRequest(&t.order, &t.request)
	size := t.request.SizeVT()
	t.message = slices.Grow(binary.BigEndian.AppendUint32(append(t.message[:0], 0), uint32(size)), size)[:messagePrefixSize+size]
	_, _ = t.request.MarshalToSizedBufferVT(t.message[messagePrefixSize:]) // It fails for no request.
	return t.message
}

func (t *unaryTransport) connect() error {
	config := t.sender.Connection
	socket, address, err := dialAnyGateway(t.sender.ctx, config.Addresses, &t.gatewayIndex, config.TLS, http2.NextProtoTLS)
	if err != nil {
		return err
	}
	c := &unaryConnection{
		sender: t.sender, socket: socket, writer: bufio.NewWriterSize(socket, socketBufferSize), nextStreamID: 1,
		calls: map[uint32]*unaryCall{}, maxCallCount: maxCallsInFlight, sendWindow: initialWindowSize,
		headers: []hpack.HeaderField{
			{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"},
			{Name: ":path", Value: jorvikv1.OrderService_PlaceOrder_FullMethodName}, {Name: ":authority", Value: address},
			{Name: "content-type", Value: "application/grpc"}, {Name: "user-agent", Value: "jorvik-bench"}, {Name: "te", Value: "trailers"},
		},
	}
	if config.TLS != nil {
		c.headers[1].Value = "https"
	}
	if config.Token != "" {
		c.headers = append(c.headers, hpack.HeaderField{Name: "authorization", Value: "Bearer " + config.Token})
	}
	c.canStart.L, c.encoder = &c.mutex, hpack.NewEncoder(&c.headerBlock)
	c.framer = http2.NewFramer(c.writer, nil)
	_, _ = c.writer.WriteString(http2.ClientPreface)
	_ = c.framer.WriteSettings()
	_ = c.framer.WriteWindowUpdate(0, receiveWindowSize-initialWindowSize)
	t.connection = c
	t.sender.background.Go(c.receive)
	return nil
}
