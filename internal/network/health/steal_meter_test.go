package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStealMeterFollowsTheLastSeconds(t *testing.T) {
	const coreCount, step = 4, 250 * time.Millisecond
	var meter StealMeter
	now, readCount, times := time.Duration(0), 0, MachineCPUTimes{Stolen: time.Hour, Total: 2 * time.Hour}
	runMachine := func(duration time.Duration, stolenPercent int) (percent CPUPercent) {
		for range duration / step {
			now, times.Total, times.Stolen = now+step, times.Total+coreCount*step, times.Stolen+time.Duration(stolenPercent)*coreCount*step/100
			percent = meter.GetPercent(now, func() MachineCPUTimes { readCount++; return times })
		}
		return percent
	}
	require.EqualValues(t, 0, runMachine(time.Minute, 0), "the time before the first sample does not count")
	require.EqualValues(t, time.Minute/StealSampleInterval, readCount)
	require.InDelta(t, 25, int(runMachine(10*time.Second, 40)), 2)
	require.InDelta(t, 40, int(runMachine(time.Minute, 40)), 1)
	require.EqualValues(t, 0, runMachine(time.Minute, 0))
}
