package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLockTimeoutFollowsHealthyLifetimes(t *testing.T) {
	var timeout lockTimeout
	require.Equal(t, minLockTimeout, timeout.get(0))
	for range 995 {
		timeout.add(30*time.Millisecond, 0)
	}
	for range 5 {
		timeout.add(time.Hour, 0)
	}
	require.Equal(t, 64*time.Millisecond, timeout.get(0), "outliers below 1% are ignored")
	require.Equal(t, 64*time.Millisecond, timeout.get(lifetimeWindow), "the previous window still counts")
	timeout.add(time.Millisecond, lifetimeWindow)
	require.Equal(t, minLockTimeout, timeout.get(2*lifetimeWindow))
	timeout.add(time.Hour, 2*lifetimeWindow)
	require.Equal(t, maxLockTimeout, timeout.get(2*lifetimeWindow))
}

func TestLockTimeoutOutlastsTheWaitForAnOrphanedLock(t *testing.T) {
	var timeout lockTimeout
	timeout.add(200*time.Millisecond, 0)
	for now := time.Duration(0); now < maxLockTimeout+time.Second; now += blockerInterval {
		require.Equal(t, 408*time.Millisecond, timeout.get(now), "timeout %v after the last sample", now)
	}
	require.Equal(t, minLockTimeout, timeout.get(lifetimeWindow+lifetimeMemory))
}

func TestMinimumTimeoutDoublesUpToTheSweepAge(t *testing.T) {
	require.Equal(t, 4*minLockTimeout, getMinimumTimeout(2))
	require.Equal(t, maxLockTimeout, getMinimumTimeout(255))
}
