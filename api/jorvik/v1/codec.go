package jorvikv1

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// Codec is a gRPC codec that uses the generated marshalling methods of this
// package's messages, and the standard codec for other messages. Its wire
// format is ordinary protobuf, so either side may use it alone. Pass it to
// grpc.ForceServerCodecV2 or grpc.ForceCodecV2.
//
// Unlike the standard codec it does not validate UTF-8, so that a gateway can
// fail one malformed order without failing the other orders of its message.
type Codec struct{}

// bufferPool has a tier for each power of two. The default pool has none between
// 32 KiB and 1 MiB, and zeroes a buffer's whole capacity on every use.
var bufferPool, _ = mem.NewBinaryTieredBufferPool(11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22)

// GetBufferPool returns the pool of Codec's buffers.
func GetBufferPool() mem.BufferPool { return bufferPool }

type marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

type unmarshaler interface {
	UnmarshalVT([]byte) error
}

// Name implements encoding.CodecV2.
func (Codec) Name() string { return proto.Name }

// Marshal implements encoding.CodecV2.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	message, ok := value.(marshaler)
	if !ok {
		return encoding.GetCodecV2(proto.Name).Marshal(value)
	}
	size := message.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		data := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(data)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	data := bufferPool.Get(size)
	_, err := message.MarshalToSizedBufferVT(*data)
	return mem.BufferSlice{mem.NewBuffer(data, bufferPool)}, err
}

// Unmarshal implements encoding.CodecV2. It merges data into value, which
// callers pass empty.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, ok := value.(unmarshaler)
	if !ok {
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, value)
	}
	buffer := data.MaterializeToBuffer(bufferPool)
	defer buffer.Free()
	return message.UnmarshalVT(buffer.ReadOnlyData())
}
