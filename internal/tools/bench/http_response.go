package bench

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// httpResponse is reused, and reads a committed order's response without the garbage of net/http and
// protojson. Each collection scans a goroutine per connection, and the delay would count as latency.
type httpResponse struct {
	statusCode     int
	body           []byte
	endsConnection bool
}

// read needs a Content-Length, which a gateway sets on every response to a placement.
func (r *httpResponse) read(reader *bufio.Reader) error {
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return err
	}
	_, rest, _ := bytes.Cut(line, []byte(" "))
	code, _, _ := bytes.Cut(rest, []byte(" "))
	if r.statusCode, err = strconv.Atoi(string(code)); err != nil {
		return fmt.Errorf("malformed status line %q", line)
	}
	bodySize := -1
	for r.endsConnection = false; len(line) > len("\r\n"); {
		if line, err = reader.ReadSlice('\n'); err != nil {
			return err
		}
		if value, isFound := bytes.CutPrefix(line, []byte("Content-Length:")); isFound {
			bodySize, _ = strconv.Atoi(string(bytes.TrimSpace(value)))
		}
		r.endsConnection = r.endsConnection || string(line) == "Connection: close\r\n"
	}
	if bodySize < 0 || bodySize > jorvikv1.MaxMessageSize {
		return fmt.Errorf("a response with status %d has no valid Content-Length", r.statusCode)
	}
	r.body = slices.Grow(r.body[:0], bodySize)[:bodySize]
	_, err = io.ReadFull(reader, r.body)
	return err
}

func (r *httpResponse) decodePlacement() (*jorvikv1.PlaceOrderResponse, error) {
	switch r.statusCode {
	case http.StatusOK:
	case http.StatusTooManyRequests:
		return nil, status.Error(codes.ResourceExhausted, string(r.body))
	case http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return nil, status.Error(codes.Unavailable, string(r.body))
	default:
		return nil, status.Errorf(codes.Unknown, "HTTP status %d: %s", r.statusCode, r.body)
	}
	placed := &jorvikv1.PlaceOrderResponse{}
	digits, hasPrefix := bytes.CutPrefix(r.body, []byte(`{"outcome":{"status":"OUTCOME_STATUS_COMMITTED","commit_ts":"`))
	digits, hasSuffix := bytes.CutSuffix(digits, []byte(`","reject_reason":"REJECT_REASON_UNSPECIFIED","item_id":""},"state":"ORDER_STATE_HELD"}`))
	commitTS, err := strconv.ParseUint(string(digits), 10, 64)
	if !hasPrefix || !hasSuffix || err != nil || digits[0] == '0' {
		return placed, protojson.Unmarshal(r.body, placed)
	}
	placed.State = jorvikv1.OrderState_ORDER_STATE_HELD
	placed.Outcome = &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, CommitTs: commitTS}
	return placed, nil
}
