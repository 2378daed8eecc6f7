package httpapi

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

	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// httpSendTimeout replaces, for each response of a stream, the server's timeout for the whole call.
const httpSendTimeout = 2 * time.Minute

// watchMethod serves a call with a stream of responses. It returns only an error.
type watchMethod[Request, Response any] func(ctx context.Context, request *Request, send func(*Response) error) error

// registerWatch replaces a generated route, which cannot stream in process. Each line of
// the body is an object with a "result", except that the last has the "error".
func registerWatch[Request, Response any, RequestMessage interface {
	*Request
	proto.Message
}, ResponseMessage interface {
	*Response
	proto.Message
}](mux *runtime.ServeMux, path, methodName string, method watchMethod[Request, Response]) {
	// It fails only for a malformed path.
	_ = mux.HandlePath(http.MethodGet, path, func(w http.ResponseWriter, r *http.Request, _ map[string]string) {
		request := new(Request)
		ctx, err := runtime.AnnotateIncomingContext(r.Context(), mux, r, methodName)
		if err == nil {
			err = cmp.Or(r.ParseForm(), runtime.PopulateQueryParameters(RequestMessage(request), r.Form, utilities.NewDoubleArray(nil)))
		}
		if err != nil {
			getCallResult(r.Context()).code = codes.InvalidArgument
			writeError(w, http.StatusBadRequest, status.New(codes.InvalidArgument, status.Convert(err).Message()))
			return
		}
		stream := lineStream{ResponseWriter: w, memory: budget.GetCall(ctx)}
		err = method(ctx, request, func(response *Response) error {
			return stream.writeLine("result", ResponseFormat, ResponseMessage(response))
		})
		if getCallResult(ctx).code = status.Code(err); !stream.hasBegun {
			writeCallError(w, err)
			return
		}
		// A failed write means that the client has gone.
		_ = stream.writeLine("error", protojson.MarshalOptions{}, status.Convert(err).Proto())
	})
}

type lineStream struct {
	http.ResponseWriter
	memory   *budget.Call
	hasBegun bool
}

func (s *lineStream) writeLine(name string, format protojson.MarshalOptions, message proto.Message) error {
	encoded, err := format.Marshal(message)
	if err != nil {
		return err
	}
	reply := new(s.memory.NewReply())
	reply.QueueReply(int64(cap(encoded) + len(encoded))) // Fprintf copies it.
	defer reply.Release()
	s.memory.EndRead(reply)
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
