package bench

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestFeedWaitEndsOnlyWithoutNewChanges(t *testing.T) {
	const passSeconds = 100
	for name, test := range map[string]struct {
		// restartSeconds is how long a stream lasts before the next one repeats its pass.
		restartSeconds int64
		isDoneExpected bool
	}{
		"a pass that outlasts the timeout": {passSeconds, true},
		"a pass that is repeated":          {10, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &feed{resolvedTS: map[uint32]uint64{0: 1}, unresolvedCounts: map[uint32]int64{}}
				f.group.Go(func() {
					for second := range int64(passSeconds) {
						f.recordUnresolved(0, feedCounts{Placed: 1 + second%test.restartSeconds})
						time.Sleep(time.Second)
					}
				})
				start := time.Now()
				isDone := f.waitUntil(t.Context(), func(feedProgress, time.Duration) bool { return time.Since(start) >= passSeconds*time.Second })
				if isDone != test.isDoneExpected {
					t.Errorf("waitUntil returned %v after %v, expected %v", isDone, time.Since(start), test.isDoneExpected)
				}
				f.group.Wait()
			})
		})
	}
}
