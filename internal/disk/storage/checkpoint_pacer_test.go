package storage

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// measureCheckpoints returns the bytes written and the time taken by storeCount concurrent checkpoints beside a log.
func measureCheckpoints(t *testing.T, logRate float64, storeCount int, getBacklog func() float64) (size int64, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		config, openTime := newSmallConfig(vfs.NewMem(), false), time.Now()
		config.GetLoggedBytes = func() int64 { return int64(time.Since(openTime).Seconds() * logRate) }
		engine := NewEngine(config).(*runEngine)
		engine.peaks.getLogRate()
		time.Sleep(time.Second)

		var stores []Store
		var commits sync.WaitGroup
		startTime := time.Now()
		for index := range storeCount {
			store := openTestStore(t, engine, fmt.Sprint("/store", index))
			stores = append(stores, store)
			commits.Go(func() {
				view, err := store.Commit(Checkpoint{Cells: slices.Values(generateRows(5000, 1)), GetBacklog: getBacklog})
				if assert.NoError(t, err) {
					view.Release()
				}
			})
		}
		commits.Wait()
		duration = time.Since(startTime)
		for _, store := range stores {
			size += store.Size()
		}
	})
	return size, duration
}

func TestCheckpointsShareTheRateOfTheLog(t *testing.T) {
	const logRate = 2 * minCheckpointRate
	for name, c := range map[string]struct {
		logRate, backlog, expectedRate float64
		storeCount                     int
	}{
		"one checkpoint":    {logRate, -1, logRate, 1},
		"three checkpoints": {logRate, 0, logRate, 3},
		"slow log":          {2 * maxIdleLogRate, 0, minCheckpointRate, 1},
		"backlog":           {logRate, 0.75, 4 * logRate, 1},
	} {
		t.Run(name, func(t *testing.T) {
			size, duration := measureCheckpoints(t, c.logRate, c.storeCount, func() float64 { return c.backlog })
			require.InEpsilon(t, c.expectedRate, float64(size)/duration.Seconds(), 0.1)
		})
	}
}

func TestCheckpointIsNotPacedIfItIsAwaitedOrTheLogIsIdle(t *testing.T) {
	_, duration := measureCheckpoints(t, minCheckpointRate, 1, nil)
	require.Zero(t, duration, "without GetBacklog")
	_, duration = measureCheckpoints(t, minCheckpointRate, 1, func() float64 { return 1 })
	require.Zero(t, duration, "with a backlog of 1")
	_, duration = measureCheckpoints(t, 0, 1, func() float64 { return 0 })
	require.Zero(t, duration, "beside an idle log")
}
