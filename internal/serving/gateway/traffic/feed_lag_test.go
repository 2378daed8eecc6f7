package traffic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestFeedLagIsThatOfTheSlowestOpenStream(t *testing.T) {
	now := time.Now().Truncate(time.Millisecond).Add(-time.Hour)
	getCursor := func(age time.Duration) uint64 { return uint64(now.Add(-age).UnixMilli()) << keyspace.LogicalBits }
	requireLag := func(expectedCount int, expectedLag time.Duration) {
		t.Helper()
		streamCount, lag := measureFeeds(now)
		require.Equal(t, []any{expectedCount, expectedLag}, []any{streamCount, lag})
	}
	fromStart, behind := OpenFeed(0), OpenFeed(getCursor(time.Minute))
	fromStart.RecordCursor(0)
	requireLag(2, time.Minute)
	behind.RecordCursor(getCursor(time.Second))
	requireLag(2, time.Second)
	behind.Close()
	requireLag(1, 0)
	fromStart.Close()
	requireLag(0, 0)
}

func TestEveryRejectReasonHasACounter(t *testing.T) {
	for reason := range jorvikv1.RejectReason_name {
		require.Less(t, int(reason), rejectReasonLimit)
	}
}
