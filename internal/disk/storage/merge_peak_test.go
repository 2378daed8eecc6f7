package storage

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testPeakFanIn = 20

// openPeakStore returns a store for which one commitPeakRun a second is a peak.
func openPeakStore(t *testing.T, smallRunSize int64) Store {
	config := newSmallConfig(vfs.NewMem(), false)
	config.tuning.peakRate, config.tuning.peakFanIn, config.tuning.smallRunSize = 100, testPeakFanIn, smallRunSize
	return openTestStore(t, NewEngine(config), "/store")
}

func commitPeakRun(t *testing.T, store Store, version int) {
	commitCells(t, store, nil, generateRows(200, uint64(version)))
	time.Sleep(time.Second)
}

func TestMergesWaitForThePeakAndThenFinishWithoutACheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openPeakStore(t, 1)
		for version := range testPeakFanIn - 1 {
			commitPeakRun(t, store, version)
			require.Equal(t, version+1, countRuns(store))
		}
		time.Sleep(10 * peakTimeConstant)
		require.Equal(t, 1, countRuns(store))
		require.Nil(t, store.(*runStore).engine.peaks.timer)
	})
}

func TestEndlessPeakBoundsTheRunCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openPeakStore(t, 1)
		for version := range 5 * testPeakFanIn {
			commitPeakRun(t, store, version)
			require.LessOrEqual(t, countRuns(store), 2*testPeakFanIn)
		}
		require.NoError(t, store.Close())
		require.Nil(t, store.(*runStore).engine.peaks.timer)
	})
}

func TestSmallRunsMergeDuringAPeak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openPeakStore(t, 1<<20)
		for version := range 3 {
			commitPeakRun(t, store, version)
		}
		require.Equal(t, 1, countRuns(store))
	})
}

func TestMergesDoNotWaitWhileLookupsSearchEveryRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openPeakStore(t, 1)
		for version := range testPeakFanIn / 2 {
			commitPeakRun(t, store, version)
		}
		index := store.(*runStore).index
		index.evictLevels(index.size.Load())
		require.NoError(t, lookUpCells(store, generateRows(200, testPeakFanIn/2-1)))
		commitPeakRun(t, store, testPeakFanIn)
		require.Equal(t, 1, countRuns(store))
	})
}

// loadedStore is a store with a due merge that takes a minute at its paced rate, beside a log.
type loadedStore struct {
	*runStore
	loggedBytes atomic.Int64
}

func openLoadedStore(t *testing.T) *loadedStore {
	s, config := new(loadedStore), newSmallConfig(vfs.NewMem(), false)
	config.GetLoggedBytes = s.loggedBytes.Load
	config.tuning.peakFanIn, config.tuning.smallRunSize, config.tuning.pieceSize = testPeakFanIn, 1, 1<<30
	config.tuning.mergeRates = [mergeClassCount]float64{4 << 10, 4 << 10}
	s.runStore = openTestStore(t, NewEngine(config), "/store").(*runStore)
	for version := range 2 * config.tuning.mergeFanIn {
		commitCells(t, s, nil, generateRows(5000, uint64(version)))
	}
	return s
}

func (s *loadedStore) writeLog(bytesPerSecond int64, duration time.Duration) {
	const step = 50 * time.Millisecond
	for range duration / step {
		s.loggedBytes.Add(bytesPerSecond / int64(time.Second/step))
		time.Sleep(step)
	}
}

func (s *loadedStore) isMergeRunning() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isMerging()
}

func TestMergeIsPacedOnlyBesideWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openLoadedStore(t)
		s.writeLog(2*maxIdleLogRate, 10*time.Second)
		require.True(t, s.isMergeRunning())
		s.writeLog(0, 5*time.Second)
		require.Equal(t, 1, countRuns(s.runStore))
	})
}

func TestRunningMergePausesForABurstAndFinishesIfThatNeverEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openLoadedStore(t)
		s.writeLog(2*maxIdleLogRate, 10*time.Second)
		s.writeLog(2*minBurstLogRate, 5*time.Second)
		require.False(t, s.isMergeRunning())
		s.writeLog(2*minBurstLogRate, maxBurstDuration-time.Minute)
		require.Greater(t, countRuns(s.runStore), 1)
		s.writeLog(2*minBurstLogRate, maxBurstDuration)
		require.Equal(t, 1, countRuns(s.runStore))
	})
}
