package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/admission"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/httpapi"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

func startSmallFixture(t *testing.T) *fixture {
	t.Parallel()
	f := startGateway(t, startCluster(t, 1), func(config *Config) { config.MemoryBudget = budget.MinScaledMemory })
	f.createCatalog(1_000_000, 10_000_000)
	return f
}

// dialGRPC returns another connection, whose receive window does not grow.
func (f *fixture) dialGRPC() *grpc.ClientConn {
	connection, err := grpc.NewClient(f.gateway.config.Listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (f *fixture) sendRawHTTP(request string) net.Conn {
	connection, err := net.Dial("tcp", f.gateway.config.HTTPListener.Addr().String())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	_, err = io.WriteString(connection, request)
	require.NoError(f.t, err)
	return connection
}

func (f *fixture) waitUntilReservedAbove(size int64) {
	f.t.Helper()
	waitUntil(f.t, func() bool { return f.getUsage().UsedBytes > size })
}

// waitUntilOnlyConnectionsAreReserved proves that every call has released all its memory.
func (f *fixture) waitUntilOnlyConnectionsAreReserved() {
	f.t.Helper()
	resources := f.gateway.budget
	waitUntil(f.t, func() bool {
		connectionBytes := resources.GRPCConnections.OpenCount.Load()*budget.GRPCConnectionCost + resources.HTTPConnections.OpenCount.Load()*budget.HTTPConnectionCost
		return f.getUsage() == budget.Usage{UsedBytes: connectionBytes}
	})
}

// createLongCoupons returns their codes, which fill most of a large reply.
func (f *fixture) createLongCoupons() (couponCodes []string) {
	const couponCount = 5000
	for index := range couponCount {
		couponCodes = append(couponCodes, fmt.Sprintf("%0*d", jorvikv1.MaxIdentifierSize, index))
	}
	callOK(f, f.CreateCoupons, &jorvikv1.CreateCouponsRequest{CouponCodes: couponCodes})
	return couponCodes
}

// sendUnreadCall returns once the gateway has begun its reply.
func sendUnreadCall(ctx context.Context, connection *grpc.ClientConn, method string, request proto.Message) (grpc.ClientStream, error) {
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, method)
	if err != nil {
		return nil, err
	}
	if err := stream.SendMsg(request); err != nil {
		return nil, err
	}
	if header, _ := stream.Header(); header == nil {
		return nil, stream.RecvMsg(new(emptypb.Empty))
	}
	return stream, nil
}

func sendUnreadList(ctx context.Context, connection *grpc.ClientConn) (grpc.ClientStream, error) {
	return sendUnreadCall(ctx, connection, jorvikv1.CatalogService_ListCoupons_FullMethodName, &jorvikv1.ListCouponsRequest{PageSize: jorvikv1.MaxBatchSize})
}

// The reply is a snapshot's, because it has every requested row. A page ends early on a slow machine.
func TestUnreadReplyIsReservedUntilReadOrCancelledOrDisconnected(t *testing.T) {
	f := startSmallFixture(t)
	request, connection := &jorvikv1.ReadSnapshotRequest{CouponCodes: f.createLongCoupons()}, f.dialGRPC()
	minReplySize := int64(len(request.CouponCodes) * jorvikv1.MaxIdentifierSize)
	for _, endCall := range []func(grpc.ClientStream, context.CancelFunc){
		func(stream grpc.ClientStream, _ context.CancelFunc) {
			require.NoError(t, stream.RecvMsg(new(jorvikv1.ReadSnapshotResponse)))
		},
		func(_ grpc.ClientStream, cancel context.CancelFunc) { cancel() },
		func(grpc.ClientStream, context.CancelFunc) { require.NoError(t, connection.Close()) },
	} {
		ctx, cancel := context.WithCancel(f.ctx)
		stream, err := sendUnreadCall(ctx, connection, jorvikv1.OrderService_ReadSnapshot_FullMethodName, request)
		require.NoError(t, err)
		waitUntil(t, func() bool { return f.getUsage().UsedBytes < budget.ScanCost }) // The handler has returned.
		require.Greater(t, f.getUsage().UsedBytes, minReplySize)
		endCall(stream, cancel)
		f.waitUntilOnlyConnectionsAreReserved()
		cancel()
	}
}

func TestClientThatReadsNoRepliesIsEvictedWhileOthersCommit(t *testing.T) {
	f := startSmallFixture(t)
	f.createLongCoupons()
	connection := f.dialGRPC()
	first, err := sendUnreadList(f.ctx, connection)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(f.ctx, waitTimeout)
	defer cancel()
	for index := 0; !f.getUsage().HasOversizedGrant; index++ {
		_, err = sendUnreadList(ctx, connection)
		require.NoError(t, err)
		require.LessOrEqual(t, f.getUsage().UsedBytes, f.gateway.budget.Memory.Capacity/2)
		require.Equal(t, committed, f.placeOrder(newOrder(fmt.Sprint(index))).Status)
	}
	// This read needs the oversized grant, which an unread reply holds.
	callOK(f, f.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{OrderIds: slices.Repeat([]string{"0"}, jorvikv1.MaxBatchSize)})
	require.Equal(t, codes.Unavailable, status.Code(first.RecvMsg(new(jorvikv1.ListCouponsResponse))))
	require.NoError(t, connection.Close())
	f.waitUntilOnlyConnectionsAreReserved()
}

func TestStalledBodiesAreEvictedWhileOthersCommit(t *testing.T) {
	f := startSmallFixture(t)
	var connections []net.Conn
	const bodySize = 2 << 20
	inputCapacity := f.gateway.budget.Memory.Capacity / 4
	for range inputCapacity / bodySize {
		connections = append(connections, f.sendRawHTTP(fmt.Sprintf("POST /v1/items HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n{", bodySize)))
	}
	waitUntil(t, func() bool { return f.getUsage().InputBytes == inputCapacity })
	require.LessOrEqual(t, f.getUsage().UsedBytes, f.gateway.budget.Memory.Capacity)
	require.Equal(t, http.StatusOK, f.sendHTTP("POST", "/v1/orders", orderJSON).statusCode)
	require.Equal(t, committed, f.streamOrders(newOrders("stream", 1))[0].Outcome.GetStatus())
	// Only an eviction makes room for a large request before the stalled ones time out.
	large := &jorvikv1.ReadSnapshotRequest{CouponCodes: slices.Repeat([]string{strings.Repeat("c", jorvikv1.MaxIdentifierSize)}, 2000)}
	require.Eventually(t, func() bool {
		_, err := f.ReadSnapshot(f.ctx, large)
		return err == nil
	}, waitTimeout/2, 10*time.Millisecond)
	require.Greater(t, f.getUsage().InputBytes, int64(0), "the other stalled connections stay")
	replySizes := make(chan int, len(connections))
	for _, connection := range connections {
		go func() {
			size, _ := connection.Read(make([]byte, 1))
			replySizes <- size
		}()
	}
	require.Zero(t, <-replySizes, "an evicted connection ends without a reply, before the others time out with one")
	for _, connection := range connections {
		require.NoError(t, connection.Close())
	}
	f.waitUntilOnlyConnectionsAreReserved()
}

func TestIncompleteHTTPHeaderIsReserved(t *testing.T) {
	f := startSmallFixture(t)
	header := strings.Repeat("a:b\r\n", 4000)
	connection := f.sendRawHTTP("GET /healthz HTTP/1.1\r\nHost: localhost\r\n" + header)
	f.waitUntilReservedAbove(int64(httpapi.HTTPHeaderByteCost * len(header)))
	_, err := io.WriteString(connection, "\r\n")
	require.NoError(t, err)
	f.waitUntilOnlyConnectionsAreReserved()
}

func TestLargestRequestsWorkOnTheSmallestBudget(t *testing.T) {
	f := startSmallFixture(t)
	padding := strings.Repeat(" ", jorvikv1.MaxMessageSize-len(orderJSON))
	require.Equal(t, http.StatusOK, f.sendHTTP("POST", "/v1/orders", orderJSON+padding).statusCode)
	f.placeOrder(newOrder("repeated"))
	snapshot := callOK(f, f.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{OrderIds: slices.Repeat([]string{"repeated"}, jorvikv1.MaxBatchSize)})
	require.Len(t, snapshot.Orders, jorvikv1.MaxBatchSize)

	invalid := &jorvikv1.PlaceOrderRequest{Lines: slices.Repeat([]*jorvikv1.OrderLine{{}}, jorvikv1.MaxLineCount)}
	require.Len(t, f.streamOrders(slices.Repeat([]*jorvikv1.PlaceOrderRequest{invalid}, 2000)), 2000)
	f.waitUntilOnlyConnectionsAreReserved()
}

func TestChunkedBodiesOfAnySizeAreRead(t *testing.T) {
	f := startSmallFixture(t)
	for size, expected := range map[int]int{
		len(orderJSON): http.StatusOK, httpapi.MaxSmallBodySize: http.StatusOK, 2 * httpapi.MaxSmallBodySize: http.StatusOK, jorvikv1.MaxMessageSize + 1: http.StatusBadRequest,
	} {
		connection := f.sendRawHTTP(fmt.Sprintf("POST /v1/orders HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s%s\r\n0\r\n\r\n",
			size, strings.Repeat(" ", size-len(orderJSON)), orderJSON))
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, "size %d", size)
	}
	f.waitUntilOnlyConnectionsAreReserved()
}

