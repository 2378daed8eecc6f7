package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCPUMeterCountsOnlyRecurringStallsFromOutside(t *testing.T) {
	const coreCount, interval, stall = 4, 20 * time.Millisecond, 40 * time.Millisecond
	for name, test := range map[string]struct {
		// The timer is late by lateness in one run of every spacing, and the process then uses lateShare of its cores.
		spacing          int
		lateness         time.Duration
		share, lateShare float64
		expected         CPUState
	}{
		"idle":                      {spacing: 1},
		"stolen CPU":                {spacing: 2, lateness: stall, expected: CPUState{Stall: stall}},
		"two stalls a second":       {spacing: 22, lateness: stall, expected: CPUState{Stall: stall}},
		"stolen CPU beside work":    {spacing: 2, lateness: stall, share: 0.5, lateShare: 0.25, expected: CPUState{Stall: 20 * time.Millisecond}},
		"one pause in 3 s":          {spacing: 150, lateness: 500 * time.Millisecond},
		"bursts of its own work":    {spacing: 10, lateness: 20 * time.Millisecond, share: 0.25, lateShare: 0.75},
		"exhausted CPU quota":       {spacing: 4, lateness: 20 * time.Millisecond, share: 0.9, expected: CPUState{IsBusy: true}},
		"saturated by its own work": {spacing: 1, lateness: stall, share: 0.75, lateShare: 0.75, expected: CPUState{IsBusy: true}},
	} {
		now, cpuTime := time.Second, time.Duration(0)
		meter := NewCPUMeter(coreCount, now, cpuTime)
		for run := 1; now < time.Minute; run++ {
			now, cpuTime = now+interval, cpuTime+time.Duration(coreCount*test.share*float64(interval))
			dueAt := now
			if run%test.spacing == 0 {
				now, cpuTime = now+test.lateness, cpuTime+time.Duration(coreCount*test.lateShare*float64(test.lateness))
			}
			if meter.RecordSample(now, dueAt, cpuTime); now > 4*time.Second {
				require.Equal(t, test.expected, meter.GetState(), "%s at %v", name, now)
			}
		}
	}
}
