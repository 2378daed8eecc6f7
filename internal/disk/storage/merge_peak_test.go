package storage

import (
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
