package sim

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/test/sim/history"
)

// placementTimeout is the documented bound on the answer to an order.
const placementTimeout = 20 * time.Second

var errGatewayDown = status.Error(codes.Unavailable, "the gateway is down")

// method is a method expression of order.Service.
type method[Request, Response proto.Message] func(*order.Service, Request, func(Response, error))

// pendingCall is a call that a gateway has yet to answer.
type pendingCall struct {
	*history.Call
	abort func()
}

// sendCall sends request to a random gateway and records the call. done runs
// outside any process, also if the gateway crashes.
func sendCall[Request, Response proto.Message](w *workload, invoke method[Request, Response], request Request, done func(Response, error)) {
	abort := func() {
		var none Response
		w.After(0, func() { done(none, errGatewayDown) })
	}
	g := drawElement(w.Random(), w.cluster.gateways...)
	process, service := g.Process(), g.service
	if process == nil {
		abort()
		return
	}
	startTime, pauseCount, wasPaused := w.Now(), g.pauseCount, process.IsPaused()
	call := &pendingCall{w.history.StartCall(request, fmt.Sprintf("%s at %v", g.Address(), startTime.Round(time.Microsecond))), abort}
	g.pendingCalls = append(g.pendingCalls, call)
	finish := func(response Response, err error) {
		if !process.IsAlive() {
			return // The gateway crashed earlier in this task.
		}
		index := slices.Index(g.pendingCalls, call)
		if index < 0 {
			w.failf("second answer (%v, %v) to %v", response, err, call)
		}
		g.pendingCalls = slices.Delete(g.pendingCalls, index, index+1)
		w.history.EndCall(call.Call, response, err)
		recordCorrectionPaths(response)
		w.logger.Debug("answer", "call", call.Call)
		_, isPlacement := call.Request.(*jorvikv1.PlaceOrderRequest)
		if isPlacement && w.Now()-startTime > placementTimeout && !wasPaused && g.pauseCount == pauseCount {
			w.failf("liveness: the answer took %v: %v", w.Now()-startTime, call)
		}
		w.After(0, func() { done(response, err) })
	}
	g.requestLoop.Post(func() { invoke(service, request, finish) })
}

// sendOnce sends a call whose answer only the checker needs.
func sendOnce[Request, Response proto.Message](w *workload, invoke method[Request, Response], request Request) {
	sendCall(w, invoke, request, func(Response, error) {})
}

// sendUntilFinal repeats a call until its answer is not a retryable error.
// waitForCalls waits for it.
func sendUntilFinal[Request, Response proto.Message](w *workload, invoke method[Request, Response], request Request, done func(Response, error)) {
	w.retryingCount++
	sendCall(w, invoke, request, func(response Response, err error) {
		if !history.IsRetryable(err) {
			w.retryingCount--
			done(response, err)
			return
		}
		w.lastRetryErr = fmt.Errorf("%T{%v}: %w", request, request, err)
		w.After(w.DrawDuration(0, 500*time.Millisecond), func() {
			w.retryingCount--
			sendUntilFinal(w, invoke, request, done)
		})
	})
}

func ignoreAnswer[Response proto.Message](Response, error) {}

type pageResponse interface {
	proto.Message
	GetSnapshotTs() uint64
	GetNextPageToken() string
}

// concatenatePages turns a List method into one that follows the page tokens to the end.
func concatenatePages[Request proto.Message, Response pageResponse](listPage method[Request, Response]) method[Request, Response] {
	return func(service *order.Service, request Request, done func(Response, error)) {
		var pages []Response
		var receivePage func(Response, error)
		receivePage = func(page Response, err error) {
			pages = append(pages, page)
			switch {
			case err != nil:
				done(page, err)
			case page.GetSnapshotTs() != pages[0].GetSnapshotTs():
				done(page, status.Errorf(codes.Internal, "snapshot_ts changed from %d to %d between pages", pages[0].GetSnapshotTs(), page.GetSnapshotTs()))
			case page.GetNextPageToken() != "":
				next := proto.CloneOf(request)
				fields := next.ProtoReflect()
				fields.Set(fields.Descriptor().Fields().ByName("page_token"), protoreflect.ValueOfString(page.GetNextPageToken()))
				listPage(service, next, receivePage)
			default:
				for _, later := range pages[1:] {
					proto.Merge(pages[0], later)
				}
				done(pages[0], nil)
			}
		}
		listPage(service, request, receivePage)
	}
}

func (w *workload) waitForCalls() {
	w.waitUntil("the answers to all calls", func() error {
		for _, g := range w.cluster.gateways {
			if len(g.pendingCalls) > 0 {
				return fmt.Errorf("%d calls are pending, first %v", len(g.pendingCalls), g.pendingCalls[0])
			}
		}
		if w.retryingCount > 0 {
			return fmt.Errorf("%d calls have no final answer, last %w", w.retryingCount, w.lastRetryErr)
		}
		return nil
	})
}
