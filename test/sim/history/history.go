// Package history records API calls and checks them against the store's promises.
//
// The checker is exact, not statistical. It takes the set of commits and their
// timestamps from the responses, replays them in timestamp order, and compares
// every response with that replay. A history must therefore be complete: it
// ends with a final result for every order and adjustment, and with a read of
// every order and item.
package history

import (
	"fmt"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// Instant orders the starts and ends of calls in real time.
type Instant int

// never is the End of a call without an answer.
const never Instant = math.MaxInt

// Call is one request and its answer. The pages of a listing are one call,
// whose Response is their concatenation.
type Call struct {
	Request    proto.Message
	Response   proto.Message // Nil unless Err is nil and the call has ended.
	Err        error         // A gRPC status.
	Start, End Instant
	// startTime and endTime are from History.GetTime.
	startTime, endTime time.Duration
	// Label says where and when the call ran. It appears in violations.
	Label string
}

func (c *Call) String() string {
	answer := "no answer"
	if c.Err != nil {
		answer = c.Err.Error()
	} else if c.Response != nil {
		answer = fmt.Sprintf("{%v}", c.Response)
	}
	return fmt.Sprintf("[%s] %s{%v} -> %s", c.Label, c.Request.ProtoReflect().Descriptor().Name(), c.Request, answer)
}

func (c *Call) hasCode(code codes.Code) bool { return c.End != never && status.Code(c.Err) == code }

// isInconclusive reports whether the call says nothing about the data.
func (c *Call) isInconclusive() bool { return c.End == never || IsRetryable(c.Err) }

// IsRetryable reports whether err is one that any call may return under faults.
func IsRetryable(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.ResourceExhausted
}

// History is a list of calls in the order of their starts.
type History struct {
	// SnapshotsMayExpire permits OUT_OF_RANGE for a past snapshot.
	SnapshotsMayExpire bool
	// GetTime returns the simulated time.
	GetTime func() time.Duration
	Calls   []*Call
	now     Instant
}

// StartCall records that request is being sent.
func (h *History) StartCall(request proto.Message, label string) *Call {
	h.now++
	call := &Call{Request: request, Start: h.now, End: never, startTime: h.GetTime(), Label: label}
	h.Calls = append(h.Calls, call)
	return call
}

// EndCall records the answer to call.
func (h *History) EndCall(call *Call, response proto.Message, err error) {
	h.now++
	call.End, call.endTime, call.Err = h.now, h.GetTime(), err
	if err == nil {
		call.Response = response
	}
}
