package order

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

type upgradedFixture struct {
	scanFixture
	firstTaggedTS keyspace.Timestamp
}

func (f *upgradedFixture) GetFirstTaggedTS() keyspace.Timestamp { return f.firstTaggedTS }

// An oracle below cluster version 3 issued any counter.
func TestCursorFromBeforeTheUpgradeHasNoTag(t *testing.T) {
	cursor := keyspace.Timestamp(7 << keyspace.LogicalBits).WithTag(500)
	ownID := meta.ClusterID(1).String()
	for firstTaggedTS, isRefused := range map[keyspace.Timestamp]bool{0: false, cursor: true, cursor + 1: false} {
		service := Service{Config: Config{Metadata: &upgradedFixture{firstTaggedTS: firstTaggedTS}}}
		require.Equal(t, isRefused, service.CheckCursorOrigin(cursor, ownID) != nil, firstTaggedTS)
	}
	// A counter from before the upgrade may equal the cluster's tag by chance.
	service := Service{Config: Config{Metadata: &upgradedFixture{firstTaggedTS: cursor}}}
	require.Error(t, service.CheckCursorOrigin(cursor.WithTag(1), ""))
	require.NoError(t, service.CheckCursorOrigin(cursor.WithTag(1)+1<<keyspace.LogicalBits, ""))
}

func TestResumeTokenBelongsToTheReportedCursor(t *testing.T) {
	_, service := newClusterFixture(1)
	watch, err := service.WatchOrders(&jorvikv1.WatchOrdersRequest{AfterTs: 9})
	require.NoError(t, err)
	watch.LowerCursor(7)
	watch.passTS, watch.scans = 10, watch.planScans()
	_, err = service.WatchOrders(&jorvikv1.WatchOrdersRequest{AfterTs: 7, ResumeToken: watch.encodeResumeToken()})
	require.NoError(t, err)
}

func TestResumeTokenAdvancesWithEverySentRow(t *testing.T) {
	_, service := newClusterFixture(1)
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

// aheadOracle issues timestamps that stay at the start of one millisecond until the clock has reached it.
type aheadOracle struct {
	*clockStore
	minTS keyspace.Timestamp
}

func (o aheadOracle) Read(_ keyspace.Timestamp, _ [][]byte, done func(txn.ReadResult)) {
	done(txn.ReadResult{SnapshotTS: max(o.minTS, keyspace.NewTimestamp(o.service.Runtime.WallTime()))})
}

func TestCursorHasATagAfterAFailoverOfTheOracle(t *testing.T) {
	for lead, hasTag := range map[time.Duration]bool{0: true, 250 * time.Millisecond: true, time.Hour: false} {
		c := newPromptStore()
		c.service.Metadata = &upgradedFixture{firstTaggedTS: 1}
		c.service.Coordinator = aheadOracle{c, keyspace.NewTimestamp(c.service.Runtime.WallTime().Add(lead))}
		var cursor keyspace.Timestamp
		c.service.readCursorSnapshot(func(fresh txn.ReadResult) { cursor = fresh.SnapshotTS })
		c.RunFor(lead%time.Hour + 10*time.Millisecond)
		require.NotZero(t, cursor, lead)
		require.Equal(t, hasTag, cursor.HasTag(1), lead)
	}
}
