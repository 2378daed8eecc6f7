package bench

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// send is one transmission of an order.
type send struct {
	floorTS     uint64 // The highest commit_ts acknowledged before the order's first send.
	index       int32
	routeIndex  uint16 // For InterfaceStream, the gateway of this send, or of the last one until a retry is submitted.
	retryCount  uint8
	isDuplicate bool
}

// reply is the result of a send: an outcome or an error.
type reply struct {
	send
	outcome *jorvikv1.Outcome // The transport may reuse it after handleReplies.
	code    codes.Code
	message string
}

func newErrorReply(s send, err error) reply {
	failure := status.Convert(err)
	return reply{send: s, code: failure.Code(), message: failure.Message()}
}

// transport sends orders, and passes exactly one reply for each to its sender.
type transport interface {
	// submit blocks under backpressure. It is called by one goroutine and does not retain sends.
	submit(sends []send)
	// close is called after the last submit. Replies may still follow.
	close()
}
