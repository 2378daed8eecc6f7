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
	const early, middle, late = 30_100 * time.Microsecond, 31_400 * time.Microsecond, 32_900 * time.Microsecond
	require.Equal(t, early, flow.GetNextRoundTime(early, 4000, true))
	require.Equal(t, 31_500*time.Microsecond, flow.GetNextRoundTime(early, 6000, true))
	require.Equal(t, 33*time.Millisecond, flow.GetNextRoundTime(early, 100_000, true))
	require.Equal(t, 33*time.Millisecond, flow.GetNextRoundTime(middle, 100_000, true))
	require.Equal(t, 36*time.Millisecond, flow.GetNextRoundTime(late, 100_000, true))
	require.Equal(t, early, flow.GetNextRoundTime(early, 100_000, false))
}

func TestNodeAtItsPeakAlignsEveryRound(t *testing.T) {
	for _, startedAt := range []time.Duration{30 * time.Millisecond, 35_900 * time.Microsecond} {
		require.Equal(t, 36*time.Millisecond, flow.GetNextRoundTime(startedAt, 1_000_000, false))
		require.Equal(t, 36*time.Millisecond, flow.GetNextRoundTime(startedAt, 1_000_000, true))
	}
}

func TestLoadGatherTimeGrowsWithTheRate(t *testing.T) {
	require.Less(t, flow.GetLoadGatherTime(1000), flow.MinGatherTime)
	for rate, expected := range map[int]int64{10_000: 1500, 20_000: 2000, 40_000: 2000, 60_000: 3000, 1_000_000: 4000} {
		require.Equal(t, expected, flow.GetLoadGatherTime(rate).Microseconds(), "rate %d", rate)
	}
}

func TestFanOutGatherTimeGrowsFasterInACongestion(t *testing.T) {
	const nodeCount, millisecond = 32, time.Millisecond
	require.Equal(t, 10*millisecond, flow.GetFanOutGatherTime(30*millisecond, 0, nodeCount))
	require.Equal(t, 80*millisecond, flow.GetFanOutGatherTime(90*millisecond, 0, nodeCount))
	require.Equal(t, 30*millisecond, flow.GetFanOutGatherTime(90*millisecond, 40*millisecond, nodeCount), "a long round trip is no congestion")
}
