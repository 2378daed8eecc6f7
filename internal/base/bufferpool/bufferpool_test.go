package bufferpool

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClassesAreConsecutiveAndWasteLittle(t *testing.T) {
	expectedClass, previousCapacity := 0, 0
	for size := 0; size <= 1<<maxSizeBits; expectedClass++ {
		class, capacity := findClass(size)
		require.Equal(t, expectedClass, class, "size %d", size)
		require.GreaterOrEqual(t, capacity, size)
		require.LessOrEqual(t, capacity, max(1<<minSizeBits, previousCapacity+previousCapacity/4))
		lastClass, _ := findClass(capacity)
		require.Equal(t, class, lastClass, "capacity %d", capacity)
		size, previousCapacity = capacity+1, capacity
	}
	require.Equal(t, classCount, expectedClass)
}

func TestGetNeverExceedsTheCapacityOfAForeignSlice(t *testing.T) {
	memory := make([]byte, 128)
	Put(memory[:100:100])
	buffer := Get(100)
	Poison(buffer[:cap(buffer)])
	require.Equal(t, make([]byte, 28), memory[100:])
}

func TestGetReturnsAnySize(t *testing.T) {
	for _, size := range []int{0, 1, 64, 65, 1 << maxSizeBits, 1<<maxSizeBits + 1} {
		buffer := Get(size)
		require.Len(t, buffer, size)
		Poison(buffer)
		require.Equal(t, size, bytes.Count(buffer, []byte{poisonByte}))
		Put(buffer)
	}
}

func TestPutBufferIsReused(t *testing.T) {
	// The race detector makes sync.Pool drop a quarter of its items, and AllocsPerRun rounds down.
	require.Zero(t, testing.AllocsPerRun(1000, func() { Put(Get(5000)) }))
}

func TestGrowKeepsTheContent(t *testing.T) {
	var buffer, expected []byte
	for i := range 5000 {
		buffer = Grow(buffer, 3)
		require.GreaterOrEqual(t, cap(buffer)-len(buffer), 3)
		buffer, expected = append(buffer, byte(i), 1, 2), append(expected, byte(i), 1, 2)
	}
	require.Equal(t, expected, buffer)
}
