package txn

import (
	"slices"
	"testing"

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
