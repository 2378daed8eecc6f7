package grpcapi

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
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
	"github.com/jorvik-market/jorvik/internal/serving/apicodec"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/admission"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

var placementMethods = []string{
	jorvikv1.OrderService_PlaceOrder_FullMethodName, jorvikv1.OrderService_BatchPlaceOrders_FullMethodName, jorvikv1.OrderService_PlaceOrders_FullMethodName,
}

// RegisterService makes each call of service run on a call. An interceptor would run only
// after a unary request has been read and decoded.
func (s *Server) RegisterService(service *grpc.ServiceDesc, implementation any) {
	converted := *service
	converted.Methods, converted.Streams = nil, nil
	addMethod := func(method grpc.StreamDesc) {
		handler, isHealthCheck := method.Handler, service.ServiceName == healthpb.Health_ServiceDesc.ServiceName
		isPlacement := slices.Contains(placementMethods, "/"+service.ServiceName+"/"+method.StreamName)
		method.Handler = func(server any, stream grpc.ServerStream) (err error) {
			call := &call{
				ServerStream: stream, server: s, windowSize: s.policy.Budget.Limits.WindowSize,
				isClientStream: method.ClientStreams, isWatch: method.ServerStreams && !method.ClientStreams,
			}
			if call.memory.IsHealthCheck = isHealthCheck; !isHealthCheck {
				defer func() { call.memory.CountCall(method.StreamName, status.Code(err)) }()
			}
			if err := call.open(isPlacement); err != nil {
				return err
			}
			defer call.close()
			if err := s.checkCluster(stream.Context()); err != nil {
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

// call is a grpc.ServerStream that accounts for its messages.
type call struct {
	grpc.ServerStream
	server         *Server
	connection     *connection
	transport      transportStream
	windowSize     int64
	isClientStream bool
	isWatch        bool
	memory         budget.Call
	messageHeader  [5]byte
	lastReply      *queuedReply
}

func (c *call) open(isPlacement bool) error {
	const headerByteCost = 4
	ctx := c.ServerStream.Context()
	client, _ := peer.FromContext(ctx)
	c.transport = grpc.ServerTransportStreamFromContext(ctx).(transportStream)
	c.connection = client.AuthInfo.(connectionInfo).connection
	var authorization []string
	if c.server.policy.Authenticator.IsEnabled() {
		authorization = metadata.ValueFromIncomingContext(ctx, admission.AuthorizationKey)
	}
	c.memory.Owner, c.memory.Caller = c.connection.AdmitCaller(c.server.policy.Authenticator, authorization)
	if isPlacement && c.memory.Class == budget.ClassWriter {
		c.memory.Refusals = c.server.traffic
	}
	fixedCost := int64(budget.CallCost + headerByteCost*c.transport.HeaderWireLength())
	if c.memory.IsHealthCheck {
		return c.openHealthCall(ctx, fixedCost)
	}
	err := c.memory.Open(ctx, c.connection.Connection, fixedCost, c.windowSize)
	if errors.Is(err, budget.ErrHealthOnly) {
		c.connection.CloseAfterRefusal()
	}
	return err
}

// close leaves the call's memory to its last reply. gRPC keeps a stream, and the unread
// input of a client stream, until that reply has been written.
func (c *call) close() {
	if c.memory.IsHealthCheck {
		c.closeHealthCall()
	}
	if c.lastReply == nil {
		c.memory.Release()
		return
	}
	if !c.isClientStream {
		c.memory.TryResize(c.memory.FixedCost)
	}
	c.memory.TransferTo(&c.lastReply.memory)
}

func (c *call) Context() context.Context { return &c.memory }

// readMessageSize returns io.EOF once the client has closed its side.
func (c *call) readMessageSize() (int, error) {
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
func (c *call) readMessage(size int) (mem.Buffer, error) {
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
func (c *call) readRequestSize() (int, error) {
	if !c.isClientStream || !c.server.policy.Authenticator.IsEnabled() {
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
	if err := cmp.Or(c.server.policy.WaitForRevocation(ctx, security.RoleRead), c.server.policy.AuthorizeContext(ctx, security.RoleRead)); err != nil {
		return 0, err
	}
	err := <-readErrors
	return size, err
}

func (c *call) RecvMsg(request any) error {
	size, err := c.readRequestSize()
	if errors.Is(err, io.EOF) && !c.isClientStream {
		return status.Error(codes.Internal, "the call has no request message")
	} else if err != nil {
		return err
	}
	if c.isClientStream { // The window stays open after the message.
		c.memory.FixedCost, c.windowSize = c.memory.FixedCost+c.windowSize, 0
	}
	if !c.memory.IsHealthCheck {
		err = c.memory.ReserveUnread(size, c.windowSize)
	} else if size > MaxHealthRequestSize {
		err = status.Errorf(codes.ResourceExhausted, "the message has %d bytes; the maximum for a health check is %d", size, MaxHealthRequestSize)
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
	if c.memory.IsHealthCheck {
		c.memory.EndClientWait() // A watch may be idle.
	} else {
		fieldCount, entryCount := countProtobufFields(message.ReadOnlyData(), request)
		if err := c.memory.AcceptRequest(size+budget.MetadataEntrySize*entryCount, fieldCount); err != nil {
			return err
		}
	}
	finishDecoding, err := c.memory.BeginDecoding(size)
	if err != nil {
		return err
	}
	defer finishDecoding()
	return convertDecodingError(jorvikv1.Codec{}.Unmarshal(mem.BufferSlice{message}, request))
}

// countProtobufFields counts the top-level fields, and in a batch of orders the lines after each order's first and,
// apart, the entries of metadata. No other unary request has a repeated field below those.
// It stops above budget.MaxFieldCount, and leaves malformed data to the decoder.
func countProtobufFields(data []byte, request any) (fieldCount, entryCount int) {
	_, hasOrders := request.(*jorvikv1.BatchPlaceOrdersRequest)
	var fields apicodec.FieldReader
	for fields.Open(data, 0, len(data)); fieldCount <= budget.MaxFieldCount && fields.Next(); {
		lineCount := 0
		if hasOrders && fields.Tag == apicodec.TagElement {
			var order apicodec.FieldReader
			for order.OpenField(&fields); order.Next(); {
				switch order.Tag {
				case apicodec.TagLine:
					lineCount++
				case apicodec.TagMetadata:
					entryCount++
				}
			}
		}
		fieldCount += max(lineCount, 1)
	}
	return fieldCount, entryCount
}

func convertDecodingError(err error) error {
	if err == nil {
		return nil
	}
	return status.Errorf(codes.Internal, "the message is not valid protobuf: %v", err)
}

// SendMsg returns once gRPC has queued the reply, which it does whatever the reply's size.
func (c *call) SendMsg(response any) error {
	const queueEntryCost = 512
	encoded, err := jorvikv1.Codec{}.Marshal(response)
	if err != nil {
		return status.Errorf(codes.Internal, "encoding the reply: %v", err)
	}
	defer encoded.Free()
	reply := &queuedReply{Buffer: encoded.MaterializeToBuffer(jorvikv1.GetBufferPool()), memory: c.memory.NewReply()}
	reply.referenceCount.Store(1)
	reply.memory.QueueReply(int64(queueEntryCost + cap(reply.ReadOnlyData())))
	c.lastReply = reply
	if c.isWatch {
		c.memory.EndRead(&reply.memory)
	}
	// gRPC does not free a reply that it queues while the stream is being reset.
	if err = c.ServerStream.SendMsg(reply); c.memory.Err() != nil {
		reply.memory.Release()
	}
	return err
}

// queuedReply is an encoded reply that is charged until gRPC has written its last byte.
type queuedReply struct {
	mem.Buffer
	memory         budget.Reservation
	referenceCount atomic.Int32
}

func (r *queuedReply) Ref() { r.referenceCount.Add(1) }

func (r *queuedReply) Free() {
	if r.referenceCount.Add(-1) == 0 {
		r.Buffer.Free()
		r.Buffer = nil // An idle stream keeps its lastReply.
		r.memory.Release()
	}
}

// replyCodec hands gRPC the replies that call has encoded.
type replyCodec struct{ jorvikv1.Codec }

func (replyCodec) Marshal(reply any) (mem.BufferSlice, error) {
	return mem.BufferSlice{reply.(*queuedReply)}, nil
}
