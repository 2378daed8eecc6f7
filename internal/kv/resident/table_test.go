package resident

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const testTable keyspace.Table = 3

func makeKey(number int) []byte {
	identifier := fmt.Sprint("shopper-", number)
	return append(keyspace.AppendPrefix(nil, testTable, identifier), identifier...)
}

// applyRandomChanges returns the last value of each key number that has one.
func applyRandomChanges(table *Table, keyCount int) map[int][]byte {
	random, expected := rand.New(rand.NewPCG(1, 2)), map[int][]byte{}
	for step := range 20 * keyCount {
		if number := random.IntN(keyCount); random.IntN(3) == 0 {
			table.Delete(makeKey(number))
			delete(expected, number)
		} else {
			expected[number] = bytes.Repeat([]byte{byte(step)}, random.IntN(9))
			table.Put(makeKey(number), expected[number])
		}
	}
	return expected
}

func TestTableAgreesWithAMap(t *testing.T) {
	const keyCount = 20_000
	budget := NewBudget(256 << 20)
	table := NewTable(testTable.Range(), budget)
	expected := applyRandomChanges(table, keyCount)
	for number := range keyCount {
		table.QueuePrefetch(makeKey(number))
		table.Prefetch()
		actual, isFound := table.Get(makeKey(number))
		require.Equal(t, expected[number] != nil, isFound, "key %d", number)
		require.Equal(t, expected[number], actual, "key %d", number)
	}
	table.Close()
	require.Zero(t, budget.GetUsedBytes())
}

func TestSpentBudgetOmitsKeysButKeepsNoOldValue(t *testing.T) {
	const keyCount, limitBytes = 20_000, 128 << 10
	budget := NewBudget(limitBytes)
	table := NewTable(testTable.Range(), budget)
	expected, foundCount := applyRandomChanges(table, keyCount), 0
	for number := range keyCount {
		if actual, isFound := table.Get(makeKey(number)); isFound {
			require.Equal(t, expected[number], actual, "key %d", number)
			foundCount++
		}
	}
	require.Greater(t, foundCount, 1000)
	require.Less(t, foundCount, len(expected)/2)
	require.Less(t, budget.GetUsedBytes(), int64(limitBytes*5/4))
}

func TestOversizedValueRemovesItsKey(t *testing.T) {
	table := NewTable(testTable.Range(), NewBudget(1<<20))
	table.Put(makeKey(1), []byte("short"))
	table.Put(makeKey(1), make([]byte, maxFieldSize+1))
	_, isFound := table.Get(makeKey(1))
	require.False(t, isFound)
}

func TestKeysWithEqualPositionsStayApart(t *testing.T) {
	table := NewTable(testTable.Range(), NewBudget(1<<20))
	present := makeKey(1)
	table.Put(present, []byte("value"))
	_, isFound := table.Get(append(bytes.Clone(present), 'x'))
	require.False(t, isFound)
}

func TestAscendingKeysOfAnySizeAllStay(t *testing.T) {
	for _, valueSize := range []int{0, 13, 120, maxFieldSize} {
		keys, value := make([][]byte, 50_000), make([]byte, valueSize)
		for number := range keys {
			keys[number] = makeKey(number)
		}
		slices.SortFunc(keys, bytes.Compare)
		budget := NewBudget(256 << 20)
		table := NewTable(testTable.Range(), budget)
		for _, key := range keys {
			table.Put(key, value)
		}
		fullSize := budget.GetUsedBytes()
		for _, key := range keys {
			_, isFound := table.Get(key)
			require.True(t, isFound, "key %q with a value of %d bytes", key, valueSize)
			table.Delete(key)
		}
		require.Less(t, budget.GetUsedBytes(), fullSize/50)
	}
}

