package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestResumeTokenBelongsToTheReportedCursor(t *testing.T) {
	c := newMockCluster(t, 2, time.Millisecond)
	c.slowDownShard(0, time.Second)
	follower := c.startConsumer(9)
	follower.watch.LowerCursor(7)
	c.RunFor(500 * time.Millisecond)
	require.NotEmpty(t, follower.last.ResumeToken)
	_, err := c.feed.WatchOrders(&jorvikv1.WatchOrdersRequest{AfterTs: 7, ResumeToken: follower.last.ResumeToken})
	require.NoError(t, err)
}

func TestResumeTokenAdvancesWithEverySentRow(t *testing.T) {
	const orderCount = 50_000
	c := newMockCluster(t, 3, time.Millisecond)
	c.addChanges(orderCount, orderCount, -time.Second, -time.Millisecond)
	follower, resumedCount := c.startConsumer(c.getTimestamp(-5*time.Second)), 0
	follower.afterResponse = func() {
		follower.watch.Close()
		var err error
		follower.watch, err = c.feed.WatchOrders(&jorvikv1.WatchOrdersRequest{AfterTs: follower.last.ResolvedTs, ResumeToken: follower.last.ResumeToken})
		require.NoError(t, err)
		follower.sendTime = watchInterval
		if follower.last.ResumeToken != "" {
			resumedCount++
		}
	}
	c.RunFor(3 * time.Second)
	follower.requireComplete()
	require.Greater(t, resumedCount, 3)
	require.Less(t, resumedCount, 20, "a stream's first response has whole pages")
	require.Equal(t, orderCount, follower.receivedCount)
}
