package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitLatencyExplainsAWaitOfTwoRounds(t *testing.T) {
	const interval = 50 * time.Millisecond
	for _, test := range []struct {
		// The leader appends one entry in every appendPeriod runs, which commits commitDelay runs later.
		appendPeriod, commitDelay uint64
		pendingAge                time.Duration
		isExplained               bool
	}{
		{1, 0, time.Millisecond, false}, {1, 1, 100 * time.Millisecond, false},
		{1, 12, 1200 * time.Millisecond, true}, {7, 12, 1200 * time.Millisecond, true}, {7, 12, 1400 * time.Millisecond, false},
	} {
		var latency commitLatency
		for run := uint64(100); run < 200; run++ {
			latency.update(run/test.appendPeriod, (run-test.commitDelay)/test.appendPeriod, interval)
			if run > 150 {
				require.Equal(t, test.isExplained, latency.explainsWait(test.pendingAge, interval), "%+v", test)
			}
		}
	}
}
