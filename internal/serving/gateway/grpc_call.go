package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
)

// RegisterService makes each call of service run on a grpcCall. An interceptor would run only
// after a unary request has been read and decoded.
func (s *grpcServer) RegisterService(service *grpc.ServiceDesc, implementation any) {
	converted := *service
	converted.Methods, converted.Streams = nil, nil
	addMethod := func(method grpc.StreamDesc) {
		handler, isHealthCheck := method.Handler, service.ServiceName == healthpb.Health_ServiceDesc.ServiceName
		isPlacement := "/"+service.ServiceName+"/"+method.StreamName == jorvikv1.OrderService_PlaceOrder_FullMethodName
		method.Handler = func(server any, stream grpc.ServerStream) error {
			call := &grpcCall{
				ServerStream: stream, server: s, windowSize: s.policy.resources.limits.windowSize,
				isClientStream: method.ClientStreams, isWatch: method.ServerStreams && !method.ClientStreams,
			}
			call.memory.isHealthCheck = isHealthCheck
			if err := call.open(isPlacement); err != nil {
				return err
			}
			defer call.close()
			if err := s.checkGRPCCluster(stream.Context()); err != nil {
				return err
			}
			return handler(server, call)
		}
		converted.Streams = append(converted.Streams, method)
	}
	for _, method := range service.Streams {
		addMethod(method)
	}
	for _, method := range service.Methods {
		addMethod(grpc.StreamDesc{StreamName: method.MethodName, Handler: func(server any, call grpc.ServerStream) error {
			response, err := method.Handler(server, call.Context(), call.RecvMsg, nil)
			if err != nil {
				return err
			}
			return call.SendMsg(response)
		}})
	}
	s.server.RegisterService(&converted, implementation)
}

// transportStream is the part of grpc-go's server stream below RecvMsg, which offers no hook
// between a message's size and its contents. Until the contents are read, the client can send only a window.
// The methods are outside grpc-go's stable API; every gRPC test fails if they change.
type transportStream interface {
	// ReadMessageHeader fills a buffer of any size. The stream's Read would keep every frame, however small, until the last.
	ReadMessageHeader(buffer []byte) error
	HeaderWireLength() int
}

// grpcCall is a grpc.ServerStream that accounts for its messages.
type grpcCall struct {
	grpc.ServerStream
	server         *grpcServer
	connection     *grpcConnection
	transport      transportStream
	windowSize     int64
	isClientStream bool
	isWatch        bool
	memory         callMemory
	messageHeader  [5]byte
	lastReply      *queuedReply
}

func (c *grpcCall) open(isPlacement bool) error {
	const headerByteCost = 4
	ctx := c.ServerStream.Context()
	client, _ := peer.FromContext(ctx)
	c.transport = grpc.ServerTransportStreamFromContext(ctx).(transportStream)
	c.connection = client.AuthInfo.(connectionInfo).connection
	if c.server.policy.authenticator.IsEnabled() {
		c.memory.payer = c.connection.admitCaller(c.server.policy.authenticator, metadata.ValueFromIncomingContext(ctx, authorizationKey))
	}
	if isPlacement && c.memory.class == classWriter {
		c.memory.refusals = c.server.traffic
	}
	fixedCost := int64(callCost + headerByteCost*c.transport.HeaderWireLength())
	if c.memory.isHealthCheck {
		return c.openHealthCall(ctx, fixedCost)
	}
	err := c.memory.open(ctx, c.connection.limitedConnection, fixedCost, c.windowSize)
	if errors.Is(err, errHealthOnly) {
		c.connection.closeAfterRefusal()
	}
	return err
}

// close leaves the call's memory to its last reply. gRPC keeps a stream, and the unread
// input of a client stream, until that reply has been written.
func (c *grpcCall) close() {
	if c.memory.isHealthCheck {
		c.closeHealthCall()
	}
	if c.lastReply == nil {
		c.memory.release()
		return
	}
	if !c.isClientStream {
		c.memory.tryResize(c.memory.fixedCost)
	}
	c.memory.transferTo(&c.lastReply.memory)
}

func (c *grpcCall) Context() context.Context { return &c.memory }

// readMessageSize returns io.EOF once the client has closed its side.
func (c *grpcCall) readMessageSize() (int, error) {
	if err := c.transport.ReadMessageHeader(c.messageHeader[:]); err != nil {
		return 0, err
	}
	switch size := binary.BigEndian.Uint32(c.messageHeader[1:]); {
	case c.messageHeader[0] != 0:
		return 0, status.Error(codes.Unimplemented, "compressed messages are not supported")
	case size > jorvikv1.MaxMessageSize:
		return 0, status.Errorf(codes.ResourceExhausted, "the message has %d bytes; the maximum is %d", size, jorvikv1.MaxMessageSize)
	default:
		return int(size), nil
	}
}