func TestTooManyElementsAreRefusedBeforeDecoding(t *testing.T) {
	f := startSmallFixture(t)
	_, err := f.PlaceOrder(f.ctx, &jorvikv1.PlaceOrderRequest{Lines: slices.Repeat([]*jorvikv1.OrderLine{{}}, 2*budget.MaxFieldCount)})
	require.EqualError(t, err, budget.ErrTooManyFields.Error())
	// The decoder would report the missing end.
	response := f.sendHTTP("POST", "/v1/orders", `{"lines": [`+strings.Repeat("{},", 2*budget.MaxFieldCount))
	require.Equal(t, http.StatusBadRequest, response.statusCode)
	require.Contains(t, response.body, "too many elements")
	f.waitUntilOnlyConnectionsAreReserved()
}

func TestWorkStaysReservedAfterItsCallerHasGone(t *testing.T) {
	g := &Gateway{budget: budget.New(2*process.GiB, nil), policy: &admission.Policy{Draining: t.Context()}}
	ctx, cancel := context.WithCancel(t.Context())
	call := new(budget.Call)
	require.NoError(t, call.Open(ctx, &budget.Connection{Budget: g.budget.Memory.OpenConnectionBudget(nil)}, budget.CallCost, 0))
	var finish func(*jorvikv1.Order, error)
	_, err := runMethod(call, g, func(_ *jorvikv1.GetOrderRequest, done func(*jorvikv1.Order, error)) {
		finish = done
		cancel()
	}, new(jorvikv1.GetOrderRequest))
	require.Equal(t, codes.Canceled, status.Code(err))
	call.Release()
	require.Greater(t, g.budget.Memory.GetUsage().UsedBytes, int64(budget.StoredOrderCost))
	finish(nil, nil)
	waitUntil(t, func() bool { return g.budget.Memory.GetUsage().UsedBytes == 0 })
}

