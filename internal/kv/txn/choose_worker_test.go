package txn

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// sizedDirectory has that many routes.
type sizedDirectory int

func (d sizedDirectory) GetRoutes() ([]keyspace.Route, uint64) { return make([]keyspace.Route, d), 1 }
func (sizedDirectory) Refresh(keyspace.Position)               {}

func TestWorkersRotateUnlessALargeClusterHasAnIdleOne(t *testing.T) {
	for name, test := range map[string]struct {
		shardCount int
		openCounts [2]int64
		expected   []int
	}{
		"small cluster":     {largeShardCount - 1, [2]int64{0, 0}, []int{0, 1}},
		"first worker idle": {largeShardCount, [2]int64{busyWorkerOpenCount - 1, 0}, []int{0, 0}},
		"first worker busy": {largeShardCount, [2]int64{busyWorkerOpenCount, 0}, []int{1, 1}},
		"all workers busy":  {largeShardCount, [2]int64{busyWorkerOpenCount, busyWorkerOpenCount}, []int{0, 1}},
	} {
		c := &Coordinator{config: Config{Directory: sizedDirectory(test.shardCount)}, workers: []*worker{{}, {}}}
		for i, w := range c.workers {
			w.openCount.Store(test.openCounts[i])
		}
		chosen := []int{slices.Index(c.workers, c.chooseWorker()), slices.Index(c.workers, c.chooseWorker())}
		require.ElementsMatch(t, test.expected, chosen, name)
	}
}

func TestOnlyTheWorkersThatTheLoadNeedsAreChosen(t *testing.T) {
	c := &Coordinator{config: Config{Directory: sizedDirectory(1)}, workers: []*worker{{}, {}, {}, {}}}
	c.rotation.workerCount = len(c.workers)
	var now time.Duration
	for _, step := range []struct{ demandPercent, expectedCount int }{
		{5, 1}, {70, 1}, {80, 2}, {55, 2}, {45, 1}, {200, 3}, {1000, 4}, {120, 3}, {0, 1},
	} {
		chosen := map[*worker]bool{}
		for range 5 {
			clear(chosen)
			for range 12 {
				chosen[c.chooseWorker()] = true
			}
			now += loadPeriod
			c.rotation.recordTask(now-loadPeriod*time.Duration(min(step.demandPercent/len(chosen), 100))/100, now)
		}
		require.Len(t, chosen, step.expectedCount, "a demand of %d%% of one loop", step.demandPercent)
	}
}
