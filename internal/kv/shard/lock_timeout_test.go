package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestLockTimeoutFollowsHealthyLifetimes(t *testing.T) {
	var timeout lockTimeout
	require.Equal(t, minLockTimeout, timeout.get(0).classic)
	for range 995 {
		timeout.add(30*time.Millisecond, 0)
	}
	for range 5 {
		timeout.add(time.Hour, 0)
	}
	require.Equal(t, 64*time.Millisecond, timeout.get(0).classic, "outliers below 1% are ignored")
	require.Equal(t, 64*time.Millisecond, timeout.get(lifetimeWindow).classic, "the previous window still counts")
	timeout.add(time.Millisecond, lifetimeWindow)
	require.Equal(t, minLockTimeout, timeout.get(2*lifetimeWindow).classic)
	timeout.add(time.Hour, 2*lifetimeWindow)
	require.Equal(t, maxLockTimeout, timeout.get(2*lifetimeWindow).classic)
}

func TestLockTimeoutOutlastsTheWaitForAnOrphanedLock(t *testing.T) {
	var timeout lockTimeout
	timeout.add(200*time.Millisecond, 0)
	for now := time.Duration(0); now < maxLockTimeout+time.Second; now += blockerInterval {
		require.Equal(t, 408*time.Millisecond, timeout.get(now).classic, "timeout %v after the last sample", now)
	}
	require.Equal(t, minLockTimeout, timeout.get(lifetimeWindow+lifetimeMemory).classic)
}

func TestMinimumTimeoutDoublesUpToTheSweepAge(t *testing.T) {
	require.Equal(t, 4*minLockTimeout, getMinimumTimeout(2))
	require.Equal(t, maxLockTimeout, getMinimumTimeout(255))
}

func TestOnlyAFastLockGetsTheShorterTimeout(t *testing.T) {
	var timeout lockTimeout
	for index := range 100 {
		timeout.add(time.Duration(index)*lifetimeResolution, 0)
	}
	require.Equal(t, 450*time.Millisecond, timeout.get(0).getFor(&kv.Attempt{MinCommitTS: 1}))
	require.Equal(t, 792*time.Millisecond, timeout.get(0).getFor(&kv.Attempt{}))
}

func TestReadWaitsLessForAClassicLockUntilItHasRetried(t *testing.T) {
	timeouts := lockTimeouts{classic: 400 * time.Millisecond, fast: 100 * time.Millisecond}
	require.Equal(t, timeouts.fast, timeouts.getForRead(&kv.Attempt{MinCommitTS: 1}))
	for retryCount, expected := range map[uint8]time.Duration{0: 150 * time.Millisecond, 1: 300 * time.Millisecond, 255: maxLockTimeout} {
		require.Equal(t, expected, timeouts.getForRead(&kv.Attempt{RetryCount: retryCount}))
	}
}
