package restore

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckOfInterleavedRowsTakesLittleMemory(t *testing.T) {
	const rowCount, workerCount, missingNumber = 1 << 20, 4, 777_777
	store, restorer := newFenceStore(100, 0)
	sendRows := func(numbers ...uint64) {
		var runs []rowRun
		for _, number := range numbers {
			runs = append(runs, rowRun{partitionCount: 1, start: number, end: number + 1, isLast: number == rowCount-1})
		}
		store.Restore(buildReceipts(runs), 0, func(error) {})
	}
	for worker := range uint64(workerCount) {
		var numbers []uint64
		for number := worker; number < rowCount; number += workerCount {
			if number != missingNumber {
				numbers = append(numbers, number)
			}
		}
		sendRows(numbers...)
	}
	checkRows := func() (checkErr error) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		restorer.readReceivedRuns(func(runs []rowRun, err error) {
			require.NoError(t, err)
			checkErr = checkRuns(runs, nil)
		})
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16*rowCount), "a run for each row takes 40 bytes")
		return checkErr
	}
	require.ErrorContains(t, checkRows(), fmt.Sprintf("lacks row %d ", missingNumber))
	sendRows(missingNumber)
	require.NoError(t, checkRows())
}
