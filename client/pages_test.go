package client

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestIteratorHoldsItsSnapshotForASlowCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const snapshotTS = 7
		var mutex sync.Mutex
		readAt := time.Now()
		getIdleDuration := func() time.Duration {
			mutex.Lock()
			defer mutex.Unlock()
			return time.Since(readAt)
		}
		for _, err := range iteratePages(t.Context(), 0, 1, func(_ context.Context, request pageRequest) ([]int, pageHeader, error) {
			mutex.Lock()
			defer mutex.Unlock()
			if request.snapshotTS == snapshotTS {
				readAt = time.Now()
			}
			return []int{1}, &jorvikv1.ListItemsResponse{SnapshotTs: snapshotTS, NextPageToken: "next"}, nil
		}) {
			require.NoError(t, err)
			time.Sleep(time.Hour)
			require.Less(t, getIdleDuration(), 5*time.Minute)
			break
		}
		time.Sleep(time.Hour)
		require.GreaterOrEqual(t, getIdleDuration(), time.Hour, "an iterator that has ended holds nothing")
	})
}
