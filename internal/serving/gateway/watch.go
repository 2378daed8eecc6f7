package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
)

// httpSendTimeout replaces, for each response of a stream, the server's timeout for the whole call.
const httpSendTimeout = 2 * time.Minute

const overloadedWatchDelay = 200 * time.Millisecond

// watchMethod serves a call with a stream of responses. It returns only an error.
type watchMethod[Request, Response any] func(ctx context.Context, request *Request, send func(*Response) error) error

func (s orderServer) WatchOrders(request *jorvikv1.WatchOrdersRequest, stream jorvikv1.OrderService_WatchOrdersServer) error {
	return s.watchOrders(stream.Context(), request, stream.Send)
}

func (g *Gateway) watchOrders(ctx context.Context, request *jorvikv1.WatchOrdersRequest, send func(*jorvikv1.WatchOrdersResponse) error) error {
	if err := g.admitStream(ctx, security.RoleRead); err != nil {
		return err
	}
	defer g.streamCount.Add(-1)
	if err := g.phase.checkCursor(ctx, request.AfterTs, getCursorClusterID(ctx, request.ClusterId)); err != nil {
		return err
	}
	watch, err := g.orders.WatchOrders(request)
	if err != nil {
		return err
	}
	readNext := func(_ *jorvikv1.WatchOrdersRequest, done func(*jorvikv1.WatchOrdersResponse, error)) {
		watch.ReadNext(done)
	}
	for cursor := request.AfterTs; ; {
		response, err := runMethod(ctx, g, readNext, request)
		if err != nil {
			return err
		}
		// On a cluster that was empty, a restore may have overlapped the read.
		ownID := g.getClusterID()
		if err := cmp.Or(g.phase.checkCursor(ctx, cursor, ownID), g.phase.checkCursor(ctx, response.ResolvedTs, ownID)); err != nil {
			return err
		}
		memory := getCallMemory(ctx)
		if memory.retainedCost = 0; watch.HasUnsentRows() {
			memory.retainedCost = scanCost
		}
		response.ResolvedTs = g.phase.roundEmptyCursor(response.ResolvedTs, cursor)
		watch.LowerCursor(response.ResolvedTs)
		cursor = response.ResolvedTs // The response is garbage once send has encoded it.
		if err := send(response); err != nil {
			return err
		}
		// A revoked token ends its stream.
		if err := cmp.Or(g.pauseWatch(ctx, watch.GetDelay()), g.authorizeContext(ctx, security.RoleRead)); err != nil {
			return err
		}
	}
}

// admitStream increments streamCount, which the caller decrements later, unless it fails.
func (g *Gateway) admitStream(ctx context.Context, role security.Role) error {
	if err := g.authorizeContext(ctx, role); err != nil {
		return err
	}
	// A stream keeps its request's memory without end, so the overdraft cannot pay for it.
	memory := getCallMemory(ctx)
	memory.returnOverdraft()
	if memory.requestCost > 0 && !memory.tryResize(memory.fixedCost+memory.requestCost) {
		refusedCalls.Inc()
		return errNoMemory
	}
	if limit := memory.class.scaleLimit(g.limits.streamCount); !admitCall(&g.streamCount, limit) {
		return status.Errorf(codes.ResourceExhausted, "the gateway has %d open streams", limit)
	}
	return nil
}

// pauseWatch waits for delay without the memory of a read, and returns the error that ends the stream, if any.
func (g *Gateway) pauseWatch(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		memory := getCallMemory(ctx)
		memory.endClientWait()
		memory.tryResize(memory.fixedCost + memory.requestCost)
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		case <-g.draining.Done():
		}
	}
	if g.draining.Err() != nil {
		return errDraining
	}
	return status.FromContextError(ctx.Err()).Err()
}

// registerHTTPWatch replaces a generated route, which cannot stream in process. Each line of
// the body is an object with a "result", except that the last has the "error".
func registerHTTPWatch[Request, Response any, RequestMessage interface {
	*Request
	proto.Message
}, ResponseMessage interface {
	*Response
	proto.Message
}](mux *runtime.ServeMux, path string, method watchMethod[Request, Response]) {
	// It fails only for a malformed path.
	_ = mux.HandlePath(http.MethodGet, path, func(w http.ResponseWriter, r *http.Request, _ map[string]string) {
		request := new(Request)
		ctx, err := runtime.AnnotateIncomingContext(r.Context(), mux, r, path)
		if err == nil {
			err = cmp.Or(r.ParseForm(), runtime.PopulateQueryParameters(RequestMessage(request), r.Form, utilities.NewDoubleArray(nil)))
		}
		if err != nil {
			writeError(w, http.StatusBadRequest, status.New(codes.InvalidArgument, status.Convert(err).Message()))
			return
		}
		stream := httpStream{ResponseWriter: w, memory: getCallMemory(ctx)}
		err = method(ctx, request, func(response *Response) error {
			return stream.writeLine("result", responseFormat, ResponseMessage(response))
		})
		if !stream.hasBegun {
			writeCallError(w, err)
			return
		}
		// A failed write means that the client has gone.
		_ = stream.writeLine("error", protojson.MarshalOptions{}, status.Convert(err).Proto())
	})
}

type httpStream struct {
	http.ResponseWriter
	memory   *callMemory
	hasBegun bool
}

func (s *httpStream) writeLine(name string, format protojson.MarshalOptions, message proto.Message) error {
	encoded, err := format.Marshal(message)
	if err != nil {
		return err
	}
	reply := &reservation{payer: s.memory.payer, account: s.memory.account}
	reply.queueReply(int64(cap(encoded) + len(encoded))) // Fprintf copies it.
	defer reply.release()
	s.memory.endRead(reply)
	if !s.hasBegun {
		s.hasBegun = true
		s.Header().Set("X-Accel-Buffering", "no") // nginx otherwise holds the lines until its buffer is full.
		s.Header().Set("Content-Type", "application/x-ndjson")
	}
	controller := http.NewResponseController(s.ResponseWriter)
	if err := controller.SetWriteDeadline(time.Now().Add(httpSendTimeout)); err != nil {
		return err
	}
	_, err = fmt.Fprintf(s, "{%q:%s}\n", name, encoded)
	// Over HTTP/2, a deadline resets the stream even without a write in progress.
	return cmp.Or(err, controller.Flush(), controller.SetWriteDeadline(time.Time{}))
}
