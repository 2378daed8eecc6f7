package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderLoadComparesTheVotersWithTheFitOnes(t *testing.T) {
	for name, test := range map[string]struct {
		percents                  [3]CPUPercent
		fitCount                  int
		hasCapacity, isOverloaded bool
	}{
		"idle without a fit voter":     {hasCapacity: true},
		"low load on one":              {[3]CPUPercent{20, 15, 15}, 1, true, false},
		"between the limits":           {[3]CPUPercent{30, 15, 15}, 1, false, false},
		"one leads everything":         {[3]CPUPercent{42, 18, 17}, 1, false, true},
		"no fit voter":                 {[3]CPUPercent{42, 18, 17}, 0, false, true},
		"a sale with one slow voter":   {[3]CPUPercent{40, 40, 36}, 2, true, false},
		"two that would become busy":   {[3]CPUPercent{55, 55, 50}, 2, false, false},
		"two saturated and a slow one": {[3]CPUPercent{85, 85, 30}, 2, false, true},
	} {
		var load LeaderLoad
		for index, percent := range test.percents {
			load.AddVoter(percent, index < test.fitCount)
		}
		require.Equal(t, test.hasCapacity, load.HasCapacity(), name)
		require.Equal(t, test.isOverloaded, load.IsOverloaded(), name)
	}
}

func TestCPUMeterReturnsThePercentOfAllCores(t *testing.T) {
	meter := NewCPUMeter(4, 0, 0)
	for now := CPUSampleInterval; now < 10*time.Second; now += CPUSampleInterval {
		if meter.RecordSample(now, now, now); now > 3*time.Second {
			require.InDelta(t, 25, int(meter.GetPercent()), 1, "at %v", now)
		}
	}
}
