package bench

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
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

// unaryResult is the answer to the call that was started with tag.
type unaryResult[Tag any] struct {
	tag      Tag
	response []byte // A gRPC message with its prefix.
	code     codes.Code
	message  string
}

// decode reads a successful result into response, and turns a malformed one into an error.
func (r *unaryResult[Tag]) decode(response unmarshaler) {
	if r.code == codes.OK && (len(r.response) < messagePrefixSize || response.UnmarshalVT(r.response[messagePrefixSize:]) != nil) {
		r.code, r.message = codes.Internal, fmt.Sprintf("malformed response %x", r.response)
	}
}

type marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// appendMessage appends request as a gRPC message with its prefix.
func appendMessage(buffer []byte, request marshaler) []byte {
	size := request.SizeVT()
	buffer = binary.BigEndian.AppendUint32(append(buffer, 0), uint32(size))
	start := len(buffer)
	buffer = slices.Grow(buffer, size)[:start+size]
	_, _ = request.MarshalToSizedBufferVT(buffer[start:]) // It fails for no request.
	return buffer
}

// unaryClient makes unary calls of one method, on a connection that it replaces when it fails. It writes the
// HTTP/2 frames itself, because a call through grpc-go costs the load generator more CPU time than it costs
// the gateway (journal/gateway.md). One goroutine starts its calls.
type unaryClient[Tag any] struct {
	run    *run
	method string
	// handle gets exactly one result for each call. It may run concurrently, and must not retain the results.
	handle       func([]unaryResult[Tag])
	gatewayIndex int
	connection   *unaryConnection[Tag]
}

// startCalls makes a call for each tag, with the gRPC message that encode returns. It blocks under backpressure.
func (t *unaryClient[Tag]) startCalls(tags []Tag, encode func(Tag) []byte) {
	for len(tags) > 0 {
		if t.connection == nil {
			if err := t.connect(); err != nil {
				results := make([]unaryResult[Tag], len(tags))
				for index, tag := range tags {
					results[index] = unaryResult[Tag]{tag: tag, code: codes.Unavailable, message: err.Error()}
				}
				t.handle(results)
				return
			}
		}
		err := t.connection.startCall(tags[0], encode(tags[0]))
		if err == nil {
			tags = tags[1:]
		}
		if err != nil || len(tags) == 0 {
			t.connection.flush()
		}
		if err != nil {
			t.connection = nil
			t.gatewayIndex++
		}
	}
}

func (t *unaryClient[Tag]) connect() error {
	config := t.run.Connection
	socket, address, err := dialAnyGateway(t.run.ctx, config.Addresses, &t.gatewayIndex, config.TLS, http2.NextProtoTLS)
	if err != nil {
		return err
	}
	c := &unaryConnection[Tag]{
		run: t.run, handle: t.handle, socket: socket, writer: bufio.NewWriterSize(socket, socketBufferSize), nextStreamID: 1,
		maxCallCount: maxCallsInFlight, sendWindow: initialWindowSize,
		headers: []hpack.HeaderField{
			{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"},
			{Name: ":path", Value: t.method}, {Name: ":authority", Value: address},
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
	t.run.background.Go(c.receive)
	return nil
}
