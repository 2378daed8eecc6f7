package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// The library keeps the query parser in a global, which each mux with this
// option writes, so it is set once.
var _ = runtime.NewServeMux(runtime.SetQueryParameterParser(strictQueryParser{}))

// outcomesPath is the route whose only field is in the path, so that its generated handler never calls the query parser.
const outcomesPath = "/v1/outcomes/"

// continuousBackupPath is the route without any field, whose generated handler does not call it either.
const continuousBackupPath = "/v1/continuousBackup"

// watchItemsPath is the only route with a repeated field in its query string.
const watchItemsPath = "/v1/items:watch"

const BearerChallenge = `Bearer realm="jorvik"`

var ResponseFormat = protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}

// newTranscoder returns the HTTP/JSON API, which calls the services in process.
func (s *Server) newTranscoder() http.Handler {
	mux := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, &strictJSON{runtime.JSONPb{MarshalOptions: ResponseFormat}}),
		runtime.WithUnescapingMode(runtime.UnescapingModeAllExceptReserved),
		runtime.WithDisablePathLengthFallback(),
		runtime.WithIncomingHeaderMatcher(func(string) (string, bool) { return "", false }),
		runtime.WithOutgoingHeaderMatcher(func(key string) (string, bool) { return key, key == CacheControlKey }),
		runtime.WithWriteContentLength(),
		runtime.WithForwardResponseRewriter(wrapLongResponse),
		runtime.WithMetadata(recordMethod),
		runtime.WithErrorHandler(handleCallError),
		runtime.WithRoutingErrorHandler(handleRoutingError),
	)
	// Registration returns no error but nil.
	_ = jorvikv1.RegisterOrderServiceHandlerServer(context.Background(), mux, s.Orders)
	_ = jorvikv1.RegisterCatalogServiceHandlerServer(context.Background(), mux, s.Catalog)
	_ = jorvikv1.RegisterAdminServiceHandlerServer(context.Background(), mux, s.Admin)
	registerWatch(mux, "/v1/orders:watch", jorvikv1.OrderService_WatchOrders_FullMethodName, s.WatchOrders)
	registerWatch(mux, watchItemsPath, jorvikv1.CatalogService_WatchItems_FullMethodName, s.WatchItems)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.ContentLength > jorvikv1.MaxMessageSize:
			writeError(w, http.StatusRequestEntityTooLarge,
				status.Newf(codes.InvalidArgument, "the body has %d bytes; the maximum is %d", r.ContentLength, jorvikv1.MaxMessageSize))
		case r.Method == http.MethodPost && r.URL.RawQuery != "":
			writeError(w, http.StatusBadRequest, status.New(codes.InvalidArgument, "a POST takes its fields in the body, not in the query string"))
		case (strings.HasPrefix(r.URL.Path, outcomesPath) || r.URL.Path == continuousBackupPath) && r.URL.RawQuery != "":
			writeError(w, http.StatusBadRequest, status.Newf(codes.InvalidArgument, "unknown query parameters %q; this route takes none", r.URL.RawQuery))
		default:
			s.serveCall(w, r, mux)
		}
	})
}

func (s *Server) serveCall(w http.ResponseWriter, r *http.Request, transcoder http.Handler) {
	switch body, err := readBody(w, r); {
	case err != nil:
		writeCallError(w, err)
	case r.Method == http.MethodGet && len(bytes.Trim(body, "{} \t\r\n")) > 0:
		writeError(w, http.StatusBadRequest, status.New(codes.InvalidArgument, "a GET takes its fields in the query string, not in the body"))
	case isSmallPlacement(r):
		s.servePlacement(w, r, body)
	default:
		transcodeCall(w, r, transcoder, body)
	}
}

func transcodeCall(w http.ResponseWriter, r *http.Request, transcoder http.Handler, body []byte) {
	call := budget.GetCall(r.Context())
	if r.Method != http.MethodPost { // Only a POST decodes its body, and so returns its slot early.
		body = nil
	}
	finishDecoding, err := call.BeginDecoding(len(body))
	if err != nil {
		writeCallError(w, err)
		return
	}
	defer finishDecoding()
	r.Body = bufferedBody{http.NoBody, body, finishDecoding}
	result := callResult{writer: w}
	transcoder.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callResultKey{}, &result)))
	if result.method != "" {
		call.CountCall(result.method, result.code)
	}
}

// callResult is what the transcoder has made of a request. method stays empty if no route matches.
type callResult struct {
	method string
	code   codes.Code
	// writer receives a longResponse.
	writer io.Writer
}