// A reset can arrive at any step of a call, and gRPC then frees a reply only in some of them.
func TestCancelledCallsReleaseTheirMemory(t *testing.T) {
	f := startSmallFixture(t)
	for index := range 2000 {
		ctx, cancel := context.WithCancel(f.ctx)
		stream, err := f.connection.NewStream(ctx, &grpc.StreamDesc{}, healthpb.Health_Check_FullMethodName)
		require.NoError(t, err)
		if index%10 != 0 {
			require.NoError(t, stream.SendMsg(new(healthpb.HealthCheckRequest)))
		}
		cancel()
	}
	callOK(f, healthpb.NewHealthClient(f.connection).Check, new(healthpb.HealthCheckRequest))
	f.waitUntilOnlyConnectionsAreReserved()
}

func TestCallsAreRefusedAndHealthIsServedWithoutMemory(t *testing.T) {
	f := startSmallFixture(t)
	f.waitUntilOnlyConnectionsAreReserved()
	filler := &budget.Reservation{Budget: f.gateway.budget.Memory.OpenConnectionBudget(nil)}
	filler.ForceGrowth(f.gateway.budget.Memory.Capacity)
	requireCode(f, codes.ResourceExhausted, f.PlaceOrder, newOrder("o"))
	callOK(f, healthpb.NewHealthClient(f.connection).Check, new(healthpb.HealthCheckRequest))
	filler.ForceGrowth(f.gateway.budget.Memory.Capacity) // Beyond the reserve of health checks.
	require.Equal(t, http.StatusOK, f.sendHTTP("GET", "/readyz", "").statusCode)
	filler.Release()
	require.Equal(t, committed, f.placeOrder(newOrder("o")).Status)
}