// readMessage follows readMessageSize. The caller frees the buffer.
func (c *grpcCall) readMessage(size int) (mem.Buffer, error) {
	message := allocateBuffer(size)
	err := c.transport.ReadMessageHeader(message.ReadOnlyData())
	if err == nil {
		return message, nil
	}
	message.Free()
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = status.Errorf(codes.Internal, "the stream ended within a message of %d bytes", size)
	}
	return nil, err
}

func allocateBuffer(size int) mem.Buffer {
	if mem.IsBelowBufferPoolingThreshold(size) {
		return make(mem.SliceBuffer, size)
	}
	return mem.NewBuffer(jorvikv1.GetBufferPool().Get(size), jorvikv1.GetBufferPool())
}

// readRequestSize is readMessageSize, except that a revoked token ends a client stream. The only one that uses RecvMsg is reflection.
func (c *grpcCall) readRequestSize() (int, error) {
	if !c.isClientStream || !c.server.policy.authenticator.IsEnabled() {
		return c.readMessageSize()
	}
	ctx, cancel := context.WithCancel(c.ServerStream.Context())
	var size int
	readErrors := make(chan error, 1)
	go func() {
		defer cancel()
		var err error
		size, err = c.readMessageSize()
		readErrors <- err
	}()
	if err := cmp.Or(c.server.policy.waitForRevocation(ctx, security.RoleRead), c.server.policy.authorizeContext(ctx, security.RoleRead)); err != nil {
		return 0, err
	}
	err := <-readErrors
	return size, err
}

func (c *grpcCall) RecvMsg(request any) error {
	size, err := c.readRequestSize()
	if errors.Is(err, io.EOF) && !c.isClientStream {
		return status.Error(codes.Internal, "the call has no request message")
	} else if err != nil {
		return err
	}
	if c.isClientStream { // The window stays open after the message.
		c.memory.fixedCost, c.windowSize = c.memory.fixedCost+c.windowSize, 0
	}
	if !c.memory.isHealthCheck {
		err = c.memory.reserveUnread(size, c.windowSize)
	} else if size > maxHealthRequestSize {
		err = status.Errorf(codes.ResourceExhausted, "the message has %d bytes; the maximum for a health check is %d", size, maxHealthRequestSize)
	}
	if err != nil {
		return err
	}
	message, err := c.readMessage(size)
	if err != nil {
		return err
	}
	defer message.Free()
	if !c.isClientStream {
		if _, err := c.readMessageSize(); !errors.Is(err, io.EOF) {
			return cmp.Or(err, status.Error(codes.Internal, "the call has more than one request message"))
		}
	}
	if c.memory.isHealthCheck {
		c.memory.endClientWait() // A watch may be idle.
	} else if err := c.memory.acceptRequest(size, countProtobufFields(message.ReadOnlyData())); err != nil {
		return err
	}
	return convertDecodingError(jorvikv1.Codec{}.Unmarshal(mem.BufferSlice{message}, request))
}

func convertDecodingError(err error) error {
	if err == nil {
		return nil
	}
	return status.Errorf(codes.Internal, "the message is not valid protobuf: %v", err)
}

// SendMsg returns once gRPC has queued the reply, which it does whatever the reply's size.
func (c *grpcCall) SendMsg(response any) error {
	const queueEntryCost = 512
	encoded, err := jorvikv1.Codec{}.Marshal(response)
	if err != nil {
		return status.Errorf(codes.Internal, "encoding the reply: %v", err)
	}
	defer encoded.Free()
	reply := &queuedReply{Buffer: encoded.MaterializeToBuffer(jorvikv1.GetBufferPool()), memory: c.memory.newReply()}
	reply.referenceCount.Store(1)
	reply.memory.queueReply(int64(queueEntryCost + cap(reply.ReadOnlyData())))
	c.lastReply = reply
	if c.isWatch {
		c.memory.endRead(&reply.memory)
	}
	// gRPC does not free a reply that it queues while the stream is being reset.
	if err = c.ServerStream.SendMsg(reply); c.memory.Err() != nil {
		reply.memory.release()
	}
	return err
}

// queuedReply is an encoded reply that is charged until gRPC has written its last byte.
type queuedReply struct {
	mem.Buffer
	memory         reservation
	referenceCount atomic.Int32
}

func (r *queuedReply) Ref() { r.referenceCount.Add(1) }

func (r *queuedReply) Free() {
	if r.referenceCount.Add(-1) == 0 {
		r.Buffer.Free()
		r.Buffer = nil // An idle stream keeps its lastReply.
		r.memory.release()
	}
}

// replyCodec hands gRPC the replies that grpcCall has encoded.
type replyCodec struct{ jorvikv1.Codec }

func (replyCodec) Marshal(reply any) (mem.BufferSlice, error) {
	return mem.BufferSlice{reply.(*queuedReply)}, nil
}
