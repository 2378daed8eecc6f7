package loop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAlignedDelayEndsAtTheMultipleNearestToOnePeriod(t *testing.T) {
	for now, expected := range map[time.Duration]time.Duration{0: 24, 48: 24, 49: 23, 59: 13, 60: 36, 71: 25} {
		require.Equal(t, expected, GetAlignedDelay(now, 24), "at %d", now)
	}
}
