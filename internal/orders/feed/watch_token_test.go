package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

type singleShardMetadata struct{}

func (singleShardMetadata) GetClusterID() meta.ClusterID { return 1 }
func (singleShardMetadata) GetRoutes() ([]keyspace.Route, uint64) {
	return make([]keyspace.Route, 1), 1
}

func newFeed() *Feed {
	return &Feed{Runtime: simenv.New(1, simenv.Config{}).AddHost("gateway").Start(), Metadata: singleShardMetadata{}}
}

func TestResumeTokenBelongsToTheReportedCursor(t *testing.T) {
	service := newFeed()
	watch, err := service.WatchOrders(&jorvikv1.WatchOrdersRequest{AfterTs: 9})
	require.NoError(t, err)
	watch.LowerCursor(7)
	watch.passTS, watch.scans = 10, watch.planScans()
	_, err = service.WatchOrders(&jorvikv1.WatchOrdersRequest{AfterTs: 7, ResumeToken: watch.encodeResumeToken()})
	require.NoError(t, err)
}

func TestResumeTokenAdvancesWithEverySentRow(t *testing.T) {
	service := newFeed()
	watch, err := service.WatchOrders(new(jorvikv1.WatchOrdersRequest))
	require.NoError(t, err)
	getKey := func(offset keyspace.Position) []byte { return (watch.partition.Start + offset).Key() }
	watch.passTS = 1
	for start := keyspace.Position(0); start < 400; start += 100 {
		watch.scans = append(watch.scans, txn.ScanRequest{Start: getKey(start), End: getKey(start + 100)})
	}
	require.NoError(t, watch.consumePages([]txn.ReadResult{
		{Rows: []kv.Row{{Key: getKey(10)}, {Key: getKey(20)}}, Resume: getKey(30)},
		{Resume: getKey(150)},
		{Rows: []kv.Row{{Key: getKey(210)}, {Key: getKey(220)}}},
	}))
	rows := watch.unsentRows
	for sentCount, expectedStarts := range [][]keyspace.Position{{10, 150, 210, 300}, {20, 150, 210, 300}, {30, 150, 210, 300}, {30, 150, 220, 300}, {30, 150, 300}} {
		watch.unsentRows = rows[sentCount:]
		resumed, err := service.WatchOrders(&jorvikv1.WatchOrdersRequest{ResumeToken: watch.encodeResumeToken()})
		require.NoError(t, err)
		var expected []txn.ScanRequest
		for _, start := range expectedStarts {
			expected = append(expected, txn.ScanRequest{Start: getKey(start), End: getKey(start/100*100 + 100)})
		}
		require.ElementsMatch(t, expected, resumed.scans, "after %d rows", sentCount)
	}
}
