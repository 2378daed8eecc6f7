package mvcc

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

var (
	recordedEntriesPath = flag.String("entries.file", "", "a `FILE` of (table:u8 entry:bytes)*, as the leaders of one shard a table proposed them")
	recordedOrderCount  = flag.Float64("entries.orders", 1, "the number of orders in that file")
)

func readRecordedEntries(b *testing.B) (entries [5][][]byte) {
	if *recordedEntriesPath == "" {
		b.Skip("needs -entries.file")
	}
	data, err := os.ReadFile(*recordedEntriesPath)
	require.NoError(b, err)
	for reader := wire.NewReader(data); reader.Len() > 0; {
		if table, entry := reader.Byte(), reader.Bytes(); int(table) < len(entries) {
			entries[table] = append(entries[table], entry)
		}
	}
	return entries
}

// visitLocks passes the bytes of each lock before its mutation, and the lock.
func visitLocks(entry []byte, visit func(header []byte, lock *storedLock) bool) {
	locks, _ := splitEntry(entry)
	for previous, size := (lockContext{}), locks.Len(); locks.Len() > 0; {
		var lock storedLock
		start := size - locks.Len()
		readDifference(&locks, &previous.slot)
		if lock.decode(&locks, &previous); !visit(entry[start:size-locks.Len()-len(lock.mutation)], &lock) {
			return
		}
	}
}

// rewriteEntry drops the hashes of keys, and with isColumnar stores equal fields of all locks together.
func rewriteEntry(entry []byte, isColumnar bool) []byte {
	var columns [5][]byte
	visitLocks(entry, func(header []byte, lock *storedLock) bool {
		key, primary := lock.mutation.GetKey(), lock.mutation.GetPrimary()
		fields := [...][]byte{header, lock.mutation[:8], key[keyspace.PrefixSize:], lock.mutation.GetValue(), primary[min(len(primary), keyspace.PrefixSize):]}
		for index, field := range fields {
			if !isColumnar {
				index = 0
			} else if index == 4 && string(field) == string(fields[3]) {
				continue
			}
			columns[index] = append(columns[index], field...)
		}
		return true
	})
	_, others := splitEntry(entry)
	for _, column := range append(columns[1:], others.Rest()) {
		columns[0] = append(columns[0], column...)
	}
	return columns[0]
}

func BenchmarkRecordedLog(b *testing.B) {
	entries := readRecordedEntries(b)
	zstdEncoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
	zstdDecoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	encodeZstd := func(target, source []byte) []byte { return zstdEncoder.EncodeAll(source, target[:0]) }
	decodeZstd := func(target, source []byte) ([]byte, error) { return zstdDecoder.DecodeAll(source, target[:0]) }
	for _, layout := range []string{"current", "without hashes", "columns"} {
		for _, codec := range []struct {
			name   string
			encode func(target, source []byte) []byte
			decode func(target, source []byte) ([]byte, error)
		}{{"s2", s2.Encode, s2.Decode}, {"s2 better", s2.EncodeBetter, s2.Decode}, {"zstd", encodeZstd, decodeZstd}} {
			var sizes [len(entries)]float64
			var encoding, decoding cpuTime
			encoded, decoded := make([]byte, 16<<20), make([]byte, 16<<20)
			for table := range entries {
				for _, entry := range entries[table] {
					if layout != "current" {
						entry = rewriteEntry(entry, layout == "columns")
					}
					encoding.measure(func() { encoded = codec.encode(encoded[:cap(encoded)], entry) })
					decoding.measure(func() { _, _ = codec.decode(decoded, encoded) })
					sizes[table] += float64(len(encoded)) / *recordedOrderCount
				}
			}
			fmt.Printf("%s, %s: %.0f = %.0f B; encode %.0f ns, decode %.0f ns\n", layout, codec.name, sizes[1:], sizes[1]+sizes[2]+sizes[3]+sizes[4],
				float64(encoding.user+encoding.kernel) / *recordedOrderCount, float64(decoding.user+decoding.kernel) / *recordedOrderCount)
		}
	}
}

// BenchmarkValueStore writes the checkpoints of recorded entries with the values in them, and with addresses in the log instead.
func BenchmarkValueStore(b *testing.B) {
	entries := readRecordedEntries(b)
	requestHugePages(b)
	for _, design := range []string{"values", "keys and addresses", "fingerprints and addresses"} {
		var sizes [len(entries)]float64
		var spent cpuTime
		for table := 1; table < len(entries); table++ {
			store, err := storage.NewEngine(storage.Config{CacheBytes: 1 << 30}).Open(b.TempDir()+"/store", storage.Owner{})
			require.NoError(b, err)
			_, view, _ := store.Load()
			state, err := OpenState(keyspace.Table(table).Range(), nil, view)
			require.NoError(b, err)
			stored := newWriteBuffer(0)
			for number, entry := range entries[table] {
				start := len(state.active.locators)
				state.Apply(entry)
				for index, location := range state.active.locators[start:] {
					key, version, value := state.active.getFields(location)
					if address := binary.LittleEndian.AppendUint32([]byte{cellVersion}, uint32(number<<12|index)); value[0] == cellVersion && design != "values" {
						if len(value) > 10 {
							value = address
						}
						if design == "fingerprints and addresses" {
							key, value = binary.LittleEndian.AppendUint16(key[:keyspace.PrefixSize:keyspace.PrefixSize], uint16(hashKey(key))), address
						}
					}
					stored.add(key, version, value)
				}
				if state.active.size > 40<<20 || number == len(entries[table])-1 {
					spent.measure(func() { _, err = store.Commit(storage.Checkpoint{Cells: stored.sortCells(uint64(number))}) })
					require.NoError(b, err)
					state.active, stored = newWriteBuffer(0), newWriteBuffer(0)
				}
			}
			sizes[table] = float64(store.Size()) / *recordedOrderCount
		}
		fmt.Printf("%s: %.0f = %.0f B; %.0f ns\n", design, sizes[1:], sizes[1]+sizes[2]+sizes[3]+sizes[4], float64(spent.user+spent.kernel) / *recordedOrderCount)
	}
	var proposals [][]byte
	var size, lockCount int
	for _, entry := range entries[1] {
		proposals = append(proposals, s2.Encode(nil, entry))
	}
	const readCount = 20_000
	decoded := make([]byte, 16<<20)
	reportCPUTime(b, "read-ns", readCount, func() {
		for range readCount {
			proposal := proposals[rand.IntN(len(proposals))]
			entry, _ := s2.Decode(decoded, proposal)
			size += len(proposal)
			visitLocks(entry, func([]byte, *storedLock) bool {
				lockCount++
				return true
			})
		}
	})
	b.ReportMetric(float64(size)/readCount, "read-B")
	b.ReportMetric(float64(lockCount)/readCount, "locks/entry")
}