type callResultKey struct{}

func getCallResult(ctx context.Context) *callResult { return ctx.Value(callResultKey{}).(*callResult) }

// recordMethod is called by each generated route, and adds no metadata.
func recordMethod(ctx context.Context, _ *http.Request) metadata.MD {
	method, _ := runtime.RPCMethod(ctx)
	getCallResult(ctx).method = path.Base(method)
	return nil
}

// strictJSON parses a body once, where JSONPb parses it twice. Unknown fields
// and trailing data are errors. An empty body is an empty message.
type strictJSON struct {
	runtime.JSONPb
}

func (m *strictJSON) NewDecoder(body io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(message any) error {
		buffered := body.(bufferedBody)
		defer buffered.finishDecoding()
		return decodeBody(buffered.data, message.(proto.Message))
	})
}

func decodeBody(data []byte, message proto.Message) error {
	if len(data) == 0 {
		return nil
	}
	if batch, isBatch := message.(*jorvikv1.BatchPlaceOrdersRequest); isBatch && decodePlainBatch(string(data), batch) {
		return nil
	}
	return decodeRequestJSON(data, message)
}

func (m *strictJSON) Marshal(message any) ([]byte, error) {
	switch message := message.(type) {
	case *jorvikv1.BatchPlaceOrdersResponse:
		return encodeBatchResponse(message)
	case longResponse:
		rest, err := message.writeList()
		if err != nil {
			panic(http.ErrAbortHandler) // The status may have been sent, so only a reset can report the failure.
		}
		return rest, nil
	default:
		return m.JSONPb.Marshal(message)
	}
}

// strictQueryParser refuses unknown and empty parameters, so that a misspelt filter
// or an unset variable does not list everything.
type strictQueryParser struct{}

func (strictQueryParser) Parse(message proto.Message, values url.Values, pathFields *utilities.DoubleArray) error {
	fields := message.ProtoReflect().Descriptor().Fields()
	for name := range values {
		field := cmp.Or(fields.ByTextName(name), fields.ByJSONName(name))
		switch {
		case field == nil:
			return fmt.Errorf("unknown query parameter %q", name)
		case pathFields.HasCommonPrefix([]string{field.TextName()}):
			return fmt.Errorf("query parameter %q repeats a part of the path", name)
		case name != field.TextName() && values.Has(field.TextName()):
			return fmt.Errorf("query parameter %q repeats %q", name, field.TextName())
		case values.Get(name) == "" && field.TextName() != "page_token" && field.TextName() != "resume_token": // An empty token selects the start.
			return fmt.Errorf("query parameter %q is empty; give it a value or omit it", name)
		}
	}
	return new(runtime.DefaultQueryParser).Parse(message, values, pathFields)
}

func handleCallError(ctx context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, _ *http.Request, err error) {
	getCallResult(ctx).code = status.Code(err)
	if pathError, ok := errors.AsType[*runtime.HTTPStatusError](err); ok {
		writeError(w, pathError.HTTPStatus, status.New(codes.InvalidArgument, err.Error()))
		return
	}
	writeCallError(w, err)
}

func writeCallError(w http.ResponseWriter, err error) {
	failure := status.Convert(err)
	if failure.Code() == codes.Canceled {
		// net/http cancels a request at the end of its connection's input, although the client may still read the reply.
		failure = status.New(codes.Unavailable, "outcome unknown: the sending side of the connection closed before the reply")
	}
	writeError(w, runtime.HTTPStatusFromCode(failure.Code()), failure)
}

// handleRoutingError uses UNIMPLEMENTED, since NOT_FOUND is an answer about data.
func handleRoutingError(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, r *http.Request, httpStatus int) {
	writeError(w, httpStatus, status.Newf(codes.Unimplemented, "no route for %s %q; /openapi.json lists the routes", r.Method, r.URL.Path))
}

func writeError(w http.ResponseWriter, httpStatus int, failure *status.Status) {
	w.Header().Set("Content-Type", "application/json")
	switch httpStatus {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		if w.Header()["Www-Authenticate"] == nil {
			w.Header()["Www-Authenticate"] = []string{BearerChallenge, `Basic realm="jorvik"`}
		}
	}
	w.WriteHeader(httpStatus)
	// A failed write means that the client has gone.
	_ = json.NewEncoder(w).Encode(struct {
		Code    int32  `json:"code"`
		Message string `json:"message"`
	}{int32(failure.Code()), failure.Message()})
}

// CacheControlKey is the only response metadata that becomes an HTTP header.
const CacheControlKey = "cache-control"
