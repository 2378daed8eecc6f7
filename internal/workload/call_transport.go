package workload

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// maxCallsInFlight bounds a pool. Later tasks wait, and the wait counts in their latency.
const maxCallsInFlight = 4096

// pool runs tasks on goroutines that it reuses, because growing a new stack for each gRPC call
// costs several microseconds. One goroutine submits.
type pool[T any] struct {
	ctx         context.Context
	group       *sync.WaitGroup
	handle      func(T)
	tasks       chan T
	workerCount int
}

func newPool[T any](ctx context.Context, group *sync.WaitGroup, handle func(T)) *pool[T] {
	return &pool[T]{ctx: ctx, group: group, handle: handle, tasks: make(chan T)}
}

func (p *pool[T]) submit(task T) {
	select {
	case p.tasks <- task:
		return
	default:
	}
	if p.workerCount == maxCallsInFlight {
		select {
		case p.tasks <- task:
		case <-p.ctx.Done():
		}
		return
	}
	p.workerCount++
	p.group.Go(func() {
		p.handle(task)
		for next := range p.tasks {
			p.handle(next)
		}
	})
}

// close stops the goroutines once they finish their tasks.
func (p *pool[T]) close() { close(p.tasks) }

type placeFunc func(context.Context, *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResponse, error)

// callTransport makes one call per order.
type callTransport struct{ calls *pool[send] }

func newCallTransport(l *lane, place placeFunc) *callTransport {
	return &callTransport{newPool(l.ctx, &l.background, func(s send) {
		var o order
		request := &jorvikv1.PlaceOrderRequest{}
		l.generate(int64(s.index), &o)
		l.fillRequest(&o, request)
		response, err := place(l.ctx, request)
		if err != nil {
			l.handleReplies([]reply{newErrorReply(s, err)})
			return
		}
		l.handleReplies([]reply{{send: s, outcome: response.Outcome}})
	})}
}

func (t *callTransport) submit(sends []send) {
	for _, s := range sends {
		t.calls.submit(s)
	}
}

func (t *callTransport) close() { t.calls.close() }

// httpGateways places orders over HTTP/JSON.
type httpGateways struct {
	transport *http.Transport
	urls      []string
	header    http.Header
	next      atomic.Uint32
}

func newHTTPGateways(config Config) *httpGateways {
	h := &httpGateways{
		transport: &http.Transport{
			TLSClientConfig:     config.Connection.TLS,
			MaxIdleConnsPerHost: maxCallsInFlight,
			MaxConnsPerHost:     maxCallsInFlight,
			DisableCompression:  true,
		},
		header: http.Header{"Content-Type": {"application/json"}},
	}
	if token := config.Connection.Token; token != "" {
		h.header.Set("Authorization", "Bearer "+token)
	}
	scheme := "http://"
	if config.Connection.TLS != nil {
		scheme = "https://"
	}
	for _, address := range config.HTTPAddresses {
		h.urls = append(h.urls, scheme+address+"/v1/orders")
	}
	return h
}

func (h *httpGateways) placeOrder(ctx context.Context, order *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResponse, error) {
	body, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(order)
	if err != nil {
		return nil, err
	}
	url := h.urls[h.next.Add(1)%uint32(len(h.urls))]
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = h.header
	response, err := h.transport.RoundTrip(request)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	switch response.StatusCode {
	case http.StatusOK:
		placed := &jorvikv1.PlaceOrderResponse{}
		return placed, protojson.Unmarshal(body, placed)
	case http.StatusTooManyRequests:
		return nil, status.Error(codes.ResourceExhausted, string(body))
	case http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return nil, status.Error(codes.Unavailable, string(body))
	default:
		return nil, status.Errorf(codes.Unknown, "HTTP status %d: %s", response.StatusCode, body)
	}
}
