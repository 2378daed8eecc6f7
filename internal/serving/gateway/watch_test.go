package gateway

import (
	"bufio"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func (f *fixture) getFreshTS() uint64 {
	return callOK(f, f.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{}).SnapshotTs
}

// getFirstResolvedTS returns the first cursor above 0 of a new stream. Responses keep the cursor 0 while a shard's scan is pending.
func (f *fixture) getFirstResolvedTS() (resolvedTS uint64) {
	for stream := callOK(f, f.WatchOrders, new(jorvikv1.WatchOrdersRequest)); resolvedTS == 0; {
		response, err := stream.Recv()
		require.NoError(f.t, err)
		resolvedTS = response.ResolvedTs
	}
	return resolvedTS
}

// receiveUntil returns the orders that stream sends until it has resolved timestamp.
func (f *fixture) receiveUntil(stream jorvikv1.OrderService_WatchOrdersClient, timestamp uint64) (orders []*jorvikv1.Order) {
	for resolvedTS := uint64(0); resolvedTS < timestamp; {
		response, err := stream.Recv()
		require.NoError(f.t, err)
		orders, resolvedTS = append(orders, response.Orders...), response.ResolvedTs
	}
	return orders
}

func receiveEnd(stream jorvikv1.OrderService_WatchOrdersClient) codes.Code {
	for {
		if _, err := stream.Recv(); err != nil {
			return status.Code(err)
		}
	}
}

func (f *fixture) requireCursorCode(expected codes.Code, cursor uint64) {
	f.t.Helper()
	requireCode(f, expected, f.ListOrders, &jorvikv1.ListOrdersRequest{ChangedAfterTs: cursor, ClusterId: f.cursorClusterID})
	_, err := callOK(f, f.WatchOrders, &jorvikv1.WatchOrdersRequest{AfterTs: cursor, ClusterId: f.cursorClusterID}).Recv()
	require.Equal(f.t, expected.String(), status.Code(err).String(), "cursor %d: %v", cursor, err)
}

func TestChangesAfterACursorAreListedAndStreamed(t *testing.T) {
	const orderCount = 10_000 // Several pages of each shard, and several responses.
	f := startFixture(t)
	f.createCatalog(orderCount+1, math.MaxInt32)
	f.placeOrders(newOrders("old", orderCount))
	cursor := f.getFreshTS()
	f.placeOrder(newOrder("new"))
	f.placeOrder(newOrder("rejected"))
	captured := callOK(f, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "old7"}).Order

	for _, shopperID := range []string{"", "alice"} {
		request := &jorvikv1.ListOrdersRequest{ChangedAfterTs: cursor, ShopperId: shopperID, PageSize: jorvikv1.MaxBatchSize}
		var orderIDs []string
		for isLast := false; !isLast; isLast = request.PageToken == "" {
			page := callOK(f, f.ListOrders, request)
			for _, order := range page.Orders {
				orderIDs = append(orderIDs, order.OrderId)
			}
			request.PageToken = page.NextPageToken
		}
		require.ElementsMatch(t, []string{"new", "old7"}, orderIDs)
	}
	f.cursorClusterID = f.gateway.policy.ClusterID
	require.Empty(t, callOK(f, f.ListOrders, &jorvikv1.ListOrdersRequest{ChangedAfterTs: captured.StateCommitTs, ClusterId: f.cursorClusterID}).Orders)

	streamedCount := 0
	for index := range uint32(3) {
		stream := callOK(f, f.WatchOrders, &jorvikv1.WatchOrdersRequest{PartitionIndex: index, PartitionCount: 3})
		streamedCount += len(f.receiveUntil(stream, captured.StateCommitTs))
	}
	require.Equal(t, orderCount+1, streamedCount)
	stream := callOK(f, f.WatchOrders, &jorvikv1.WatchOrdersRequest{})
	require.Len(t, f.receiveUntil(stream, captured.StateCommitTs), orderCount+1)
	cancelled := callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: "new"}).Order
	changes := f.receiveUntil(stream, cancelled.StateCommitTs)
	require.Len(t, changes, 1)
	requireEqualMessages(t, cancelled, changes[0])

	f.requireCursorCode(codes.OK, 1)
	f.requireCursorCode(codes.OutOfRange, math.MaxUint64)
	requireCode(f, codes.OutOfRange, f.ListOrders, &jorvikv1.ListOrdersRequest{ChangedAfterTs: cursor, SnapshotTs: cursor - 1})
	require.Equal(t, codes.InvalidArgument, receiveEnd(callOK(f, f.WatchOrders, &jorvikv1.WatchOrdersRequest{PartitionIndex: 1})))
}

func TestHTTPWatchStreamsLinesUntilTheDrain(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1, 10)
	require.Equal(t, http.StatusBadRequest, f.sendHTTP("GET", "/v1/orders:watch?after=1", "").statusCode)
	require.Contains(t, f.sendHTTP("GET", fmt.Sprint("/v1/orders:watch?after_ts=", uint64(math.MaxUint64)), "").body, `"code":11`)

	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, fmt.Sprint(f.baseURL, "/v1/orders:watch?resume_token=&after_ts=", f.getFreshTS()), nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	commitTS := f.placeOrder(newOrder("o")).CommitTs
	var line struct {
		Result json.RawMessage
		Error  struct{ Code codes.Code }
	}
	var orders []*jorvikv1.Order
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		require.NoError(t, json.Unmarshal(lines.Bytes(), &line))
		result := &jorvikv1.WatchOrdersResponse{}
		require.NoError(t, protojson.Unmarshal(line.Result, result))
		if orders = append(orders, result.Orders...); result.ResolvedTs >= commitTS && f.gateway.policy.Draining.Err() == nil {
			f.gateway.startDrain()
		}
	}
	require.Equal(t, commitTS, orders[0].CommitTs)
	require.Equal(t, codes.Unavailable, line.Error.Code)
}

func TestRestoreInvalidatesCursors(t *testing.T) {
	source := startFixture(t)
	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	source.createCatalog(2, 20)
	source.placeOrder(newOrder("in the backup"))
	// This cursor of the empty cluster lies between the order and the backup.
	emptyCursor := f.getFreshTS()
	openStream := callOK(f, f.WatchOrders, &jorvikv1.WatchOrdersRequest{})
	require.Empty(t, f.receiveUntil(openStream, emptyCursor))
	backup := source.readBackup(&jorvikv1.BackupRequest{})
	lostCursor := source.placeOrder(newOrder("after the backup")).CommitTs

	callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Rows: backup.Rows})
	f.requireCursorCode(codes.FailedPrecondition, 0)
	callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Finish: true})
	require.Contains(t, []codes.Code{codes.FailedPrecondition, codes.OutOfRange}, receiveEnd(openStream))
	f.requireCursorCode(codes.OutOfRange, emptyCursor)
	f.requireCursorCode(codes.OutOfRange, lostCursor)
	f.requireCursorCode(codes.OK, backup.SnapshotTs)
	f.requireCursorCode(codes.OK, f.getFreshTS())
	require.Len(t, f.receiveUntil(callOK(f, f.WatchOrders, &jorvikv1.WatchOrdersRequest{}), 1), 1)
}
