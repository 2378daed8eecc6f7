package referencestore

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// EditResponses returns options for Serve that pass a copy of every successful response to edit
// before it is sent. An error from edit replaces the response, and ends its stream. edit is called
// concurrently.
func EditResponses(edit func(response proto.Message) error) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			response, err := handler(ctx, request)
			if err != nil {
				return nil, err
			}
			edited := proto.Clone(response.(proto.Message))
			return edited, edit(edited)
		}),
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			return handler(server, editedStream{stream, edit})
		}),
	}
}

type editedStream struct {
	grpc.ServerStream
	edit func(proto.Message) error
}

func (s editedStream) SendMsg(response any) error {
	edited := proto.Clone(response.(proto.Message))
	if err := s.edit(edited); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(edited)
}
