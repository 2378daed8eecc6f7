package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// minLongOrderCount orders can take several MiB of JSON.
const minLongOrderCount = 64

// longResponse is a response with a list of orders that no page size bounds. Its JSON can be larger than the decoded orders,
// and an encoder would hold several copies of it, so the elements are written one at a time.
type longResponse struct {
	writer   io.Writer
	message  proto.Message
	listName protoreflect.Name
}

// wrapLongResponse is a runtime.ForwardResponseRewriter.
func wrapLongResponse(ctx context.Context, response proto.Message) (any, error) {
	orderCount, listName := 0, protoreflect.Name("orders")
	switch response := response.(type) {
	case *jorvikv1.ReadSnapshotResponse:
		orderCount = len(response.Orders)
	case interface {
		GetResults() []*jorvikv1.BatchResult
	}:
		listName = "results"
		for _, result := range response.GetResults() {
			if result.Order != nil {
				orderCount++
			}
		}
	}
	if orderCount < minLongOrderCount {
		return response, nil
	}
	return longResponse{getCallResult(ctx).writer, response, listName}, nil
}

// writeList writes the start of the response's object, up to the last element of its list, and returns the rest.
func (r longResponse) writeList() (rest []byte, err error) {
	const chunkSize = 64 << 10
	message := r.message.ProtoReflect()
	field := message.Descriptor().Fields().ByName(r.listName)
	list, chunk := message.Mutable(field).List(), fmt.Appendf(nil, "{%q:[", r.listName)
	for index := range list.Len() {
		if index > 0 {
			chunk = append(chunk, ',')
		}
		if chunk, err = ResponseFormat.MarshalAppend(chunk, list.Get(index).Message().Interface()); err != nil {
			return nil, err
		}
		if len(chunk) >= chunkSize {
			if _, err := r.writer.Write(chunk); err != nil {
				return nil, err
			}
			chunk = chunk[:0]
		}
	}
	message.Clear(field)
	return r.appendOtherFields(append(chunk, ']'))
}

func (r longResponse) appendOtherFields(data []byte) ([]byte, error) {
	encoded, err := ResponseFormat.Marshal(r.message)
	if err != nil {
		return nil, err
	}
	var values map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &values); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if name != string(r.listName) {
			data = fmt.Appendf(data, ",%q:%s", name, values[name])
		}
	}
	return append(data, '}'), nil
}
