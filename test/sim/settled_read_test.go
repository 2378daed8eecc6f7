package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// readSettledItem requires that a settled row equals an ordinary read at its snapshot (S40), which the history checks.
// It counts the rows below the fresh snapshot.
func (w *workload) readSettledItem(olderCount *int) {
	itemID := w.drawItemID()
	read := func(service *order.Service, request *jorvikv1.ReadSnapshotRequest, done func(*jorvikv1.ReadSnapshotResponse, error)) {
		g := w.cluster.gateways[slices.IndexFunc(w.cluster.gateways, func(g *gateway) bool { return g.service == service })]
		g.coordinator.ReadSettled([]kv.KeyList{schema.ListChangingItemKeys(itemID)}, func(_ int, result txn.SettledResult) {
			var counter kv.SettledRow
			if result.Err == nil {
				counter.Decode(new(wire.NewReader(result.Rows)))
			}
			request.SnapshotTs = uint64(counter.SnapshotTS)
			service.ReadSnapshot(request, func(response *jorvikv1.ReadSnapshotResponse, err error) {
				if items := response.GetItems(); err == nil && counter.SnapshotTS != 0 {
					if (len(items) == 0) != (counter.Kind == kv.RowAbsent) || len(items) > 0 && items[0].Stock-items[0].Shortfall != counter.Counter {
						w.failf("the settled row of %s is %+v, expected %v", itemID, counter, items)
					}
					if counter.SnapshotTS < result.FreshTS {
						*olderCount++
					}
				}
				done(response, err)
			})
		})
	}
	sendOnce(w, read, &jorvikv1.ReadSnapshotRequest{ItemIds: []string{itemID}})
}

func TestSettledReadsAreSnapshots(t *testing.T) {
	t.Parallel()
	const defaultSeedCount = 6
	firstSeed, seedCount := getSeedRange(defaultSeedCount)
	olderCounts := make([]int, seedCount)
	t.Cleanup(func() { require.Positive(t, slices.Max(olderCounts), "rows that were read below a lock") })
	for index := range seedCount {
		seed := firstSeed + index
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			_, err := runSimulation(seed, drawScenario(seed), getLogWriter(), func(faults *injector) {
				isInjecting := true
				faults.repeatWhile(func() bool { return isInjecting }, 15*time.Millisecond, func() {
					faults.workload.readSettledItem(&olderCounts[index])
				})
				faults.injectRandomFaults()
				isInjecting = false
			})
			require.NoError(t, err)
		})
	}
}
