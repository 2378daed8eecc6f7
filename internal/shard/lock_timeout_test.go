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
	require.Equal(t, minLockTimeout, timeout.get(2*lifetimeWindow))
	timeout.add(time.Hour, 2*lifetimeWindow)
	require.Equal(t, maxLockTimeout, timeout.get(2*lifetimeWindow))
}

func TestMinimumTimeoutDoublesUpToTheSweepAge(t *testing.T) {
	require.Equal(t, 4*minLockTimeout, getMinimumTimeout(2))
	require.Equal(t, maxLockTimeout, getMinimumTimeout(255))
}
