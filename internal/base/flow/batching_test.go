package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/flow"
)

func TestRateMeterFollowsASteadyRateABurstAndAPause(t *testing.T) {
	var meter flow.RateMeter
	now := time.Hour
	for range 105 {
		now += time.Millisecond
		meter.Add(now, 2)
	}
	require.Equal(t, 2000, meter.GetRate(now))
	meter.Add(now, 1000)
	require.GreaterOrEqual(t, meter.GetRate(now), 100_000)
	require.Zero(t, meter.GetRate(now+20*time.Millisecond))
}

func TestBusyNodeAlignsItsRoundsAndAQuietOneDelaysNone(t *testing.T) {
	const first, second = 30_100 * time.Microsecond, 32_900 * time.Microsecond
	require.Equal(t, first, flow.GetNextRoundTime(first, 4000))
	require.Equal(t, 31_500*time.Microsecond, flow.GetNextRoundTime(first, 6000))
	require.Equal(t, 33*time.Millisecond, flow.GetNextRoundTime(first, 1_000_000))
	require.Equal(t, 33*time.Millisecond, flow.GetNextRoundTime(second, 1_000_000))
}
