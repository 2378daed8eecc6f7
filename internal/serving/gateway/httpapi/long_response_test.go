package httpapi

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

type writeRecorder struct {
	bytes.Buffer
	maxWriteSize int
}

func (w *writeRecorder) Write(data []byte) (int, error) {
	w.maxWriteSize = max(w.maxWriteSize, len(data))
	return w.Buffer.Write(data)
}

func TestResponseWithManyOrdersIsWrittenInPartsThatFormTheSameJSON(t *testing.T) {
	const orderCount = 200
	order := &jorvikv1.Order{OrderId: "<\"é>", Lines: slices.Repeat([]*jorvikv1.OrderLine{{ItemId: strings.Repeat("i", 128), Quantity: 1}}, 20)}
	results := append(slices.Repeat([]*jorvikv1.BatchResult{{Order: order}}, orderCount), new(jorvikv1.BatchResult))
	for _, response := range []proto.Message{
		&jorvikv1.ReadSnapshotResponse{SnapshotTs: 7, Items: []*jorvikv1.Item{{ItemId: "lamp"}}, Orders: slices.Repeat([]*jorvikv1.Order{order}, orderCount)},
		&jorvikv1.BatchCaptureOrdersResponse{Results: results},
		&jorvikv1.BatchCancelOrdersResponse{Results: results},
	} {
		expected, err := ResponseFormat.Marshal(response)
		require.NoError(t, err)
		var writer writeRecorder
		wrapped, err := wrapLongResponse(context.WithValue(t.Context(), callResultKey{}, &callResult{writer: &writer}), response)
		require.NoError(t, err)
		rest, err := new(strictJSON).Marshal(wrapped)
		require.NoError(t, err)
		require.JSONEq(t, string(expected), writer.String()+string(rest))
		require.Less(t, max(writer.maxWriteSize, len(rest)), len(expected)/8)
	}
}
