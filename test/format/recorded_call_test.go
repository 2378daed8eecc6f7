package format

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// recordedCall is one unary gRPC call. Its response is empty unless code is OK.
type recordedCall struct {
	method            string
	request, response proto.Message
	code              codes.Code
}

type encodedCall struct {
	Method   string          `json:"method"`
	Request  json.RawMessage `json:"request"`
	Response json.RawMessage `json:"response"`
	Code     codes.Code      `json:"code"`
}

func (c *recordedCall) MarshalJSON() (_ []byte, err error) {
	encoded := encodedCall{Method: c.method, Code: c.code}
	if encoded.Request, err = protojson.Marshal(c.request); err != nil {
		return nil, err
	}
	if encoded.Response, err = protojson.Marshal(c.response); err != nil {
		return nil, err
	}
	return json.Marshal(encoded)
}

func (c *recordedCall) UnmarshalJSON(data []byte) error {
	var encoded encodedCall
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	name := protoreflect.FullName(strings.ReplaceAll(encoded.Method[1:], "/", "."))
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(name)
	if err != nil {
		return err
	}
	method := descriptor.(protoreflect.MethodDescriptor)
	c.method, c.code = encoded.Method, encoded.Code
	if c.request, err = decodeMessage(method.Input(), encoded.Request); err != nil {
		return err
	}
	c.response, err = decodeMessage(method.Output(), encoded.Response)
	return err
}

func decodeMessage(descriptor protoreflect.MessageDescriptor, data []byte) (proto.Message, error) {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	if err != nil {
		return nil, err
	}
	message := messageType.New().Interface()
	return message, protojson.Unmarshal(data, message)
}

// isAnswered reports whether the result of the call is final.
func (c *recordedCall) isAnswered() bool {
	return slices.Contains([]codes.Code{codes.OK, codes.NotFound, codes.FailedPrecondition, codes.AlreadyExists}, c.code)
}

// getOrderID returns "" for a call that names no order.
func (c *recordedCall) getOrderID() string {
	if request, ok := c.request.(interface{ GetOrderId() string }); ok {
		return request.GetOrderId()
	}
	return ""
}

// getOutcome returns nil for a response without an outcome.
func (c *recordedCall) getOutcome() *jorvikv1.Outcome {
	if response, ok := c.response.(interface{ GetOutcome() *jorvikv1.Outcome }); ok {
		return response.GetOutcome()
	}
	return nil
}

// getCommitTS returns the commit_ts of an adjustment, a refund or a change of availability, and otherwise 0.
func (c *recordedCall) getCommitTS() uint64 {
	if response, ok := c.response.(interface{ GetCommitTs() uint64 }); ok {
		return response.GetCommitTs()
	}
	return 0
}

// callRecorder collects the calls of a connection, in the order in which they return.
type callRecorder struct {
	mutex sync.Mutex
	calls []*recordedCall
}

func (r *callRecorder) interceptCall(
	ctx context.Context, method string, request, response any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, response, connection, options...)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.calls = append(r.calls, &recordedCall{method, request.(proto.Message), response.(proto.Message), status.Code(err)})
	return err
}

// compareResults returns an error if repeated differs from original in a part of the result that is final.
func compareResults(original, repeated *recordedCall) error {
	if original.code == repeated.code && original.getCommitTS() == repeated.getCommitTS() &&
		proto.Equal(original.getOutcome(), repeated.getOutcome()) {
		return nil
	}
	return fmt.Errorf("%s {%v} returned %v {%v}, and now returns %v {%v}",
		original.method, original.request, original.code, original.response, repeated.code, repeated.response)
}