func TestCollidingKeysTakeBoundedMemory(t *testing.T) {
	budget := NewBudget(1 << 30)
	table, foundCount := NewTable(testTable.Range(), budget), 0
	for number := range 5000 {
		key := fmt.Append(makeKey(1), number)
		table.Put(key, key)
		if actual, isFound := table.Get(key); isFound {
			require.Equal(t, key, actual)
			foundCount++
		}
	}
	require.Greater(t, foundCount, 500)
	require.Less(t, budget.GetUsedBytes(), int64(4*maxProbeCount*bucketSize))
}

func TestMoveRangeDividesTheEntries(t *testing.T) {
	const keyCount = 20_000
	budget, all := NewBudget(256<<20), testTable.Range()
	source := NewTable(all, budget)
	expected := applyRandomChanges(source, keyCount)
	middle := all.Start + 0x5555_5555 // No segment starts here.
	lower := source.MoveRange(keyspace.Range{Start: all.Start, End: middle})
	upper := source.MoveRange(keyspace.Range{Start: middle, End: all.End})
	for number := range keyCount {
		key, owner := makeKey(number), upper
		if keyspace.GetPosition(key) < middle {
			owner = lower
		}
		actual, _ := owner.Get(key)
		require.Equal(t, expected[number], actual, "key %d", number)
		_, isInSource := source.Get(key)
		require.False(t, isInSource)
	}
	for _, table := range []*Table{source, lower, upper} {
		table.Close()
	}
	require.Zero(t, budget.GetUsedBytes())
}

// BenchmarkUpdate changes random balances of one shard of 5 million, and reports the memory of each.
func BenchmarkUpdate(b *testing.B) {
	const keyCount, groupSize = 5_000_000, 32
	budget, value := NewBudget(4<<30), make([]byte, 13)
	table := NewTable(testTable.Range(), budget)
	for number := range keyCount {
		table.Put(makeKey(number), value)
	}
	keys := make([][]byte, 1<<20)
	for i := range keys {
		keys[i] = makeKey(rand.IntN(keyCount))
	}
	for offset := 0; b.Loop(); offset = (offset + groupSize) % len(keys) {
		for _, key := range keys[offset : offset+groupSize] {
			table.QueuePrefetch(key)
		}
		table.Prefetch()
		for _, key := range keys[offset : offset+groupSize] {
			table.Put(key, value)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*groupSize), "ns/key")
	b.ReportMetric(float64(budget.GetUsedBytes())/keyCount, "bytes/key")
}

func TestAscendingKeysGrowOnlyTheFirstSegmentInSteps(t *testing.T) {
	keys := make([][]byte, 200_000)
	for number := range keys {
		keys[number] = makeKey(number)
	}
	fillTable := func() (allocationCount float64, usedBytes int64) {
		allocationCount = testing.AllocsPerRun(1, func() {
			budget := NewBudget(256 << 20)
			table := NewTable(testTable.Range(), budget)
			for _, key := range keys {
				table.Put(key, []byte("value"))
			}
			usedBytes = budget.GetUsedBytes()
		})
		return allocationCount, usedBytes
	}
	unsortedCount, unsortedBytes := fillTable()
	slices.SortFunc(keys, bytes.Compare)
	sortedCount, sortedBytes := fillTable()
	require.Less(t, sortedCount, unsortedCount/5)
	require.InEpsilon(t, unsortedBytes, sortedBytes, 0.1)
}

func TestSegmentsShrinkOneAfterAnother(t *testing.T) {
	const keyCount, windowSize = 400_000, 10_000
	budget := NewBudget(1 << 30)
	table := NewTable(testTable.Range(), budget)
	for number := range keyCount {
		table.Put(makeKey(number), nil)
	}
	fullBytes := budget.GetUsedBytes()
	for start := 0; start < keyCount*7/8; start += windowSize {
		formerBytes := budget.GetUsedBytes()
		for number := start; number < start+windowSize; number++ {
			table.Delete(makeKey(number))
		}
		require.Less(t, formerBytes-budget.GetUsedBytes(), fullBytes/4, "bytes freed by the deletions from key %d", start)
	}
	require.Less(t, budget.GetUsedBytes(), fullBytes/3, "bytes for an eighth of the keys")
}
