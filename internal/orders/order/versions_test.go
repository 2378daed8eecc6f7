package order

import (
	"bytes"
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
)

// clusterFixture is a scanFixture with an identity, a version and a safe point.
type clusterFixture struct {
	scanFixture
	clusterID     meta.ClusterID
	version       keyspace.ClusterVersion
	safePoint     keyspace.Timestamp
	heldSnapshots []keyspace.Timestamp
}

func newClusterFixture(clusterID meta.ClusterID, version keyspace.ClusterVersion, rows ...kv.Row) (*clusterFixture, *Service) {
	f := &clusterFixture{scanFixture: scanFixture{rows: rows, drawLength: func(limit int) int { return min(limit, inlineRowCount) }}, clusterID: clusterID, version: version}
	service := f.newService()
	service.Coordinator, service.Metadata = f, f
	return f, service
}

func (f *clusterFixture) GetClusterID() meta.ClusterID               { return f.clusterID }
func (f *clusterFixture) GetGatewayVersion() keyspace.ClusterVersion { return f.version }
func (f *clusterFixture) GetRoutes() ([]keyspace.Route, uint64)      { return make([]keyspace.Route, 1), 1 }
func (f *clusterFixture) IsOverloaded() bool                         { return false }

func (f *clusterFixture) Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	done(txn.ReadResult{SnapshotTS: snapshotTS, Rows: make([]kv.Row, len(keys))})
}

func (f *clusterFixture) Inspect(key []byte, done func(txn.Result)) {
	result := txn.Result{Status: kv.StatusNotFound}
	for _, row := range f.rows {
		if bytes.Equal(row.Key, key) && row.Kind == kv.RowValue {
			result = txn.Result{Status: kv.StatusExists, Value: row.Value, CommitTS: row.CommitTS}
		}
	}
	done(result)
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

func newTimedRequest(orderID string) *jorvikv1.PlaceOrderRequest {
	return &jorvikv1.PlaceOrderRequest{OrderId: orderID, ShopperId: "s", Lines: sampleRequest.Lines, HoldTimeoutMs: 60_000}
}

func TestUpgradeGivesNoFinalFailure(t *testing.T) {
	_, service := newClusterFixture(1, keyspace.ClusterVersion1, listStoredRows(newTimedRequest("committed"))...)
	_, err := callMethod(service.RefundOrder, &jorvikv1.RefundOrderRequest{RequestId: "r", OrderId: "o", Amount: 1})
	require.Equal(t, codes.ResourceExhausted, status.Code(err), err)
	_, err = callMethod(service.SetAvailability, &jorvikv1.SetAvailabilityRequest{RequestId: "r", ItemIds: []string{"i"}, Paused: new(true)})
	require.Equal(t, codes.ResourceExhausted, status.Code(err), err)

	_, err = callMethod(service.PlaceOrder, newTimedRequest("new"))
	require.Equal(t, codes.FailedPrecondition, status.Code(err), err)
	repeated, err := callMethod(service.PlaceOrder, newTimedRequest("committed"))
	require.NoError(t, err)
	require.EqualValues(t, backupTS, repeated.Outcome.CommitTs)
}

func TestRowsOfVersion2AreMarkedAndRefusedByVersion1(t *testing.T) {
	for _, row := range listStoredRows(sampleRequest) {
		require.EqualValues(t, 1, appendBackupRow(nil, backupTS, row)[0], "key %q", row.Key)
	}
	var a arena
	timed := appendPlacementMutations(nil, &a, newTimedRequest("o"))[0]
	for name, row := range map[string]kv.Row{
		"hold timeout": {Key: timed.Key, Kind: kv.RowValue, CommitTS: 1, Value: timed.Value},
		"expired hold": {Key: a.buildHoldKey("s", "o"), Kind: kv.RowValue, CommitTS: 1, Value: []byte{byte(stateExpired), 1}},
		"gate":         {Key: a.buildKey(TableStock, "i"), Kind: kv.RowCounter, Value: (&kv.Gate{IsPaused: true}).Encode()},
		"rejection":    {Key: timed.Key, Kind: kv.RowFence, Value: []byte{0: byte(jorvikv1.RejectReason_REJECT_REASON_NOT_ON_SALE), 9: 'i'}},
		"refund":       {Key: a.buildTaggedKey(TableAdjustment, "r", tagRefund), Kind: kv.RowFence, Value: []byte{1}},
	} {
		for version, expectedMark := range map[keyspace.ClusterVersion]byte{keyspace.ClusterVersion2: 1, keyspace.ClusterVersion3: 2} {
			_, source := newClusterFixture(1, version, row)
			backup, err := callMethod(source.Backup, &jorvikv1.BackupRequest{})
			require.NoError(t, err, name)
			encoded, _ := RemoveRowNumber(keyspace.Timestamp(backup.SnapshotTs), backup.Rows[0])
			require.Equal(t, expectedMark, encoded[0], name)
			require.Equal(t, version == keyspace.ClusterVersion3, backup.Rows[0][0] == numberedRowVersion, name)

			// The fixture panics if the restore claims the cluster or writes.
			_, target := newClusterFixture(2, keyspace.ClusterVersion1)
			_, err = callMethod(target.Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Rows: backup.Rows})
			require.Equal(t, codes.FailedPrecondition, status.Code(err), "%s: %v", name, err)
		}
	}
}

func TestPageTokenWorksOnlyInItsCluster(t *testing.T) {
	var a arena
	listPage := func(clusterID meta.ClusterID, version keyspace.ClusterVersion, token string) (string, error) {
		_, service := newClusterFixture(clusterID, version, kv.Row{Key: a.buildKey(TableCoupon, "a"), Kind: kv.RowValue}, kv.Row{Key: a.buildKey(TableCoupon, "b"), Kind: kv.RowValue})
		response, err := callMethod(service.ListCoupons, &jorvikv1.ListCouponsRequest{PageSize: 1, PageToken: token})
		return response.GetNextPageToken(), err
	}
	// The gateways of one cluster learn of version 3 at different times.
	var token string
	for _, versions := range [][2]keyspace.ClusterVersion{{2, 3}, {3, 2}} {
		token, _ = listPage(1, versions[0], "")
		require.NotEmpty(t, token)
		_, err := listPage(1, versions[1], token)
		require.NoError(t, err)
	}
	_, err := listPage(2, keyspace.ClusterVersion3, token)
	require.Equal(t, codes.OutOfRange, status.Code(err), err)
}

func TestExpiredSnapshotIsRefusedAndCoversNoOther(t *testing.T) {
	fixture, service := newClusterFixture(1, keyspace.LatestClusterVersion)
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
	var a arena
	var rows []kv.Row
	request := &jorvikv1.PlaceOrderRequest{ShopperId: "s"}
	for itemID := '!'; itemID <= '~'; itemID++ {
		request.Lines = append(request.Lines, &jorvikv1.OrderLine{ItemId: string(itemID), Quantity: 1, PerShopperLimit: 1})
	}
	for index := range 5000 {
		request.OrderId = fmt.Sprint(index)
		record := appendPlacementMutations(nil, &a, request)[0]
		rows = append(rows, kv.Row{Key: record.Key, Kind: kv.RowValue, CommitTS: fixtureTS, Value: record.Value})
	}
	_, service := newClusterFixture(1, keyspace.LatestClusterVersion, rows...)
	response, err := callMethod(service.ListOrders, &jorvikv1.ListOrdersRequest{PageSize: 10_000})
	require.NoError(t, err)
	require.NotEmpty(t, response.NextPageToken)
	require.LessOrEqual(t, response.SizeVT(), 3<<20)
}
