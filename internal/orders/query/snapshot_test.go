package query

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// clusterFixture is a scanFixture with an identity and a safe point.
type clusterFixture struct {
	scanFixture
	clusterID     meta.ClusterID
	safePoint     keyspace.Timestamp
	heldSnapshots []keyspace.Timestamp
}

func newClusterFixture(clusterID meta.ClusterID, rows ...kv.Row) (*clusterFixture, *Reader) {
	f := &clusterFixture{scanFixture: scanFixture{rows: rows, drawLength: func(limit int) int { return min(limit, inlineRowCount) }}, clusterID: clusterID}
	service := f.newService()
	service.Coordinator, service.Metadata = f, f
	return f, service
}

func (f *clusterFixture) GetClusterID() meta.ClusterID { return f.clusterID }
func (f *clusterFixture) Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	done(txn.ReadResult{SnapshotTS: snapshotTS, Rows: make([]kv.Row, len(keys))})
}

func (f *clusterFixture) HoldSnapshot(snapshotTS keyspace.Timestamp, done func(error)) {
	if snapshotTS < f.safePoint {
		done(meta.ErrSnapshotExpired)
		return
	}
	f.heldSnapshots = append(f.heldSnapshots, snapshotTS)
	done(nil)
}

// callMethod returns the result of a method that finishes before it returns.
func callMethod[Request, Response any](method func(Request, func(Response, error)), request Request) (response Response, err error) {
	err = status.Error(codes.Unknown, "the method has not finished")
	method(request, func(result Response, resultError error) { response, err = result, resultError })
	return response, err
}

func TestPageTokenWorksOnlyInItsCluster(t *testing.T) {
	var a schema.Arena
	listPage := func(clusterID meta.ClusterID, token string) (string, error) {
		_, service := newClusterFixture(clusterID, kv.Row{Key: a.BuildKey(schema.TableCoupon, "a"), Kind: kv.RowValue}, kv.Row{Key: a.BuildKey(schema.TableCoupon, "b"), Kind: kv.RowValue})
		response, err := callMethod(service.ListCoupons, &jorvikv1.ListCouponsRequest{PageSize: 1, PageToken: token})
		return response.GetNextPageToken(), err
	}
	token, _ := listPage(1, "")
	require.NotEmpty(t, token)
	_, err := listPage(1, token)
	require.NoError(t, err)
	_, err = listPage(2, token)
	require.Equal(t, codes.OutOfRange, status.Code(err), err)
}

func TestExpiredSnapshotIsRefusedAndCoversNoOther(t *testing.T) {
	fixture, service := newClusterFixture(1)
	fixture.now, fixture.safePoint = time.Hour, 10
	_, err := callMethod(service.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{SnapshotTs: 9})
	require.Equal(t, codes.OutOfRange, status.Code(err), err)

	// A shard serves snapshot 9 until it has heard of the safe point.
	for _, snapshotTS := range []uint64{9, 11} {
		_, err = callMethod(service.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{SnapshotTs: snapshotTS, CouponCodes: []string{"c"}})
		require.NoError(t, err)
	}
	require.Equal(t, []keyspace.Timestamp{11}, fixture.heldSnapshots)
}

func TestPageOfOrdersWithShortLinesHasAtMost3MiB(t *testing.T) {
	var a schema.Arena
	var rows []kv.Row
	request := &jorvikv1.PlaceOrderRequest{ShopperId: "s"}
	for itemID := '!'; itemID <= '~'; itemID++ {
		request.Lines = append(request.Lines, &jorvikv1.OrderLine{ItemId: string(itemID), Quantity: 1, PerShopperLimit: 1})
	}
	for index := range 5000 {
		request.OrderId = fmt.Sprint(index)
		rows = append(rows, kv.Row{Key: a.BuildKey(schema.TableOrder, request.OrderId), Kind: kv.RowValue, CommitTS: fixtureTS, Value: schema.AppendHeldRecord(nil, request)})
	}
	_, service := newClusterFixture(1, rows...)
	response, err := callMethod(service.ListOrders, &jorvikv1.ListOrdersRequest{PageSize: 10_000})
	require.NoError(t, err)
	require.NotEmpty(t, response.NextPageToken)
	require.LessOrEqual(t, response.SizeVT(), 3<<20)
}
