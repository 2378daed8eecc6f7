package mvcc

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
)

// BenchmarkWriteBuffer fills, indexes and sorts the buffer of one checkpoint.
func BenchmarkWriteBuffer(b *testing.B) {
	keys, value := make([][]byte, 400_000), bytes.Repeat([]byte{cellVersion}, 44)
	for index := range keys {
		keys[index] = makeKey(fmt.Sprint("order number ", index))
		keys[index][1] %= 8 // The shard has 1/32 of its table.
	}
	for b.Loop() {
		buffer := newWriteBuffer(len(keys))
		for _, key := range keys {
			buffer.add(key, 1, value)
		}
		buffer.updateIndex()
		for range buffer.sortCells(1) {
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(keys)), "ns/record")
}

// A buffer grows up to the server's budget while its checkpoint is stalled.
func TestWriteBufferBeyondFourGiBKeepsItsCells(t *testing.T) {
	const chunkSize = 1 << chunkBits
	for _, size := range []int64{4<<30 - chunkSize, 4 << 30, 64<<30 - chunkSize} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			h, firstKey, lastKey := newHarness(t), makeKey("first"), makeKey("last")
			buffer := h.state.active
			buffer.add(firstKey, 5, appendVersion(nil, 4, 5, []byte("first value")))
			// One shared chunk stands for the records in between.
			for filler := make([]byte, chunkSize); int64(len(buffer.chunks))*chunkSize < size; {
				buffer.chunks, buffer.free = append(buffer.chunks, filler), nil
			}
			buffer.add(lastKey, 7, appendVersion(nil, 6, 7, []byte("last value")))

			for _, stage := range []string{"buffered", "stored"} {
				require.Equal(t, kv.Row{Kind: kv.RowValue, CommitTS: 5, Value: []byte("first value")}, h.read(firstKey, 10), stage)
				require.Equal(t, kv.Row{Kind: kv.RowValue, CommitTS: 7, Value: []byte("last value")}, h.read(lastKey, 10), stage)
				require.Len(t, h.scan(10, 10), 2, stage)
				h.checkpoint()
			}
		})
	}
}
