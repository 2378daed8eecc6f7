package httpapi

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

const (
	// Refused requests are outside the pool until their responses are finished, for refusalTimeout at most.
	// Above 1/RefusalShare of its capacity, a request is reset without a response.
	RefusalShare   = 4
	refusalTimeout = 3 * time.Second
)

// requestMemory is the memory of a request, from the start of its handler until net/http has dropped it.
type requestMemory struct {
	budget.Call
	server      *Server
	connection  *connection
	refusalCost int64
}

// chargeRequests gives each request a budget.Call. net/http holds a request beyond its handler, while it
// writes the buffered end of the response and discards the unread body, and the client decides how long that takes.
func (s *Server) chargeRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connection := getConnection(r)
		request := &requestMemory{server: s, connection: connection}
		request.Budget = connection.Budget
		if !connection.isHTTP2.Load() { // r.Proto is whatever the client has written.
			connection.unfinishedRequest = request
			request.serveWith(next, w, r)
			return
		}
		request.SharesWindow = true
		defer request.releaseAll()
		request.serveWith(next, w, r)
		_ = http.NewResponseController(w).Flush() // A failed write means that the client has gone.
	})
}

func finishHTTP1Request(socket net.Conn, state http.ConnState) {
	if c := unwrapConnection(socket); c.unfinishedRequest != nil && (state == http.StateIdle || state == http.StateClosed) {
		c.unfinishedRequest.releaseAll()
		c.unfinishedRequest = nil
	}
}

func (h *requestMemory) releaseAll() {
	h.Release()
	h.connection.requestCount.Add(-1)
	if h.refusalCost > 0 {
		h.server.RefusalBytes.Add(-h.refusalCost)
	}
}

func (h *requestMemory) serveWith(next http.Handler, w http.ResponseWriter, r *http.Request) {
	connection, fixedCost := h.connection, estimateHTTPCallCost(r)
	isOnlyRequest := connection.beginRequest() == 1
	h.Owner, h.Caller = connection.AdmitCaller(h.server.Policy.Authenticator, r.Header["Authorization"])
	if connection.IsHealthOnly.Load() || h.AnonymousEntry != nil && h.AnonymousEntry.InputSize.Load() > maxAnonymousHTTPInput {
		w.Header().Set("Connection", "close")
	}
	// budget.HTTPConnectionCost covers one such request, so no shortage can refuse a health check.
	isCoveredByConnection := isOnlyRequest && fixedCost <= budget.CallCost+budget.UsualHTTPHeaderCost
	if isHealthPath(r.URL.Path) && isCoveredByConnection && r.ContentLength == 0 {
		next.ServeHTTP(w, r)
		return
	}
	if h.IsHealthCheck = isHealthPath(r.URL.Path) || r.URL.Path == "/metrics"; h.IsHealthCheck {
		h.Class = budget.ClassPublic
	} else if h.Class == budget.ClassWriter && r.Method == http.MethodPost && (r.URL.Path == "/v1/orders" || r.URL.Path == batchPlacementPath) {
		h.Refusals = h.server.Traffic
	}
	if err := h.Open(r.Context(), connection.Connection, fixedCost, getHTTPWindowSize(r)); err != nil {
		if !isCoveredByConnection {
			h.limitRefusal(w, r)
		}
		writeCallError(w, err)
		return
	}
	defer h.BeginClientWait()
	if size := measureHTTPHeader(r); size > process.MaxHeaderSize {
		writeError(w, http.StatusRequestHeaderFieldsTooLarge, status.Newf(codes.InvalidArgument, "the header has %d bytes; the maximum is %d", size, process.MaxHeaderSize))
		return
	}
	next.ServeHTTP(w, r.WithContext(&h.Call))
}