func TestConnectionsAboveTheLimitServeOnlyHealthChecks(t *testing.T) {
	f := startSmallFixture(t)
	const emptySettingsFrame = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	// A connection that sends nothing is closed after 10 s, which a slow machine needs for this loop.
	for listener, firstBytes := range map[net.Listener]string{
		f.gateway.config.Listener:     http2.ClientPreface + emptySettingsFrame,
		f.gateway.config.HTTPListener: "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n",
	} {
		for range f.gateway.budget.Limits.ConnectionCount + 2*budget.HealthOnlyCount {
			connection, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer connection.Close()
			_, _ = io.WriteString(connection, firstBytes) // One above the limit may be closed already.
		}
	}
	requireCode(f, codes.Unavailable, jorvikv1.NewOrderServiceClient(f.dialGRPC()).PlaceOrder, newOrder("o"))
	callOK(f, healthpb.NewHealthClient(f.dialGRPC()).Check, new(healthpb.HealthCheckRequest))
	for path, expected := range map[string]int{"/readyz": http.StatusOK, "/v1/items/lamp": http.StatusServiceUnavailable} {
		response, err := http.ReadResponse(bufio.NewReader(f.sendRawHTTP("GET "+path+" HTTP/1.1\r\nHost: localhost\r\n\r\n")), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode)
		require.True(t, response.Close)
	}
	_, err := f.sendRawHTTP("").Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, committed, f.placeOrder(newOrder("o")).Status)
}

func TestWatchReturnsTheOversizedGrantAfterEachResponse(t *testing.T) {
	f := startSmallFixture(t)
	filler := &budget.Reservation{Budget: f.gateway.budget.Memory.OpenConnectionBudget(nil)}
	filler.ForceGrowth(f.gateway.budget.Memory.Capacity * 3 / 4) // Each pass needs the oversized grant.
	defer filler.Release()
	watch, err := f.WatchOrders(f.ctx, new(jorvikv1.WatchOrdersRequest))
	require.NoError(t, err)
	_, err = watch.Recv()
	require.NoError(t, err)
	callOK(f, f.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{OrderIds: slices.Repeat([]string{"o"}, jorvikv1.MaxBatchSize)})

	request := new(jorvikv1.WatchItemsRequest)
	for index := range jorvikv1.MaxBatchSize {
		request.ItemIds = append(request.ItemIds, fmt.Sprint(index))
	}
	items, err := f.WatchItems(f.ctx, request)
	require.NoError(t, err)
	_, err = items.Recv()
	require.EqualError(t, err, budget.ErrNoMemory.Error(), "only the oversized grant could hold its request")
}
