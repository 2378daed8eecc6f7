package bench

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

const committedBody = `{"outcome":{"status":"OUTCOME_STATUS_COMMITTED","commit_ts":"17","reject_reason":"REJECT_REASON_UNSPECIFIED","item_id":""},"state":"ORDER_STATE_HELD"}`

func FuzzPlacementDecoderMatchesProtojson(f *testing.F) {
	for _, commitTS := range []string{"17", "", "017", "1e1", "18446744073709551616"} {
		f.Add(strings.Replace(committedBody, "17", commitTS, 1))
	}
	f.Add(strings.Replace(committedBody, `,"state":"ORDER_STATE_HELD"`, "", 1))
	f.Fuzz(func(t *testing.T, body string) {
		expected := new(jorvikv1.PlaceOrderResponse)
		expectedErr := protojson.Unmarshal([]byte(body), expected)
		actual, err := (&httpResponse{statusCode: http.StatusOK, body: []byte(body)}).decodePlacement()
		require.Equal(t, expectedErr == nil, err == nil, err)
		require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
	})
}

// FuzzReadHTTPResponse checks that a response ends where its body does, so that the next one is read whole.
func FuzzReadHTTPResponse(f *testing.F) {
	f.Add(fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%sHTTP/1.1", len(committedBody), committedBody))
	f.Add("HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
	f.Add("HTTP/1.1 200 OK\r\nContent-Length: -1\r\n\r\n")
	f.Add("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		source := strings.NewReader(text)
		reader := bufio.NewReader(source)
		var response httpResponse
		if response.read(reader) == nil {
			consumed := text[:len(text)-source.Len()-reader.Buffered()]
			require.True(t, strings.HasSuffix(consumed, "\n"+string(response.body)))
		}
	})
}