func (h *requestMemory) limitRefusal(w http.ResponseWriter, r *http.Request) {
	// As in chargeHeader, which sees only the compressed size. Orders in progress keep their connection.
	if measureHTTPHeader(r) > firstHTTPReadSize && h.connection.GetClass() != budget.ClassWriter {
		h.Budget.Evict()
		panic(http.ErrAbortHandler)
	}
	h.refusalCost = estimateHTTPHeaderCost(r)
	if h.server.RefusalBytes.Add(h.refusalCost) > h.server.Policy.Budget.Memory.Capacity/RefusalShare {
		panic(http.ErrAbortHandler)
	}
	controller, deadline := http.NewResponseController(w), time.Now().Add(refusalTimeout)
	_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline) // They fail only on a closed connection.
}

// measureHTTPHeader omits the query string of WatchItems, for which alone net/http accepts more than process.MaxHeaderSize.
func measureHTTPHeader(r *http.Request) int {
	size := len(r.RequestURI) + len(r.Host) + len(r.Method)
	if r.URL.Path == watchItemsPath {
		size -= len(r.URL.RawQuery)
	}
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(value)
		}
	}
	return size
}

func isHealthPath(path string) bool { return path == "/healthz" || path == "/readyz" }

func estimateHTTPHeaderCost(r *http.Request) int64 {
	const headerValueCost = 128
	cost := budget.CallCost + budget.RequestByteCost*len(r.RequestURI) + len(r.Host) + len(r.Method)
	for name := range r.Trailer {
		cost += headerValueCost + len(name)
	}
	for name, values := range r.Header {
		for _, value := range values {
			cost += headerValueCost + len(name) + len(value)
		}
	}
	return int64(cost)
}

func estimateHTTPCallCost(r *http.Request) int64 {
	cost := estimateHTTPHeaderCost(r)
	if path := r.URL.Path; !strings.HasPrefix(path, "/v1/") && !isHealthPath(path) {
		cost += budget.ReportCost
	}
	return cost
}

// getHTTPWindowSize returns how much of the body net/http buffers unasked.
func getHTTPWindowSize(r *http.Request) int64 {
	if r.ProtoMajor == 1 || r.ContentLength == 0 {
		return 0
	}
	return process.HTTP2WindowSize
}

// readBody reserves memory before it reads r's body, and refuses a body with too many elements.
func readBody(w http.ResponseWriter, r *http.Request) (body []byte, err error) {
	call := budget.GetCall(r.Context())
	if r.ContentLength >= 0 {
		body, err = readBodyPart(r, r.Body, nil, int(r.ContentLength))
	} else {
		body, err = readChunkedBody(w, r)
	}
	if err != nil {
		return nil, err
	}
	fieldCount, entryCount := countJSONFields(body, r.URL.Path == batchPlacementPath)
	return body, call.AcceptRequest(len(body)+budget.MetadataEntrySize*entryCount, fieldCount+strings.Count(r.URL.RawQuery, "&"))
}

// readChunkedBody reserves memory as the body grows, because most chunked bodies are small.
func readChunkedBody(w http.ResponseWriter, r *http.Request) (body []byte, err error) {
	const growthFactor = 4
	reader := http.MaxBytesReader(w, r.Body, jorvikv1.MaxMessageSize)
	for size := MaxSmallBodySize; ; size = min(growthFactor*size, jorvikv1.MaxMessageSize+1) {
		if body, err = readBodyPart(r, reader, body, size); len(body) < size {
			return body, err
		}
	}
}

// readBodyPart returns prefix and the bytes that follow it in reader, up to size in all.
func readBodyPart(r *http.Request, reader io.Reader, prefix []byte, size int) ([]byte, error) {
	if err := budget.GetCall(r.Context()).ReserveUnread(size, getHTTPWindowSize(r)); err != nil {
		return nil, err
	}
	// io.ReadFull would give the same error for the end of a chunked body as for its truncation.
	body := append(make([]byte, 0, size), prefix...)
	for len(body) < size {
		count, err := reader.Read(body[len(body):size])
		if body = body[:len(body)+count]; errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
	}
	return body, nil
}

// bufferedBody hands strictJSON the result of readBody without a copy.
type bufferedBody struct {
	io.ReadCloser
	data           []byte
	finishDecoding func()
}
