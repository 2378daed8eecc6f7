package gateway

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/process"
)

// accountForRequests gives each request a callMemory. A handler's writes block until the
// client has taken them, so the reservation ends with the handler.
func accountForRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connection := getConnection(r.Context().Value(http.LocalAddrContextKey).(net.Addr))
		isOnlyRequest := connection.beginHTTPRequest() == 1
		defer connection.httpRequestCount.Add(-1)
		if connection.isHealthOnly.Load() {
			w.Header().Set("Connection", "close")
		}
		call, fixedCost := new(callMemory), estimateHTTPCallCost(r)
		if isHealthPath(r.URL.Path) && isOnlyRequest && r.ContentLength == 0 && fixedCost <= callCost+usualHTTPHeaderCost {
			next.ServeHTTP(w, r) // httpConnectionCost covers it, so no shortage can refuse it.
			return
		}
		call.isHealthCheck = isHealthPath(r.URL.Path) || r.URL.Path == "/metrics"
		if err := call.open(r.Context(), connection, fixedCost, getHTTPWindowSize(r)); err != nil {
			writeCallError(w, err)
			return
		}
		defer call.release()
		next.ServeHTTP(w, r.WithContext(call))
	})
}

func isHealthPath(path string) bool { return path == "/healthz" || path == "/readyz" }

func estimateHTTPCallCost(r *http.Request) int64 {
	const headerValueCost = 128
	cost := callCost + requestByteCost*len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			cost += headerValueCost + len(name) + len(value)
		}
	}
	if path := r.URL.Path; !strings.HasPrefix(path, "/v1/") && !isHealthPath(path) {
		cost += reportCost
	}
	return int64(cost)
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
	call := getCallMemory(r.Context())
	size := int(r.ContentLength)
	if size < 0 { // Most chunked bodies are small, and should not wait for the memory of the largest.
		size = maxSmallBodySize
	}
	if err := call.reserveUnread(size, getHTTPWindowSize(r)); err != nil {
		return nil, err
	}
	if r.ContentLength >= 0 {
		body = make([]byte, size)
		_, err = io.ReadFull(r.Body, body)
	} else if body, err = io.ReadAll(io.LimitReader(r.Body, maxSmallBodySize)); len(body) == maxSmallBodySize {
		if err := call.reserveUnread(jorvikv1.MaxMessageSize, 0); err != nil {
			return nil, err
		}
		body, err = io.ReadAll(http.MaxBytesReader(w, io.NopCloser(io.MultiReader(bytes.NewReader(body), r.Body)), jorvikv1.MaxMessageSize))
	}
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return body, call.acceptRequest(len(body), countJSONFields(body))
}

// bufferedBody hands strictJSON the result of readBody without a copy.
type bufferedBody struct {
	io.ReadCloser
	data []byte
}
