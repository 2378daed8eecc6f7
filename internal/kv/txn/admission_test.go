package txn_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestReadsAreBounded(t *testing.T) {
	const loopCount = 2
	c := newStockedCluster(t, simenv.Config{}, 1)
	c.oracleDelay = time.Minute
	keys := slices.Repeat([][]byte{stockKey}, flow.MaxReadKeys)
	var errs []error
	for range loopCount + 1 {
		c.coordinator.Read(0, keys, func(result txn.ReadResult) { errs = append(errs, result.Err) })
	}
	c.RunFor(time.Second)
	require.Len(t, errs, 1)
	require.ErrorIs(t, errs[0], txn.ErrOverloaded)
}

func TestUrgentScansAreBoundedAndGetNoOtherReadRefused(t *testing.T) {
	const loopCount, admittedCount = 2, 2 * 16
	c := newStockedCluster(t, simenv.Config{}, 1)
	scan := txn.ScanRequest{Start: counterTable.Range().Start.Key(), End: counterTable.Range().End.Key(), Limit: flow.MaxReadKeys / 16, IsUrgent: true}
	for round := range 2 { // The second round needs the rows that the first has released.
		var refusedScanCount, answeredReadCount int
		for range admittedCount + loopCount {
			c.coordinator.Scan(scan, func(result txn.ReadResult) {
				if result.Err != nil {
					require.ErrorIs(t, result.Err, txn.ErrOverloaded)
					refusedScanCount++
				}
			})
		}
		for range loopCount {
			c.coordinator.Read(0, [][]byte{stockKey}, func(result txn.ReadResult) {
				require.NoError(t, result.Err)
				answeredReadCount++
			})
		}
		c.RunFor(time.Second)
		require.Equal(t, []int{loopCount, loopCount}, []int{refusedScanCount, answeredReadCount}, "refused scans and answered reads in round %d", round)
	}
}
