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

// getError returns the gRPC error that corresponds to the status.
func (r *httpResponse) getError() error {
	switch r.statusCode {
	case http.StatusOK:
		return nil
	case http.StatusTooManyRequests:
		return status.Error(codes.ResourceExhausted, string(r.body))
	case http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return status.Error(codes.Unavailable, string(r.body))
	default:
		return status.Errorf(codes.Unknown, "HTTP status %d: %s", r.statusCode, r.body)
	}
}

const committedOutcomePrefix = `{"status":"OUTCOME_STATUS_COMMITTED","commit_ts":"`

// cutCommit removes from text a prefix that ends with committedOutcomePrefix, the rest of that outcome, and suffix.
func cutCommit(text, prefix []byte, suffix string) (commitTS uint64, rest []byte, isCommit bool) {
	rest, hasPrefix := bytes.CutPrefix(text, prefix)
	digits, rest, _ := bytes.Cut(rest, []byte(`"`))
	rest, hasOutcome := bytes.CutPrefix(rest, []byte(`,"reject_reason":"REJECT_REASON_UNSPECIFIED","item_id":""}`))
	commitTS, err := strconv.ParseUint(string(digits), 10, 64)
	if !hasPrefix || !hasOutcome || err != nil || digits[0] == '0' || string(rest[:min(len(rest), len(suffix))]) != suffix {
		return 0, nil, false
	}
	return commitTS, rest[len(suffix):], true
}

func (r *httpResponse) decodePlacement() (*jorvikv1.PlaceOrderResponse, error) {
	if err := r.getError(); err != nil {
		return nil, err
	}
	placed := &jorvikv1.PlaceOrderResponse{}
	commitTS, rest, isCommit := cutCommit(r.body, []byte(`{"outcome":`+committedOutcomePrefix), `,"state":"ORDER_STATE_HELD"}`)
	if !isCommit || len(rest) > 0 {
		return placed, protojson.Unmarshal(r.body, placed)
	}
	placed.State = jorvikv1.OrderState_ORDER_STATE_HELD
	placed.Outcome = &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, CommitTs: commitTS}
	return placed, nil
}
