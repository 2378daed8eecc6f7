package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
)

// This test passes while the bug exists. The orders and their expiries do not fit together, and the expiries yield.
func TestKnownBugHoldsExpireLateWhileOrdersKeepTheServersBusy(t *testing.T) {
	runOverloadOnSeeds(t, 1, 3, 1, slowServiceTime, func(o *overload) {
		const seconds, rate = 20, 2400
		o.enableExpiry(3 * time.Second)
		stream := o.startStream(oneLine, rate*seconds, seconds*time.Second).waitForAnswers()
		o.RunFor(time.Minute)
		maxDelay := slices.Max(slices.Collect(maps.Values(o.measureExpiryDelays())))
		answeredRate := len(stream.getLatencies(0, codes.OK)) / seconds
		o.t.Logf("%d of %d orders a second have an outcome; the longest delay is %v", answeredRate, rate, maxDelay)
		require.Greater(o.t, maxDelay, 2*time.Second, "the bug is gone; require the promise, and update docs/known-issues.md and docs/sales.md")
	})
}
