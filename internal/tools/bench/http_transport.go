package bench

import (
	"bufio"
	"context"
	"net"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

const (
	minHTTPConnectionCount = 64
	// A quarter of a gateway's limit.
	maxHTTPConnectionsPerGateway = 4096
	// maxHTTPIdleTime is below the time after which a gateway closes an idle connection.
	maxHTTPIdleTime = time.Minute
	dialConcurrency = 32
)

// httpPool places each order with one HTTP/1.1 request, on persistent connections without
// pipelining. It avoids http.Transport, which costs the load generator more CPU time than the
// request costs the gateway (journal/gateway.md). An order's wait for a connection counts in its
// latency.
type httpPool struct {
	config Config
	idle   chan *httpConnection
	ctx    context.Context
	close  context.CancelFunc // Closes every socket.
}

// httpConnection is used by one goroutine at a time.
type httpConnection struct {
	gatewayIndex  int
	address       string
	socket        net.Conn // Nil until the next request.
	closeSocket   context.CancelFunc
	reader        *bufio.Reader
	usedAt        time.Time
	request, body []byte
	response      httpResponse
	batch         *httpBatch // Nil until the first batch.
}

// openHTTPPool connects before the measurement, as a service's pool has before a sale. It has a
// connection for each request that is due within LatencyLimit at peakRate.
func openHTTPPool(ctx context.Context, config Config, peakRate float64) *httpPool {
	count := min(max(int(peakRate*LatencyLimit.Seconds()), minHTTPConnectionCount), maxHTTPConnectionsPerGateway*len(config.HTTPAddresses))
	p := &httpPool{config: config, idle: make(chan *httpConnection, count)}
	p.ctx, p.close = context.WithCancel(ctx)
	var dialers errgroup.Group
	dialers.SetLimit(dialConcurrency)
	for index := range count {
		dialers.Go(func() error {
			connection := &httpConnection{gatewayIndex: index}
			// A gateway closes a connection without a first request sooner. An order repeats a failed dial.
			_ = p.sendRequest(connection, "GET /healthz")
			p.idle <- connection
			return nil
		})
	}
	_ = dialers.Wait()
	return p
}

func (p *httpPool) placeOrder(_ context.Context, order *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResponse, error) {
	connection := <-p.idle
	connection.body = appendOrderJSON(connection.body[:0], order)
	defer func() { p.idle <- connection }()
	if err := p.sendRequest(connection, "POST /v1/orders"); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return connection.response.decodePlacement()
}

// sendRequest sends c.body, and fills c.response. After a failure, c connects to the next gateway.
func (p *httpPool) sendRequest(c *httpConnection, methodAndPath string) (err error) {
	now := time.Now()
	if now.Sub(c.usedAt) > maxHTTPIdleTime {
		c.disconnect()
	}
	c.usedAt = now
	if c.socket == nil {
		if err := p.connect(c); err != nil {
			return err
		}
	}
	c.request = append(append(append(c.request[:0], methodAndPath...), " HTTP/1.1\r\nHost: "...), c.address...)
	if token := p.config.Connection.Token; token != "" {
		c.request = append(append(c.request, "\r\nAuthorization: Bearer "...), token...)
	}
	c.request = append(c.request, "\r\nContent-Type: application/json\r\nContent-Length: "...)
	c.request = append(append(strconv.AppendInt(c.request, int64(len(c.body)), 10), "\r\n\r\n"...), c.body...)
	if _, err = c.socket.Write(c.request); err == nil {
		err = c.response.read(c.reader)
	}
	if err != nil || c.response.endsConnection {
		c.disconnect()
		c.gatewayIndex++
	}
	return err
}

func (p *httpPool) connect(c *httpConnection) error {
	const readBufferSize = 512
	socket, address, err := dialAnyGateway(p.ctx, p.config.HTTPAddresses, &c.gatewayIndex, p.config.Connection.TLS, "http/1.1")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(p.ctx)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	c.socket, c.address, c.closeSocket, c.reader = socket, address, cancel, bufio.NewReaderSize(socket, readBufferSize)
	return nil
}

func (c *httpConnection) disconnect() {
	if c.socket != nil {
		c.closeSocket()
		c.socket = nil
	}
}

// appendOrderJSON relies on the generator's identifiers, which need no escapes.
func appendOrderJSON(buffer []byte, order *jorvikv1.PlaceOrderRequest) []byte {
	appendString := func(prefix, value string) { buffer = append(append(buffer, prefix...), value...) }
	appendInteger := func(prefix string, value int64) { buffer = strconv.AppendInt(append(buffer, prefix...), value, 10) }
	appendString(`{"order_id":"`, order.OrderId)
	appendString(`","shopper_id":"`, order.ShopperId)
	appendString(`","coupon_code":"`, order.CouponCode)
	appendString(`","sale_id":"`, order.SaleId)
	appendInteger(`","amount":`, order.Amount)
	if order.HoldTimeoutMs != 0 {
		appendInteger(`,"hold_timeout_ms":`, int64(order.HoldTimeoutMs))
	}
	separator := `,"lines":[`
	for _, line := range order.Lines {
		appendString(separator, `{"item_id":"`)
		appendString(line.ItemId, `"`)
		appendInteger(`,"quantity":`, line.Quantity)
		appendInteger(`,"per_shopper_limit":`, line.PerShopperLimit)
		separator = "},"
	}
	return append(buffer, "}]}"...)
}
