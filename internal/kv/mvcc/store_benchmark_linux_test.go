package mvcc

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

const checkpointOrderCount = 200_000

// identifierStyle generates the identifiers of one kind of shop.
type identifierStyle struct {
	formatShopper, formatItem func(number uint64) string
	maxLineCount              int
}

func formatWord(number uint64) string {
	return strconv.FormatUint(number*0x9e3779b97f4a7c15>>(20+number%24), 36)
}

var identifierStyles = map[string]identifierStyle{
	"numbers": {
		func(number uint64) string { return fmt.Sprint("bench-u", number) },
		func(number uint64) string { return fmt.Sprint("bench-item-", number) }, 1,
	},
	"words": {
		func(number uint64) string { return formatWord(number) + "." + formatWord(number/7) + "@example.com" },
		func(number uint64) string { return "sku/" + formatWord(number) }, 5,
	},
}

// saleGenerator fills the write buffers of an order shard, a coupon shard and a
// shopper shard with records of the layouts in docs/format.md.
type saleGenerator struct {
	style    identifierStyle
	random   *rand.Rand
	items    *rand.Zipf
	commitTS keyspace.Timestamp
	// keys holds the keys that each shard's leader has had to look up.
	keys [3][][]byte
}

func newSaleGenerator(style identifierStyle) *saleGenerator {
	random := rand.New(rand.NewPCG(1, 2))
	return &saleGenerator{style: style, random: random, items: rand.NewZipf(random, 1.01, 1, 4999), commitTS: 1_800_000_000_000 << keyspace.LogicalBits}
}

func (g *saleGenerator) addOrder(buffers [3]*writeBuffer) {
	random := g.random
	if g.commitTS += keyspace.Timestamp(1 + random.IntN(8)); random.IntN(50) == 0 {
		g.commitTS = (g.commitTS>>keyspace.LogicalBits + 1) << keyspace.LogicalBits
	}
	startTS, amount := g.commitTS-keyspace.Timestamp(random.IntN(20<<keyspace.LogicalBits)), 100+random.IntN(20_000)
	orderID := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte{0x1f}, random.Uint64()), random.Uint64())
	shopper, coupon := g.style.formatShopper(random.Uint64N(1_000_000)), "bench-"+strconv.FormatUint(random.Uint64(), 32)
	record := wire.AppendUvarint(wire.AppendBytes(wire.AppendBytes(wire.AppendBytes([]byte{1}, shopper), coupon), "bench"), amount)
	for range 1 + random.IntN(g.style.maxLineCount) {
		record = append(wire.AppendBytes(record, g.style.formatItem(g.items.Uint64())), 1, 0)
	}
	addVersion := func(shard int, key, value []byte) {
		buffers[shard].add(key, uint64(g.commitTS), appendVersion(nil, startTS, g.commitTS, value))
	}
	balance := counterState{value: 1e12 - random.Int64N(1e6), maxCommitTS: g.commitTS}
	addVersion(0, makeKey(string(orderID)), record)
	addVersion(1, makeKey(coupon), orderID)
	addVersion(2, append(append(makeKey(shopper), 3), orderID...), wire.AppendUvarint([]byte{1}, amount))
	buffers[2].add(makeKey(shopper), 0, balance.appendDelta(balance.appendHeader(nil), delta{commitTS: g.commitTS, amount: -int64(amount)}))
	for shard, identifier := range []string{"absent" + string(orderID), coupon, shopper} {
		g.keys[shard] = append(g.keys[shard], makeKey(identifier))
	}
}

func (g *saleGenerator) fillBuffers() (buffers [3]*writeBuffer) {
	for shard := range buffers {
		buffers[shard] = newWriteBuffer(0)
	}
	for range checkpointOrderCount {
		g.addOrder(buffers)
	}
	return buffers
}

func getCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func openBenchmarkStores(b *testing.B) (stores [3]storage.Store) {
	engine, directory := storage.NewEngine(storage.Config{CacheBytes: 1 << 30, IsSynchronous: true}), b.TempDir()
	for shard := range stores {
		var err error
		stores[shard], err = engine.Open(fmt.Sprint(directory, "/", shard), storage.Owner{})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, stores[shard].Close()) })
	}
	return stores
}

// commitSale writes checkpoints to each store, and returns the CPU time of the last one and of all.
func commitSale(b *testing.B, stores [3]storage.Store, generator *saleGenerator, checkpointCount int) (last, total time.Duration) {
	for index := range checkpointCount {
		buffers, startTime := generator.fillBuffers(), getCPUTime()
		for shard, store := range stores {
			view, err := store.Commit((&State{active: buffers[shard]}).BeginCheckpoint(uint64(index+1) * 1000))
			require.NoError(b, err)
			view.Release()
		}
		last = getCPUTime() - startTime
		total += last
	}
	return last, total
}

// BenchmarkCheckpoint reports the cost of an order on one replica. The twelfth checkpoint starts a merge.
func BenchmarkCheckpoint(b *testing.B) {
	for name, style := range identifierStyles {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				stores, generator := openBenchmarkStores(b), newSaleGenerator(style)
				_, checkpointTime := commitSale(b, stores, generator, 11)
				b.ReportMetric(float64(checkpointTime)/11/checkpointOrderCount, "checkpoint-ns/order")
				for shard, table := range []string{"order", "coupon", "shopper"} {
					b.ReportMetric(float64(stores[shard].Size())/11/checkpointOrderCount, table+"-B/order")
				}
				mergeTime, _ := commitSale(b, stores, generator, 1)
				b.ReportMetric(float64(mergeTime-checkpointTime/11)/12/checkpointOrderCount, "merge-ns/order")
			}
		})
	}
}

// BenchmarkLoad looks up one absent order ID, one coupon and one balance for each
// order of eight checkpoints, in random order and from empty caches of the store.
func BenchmarkLoad(b *testing.B) {
	const batchSize = 32
	for b.Loop() {
		stores, generator := openBenchmarkStores(b), newSaleGenerator(identifierStyles["numbers"])
		commitSale(b, stores, generator, 8)
		for shard, table := range []string{"order", "coupon", "balance"} {
			_, view, err := stores[shard].Load()
			require.NoError(b, err)
			state, err := OpenState(testTable.Range(), nil, view)
			require.NoError(b, err)
			keys := generator.keys[shard]
			generator.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
			foundCount, startTime := 0, getCPUTime()
			for start := 0; start < len(keys); start += batchSize {
				histories, err := state.NewReader(keys[start : start+batchSize]).Load()
				require.NoError(b, err)
				for index := range histories {
					if histories[index].hasVersion() || histories[index].counter.maxCommitTS != 0 {
						foundCount++
					}
				}
			}
			b.ReportMetric(float64(getCPUTime()-startTime)/float64(len(keys)), table+"-ns")
			require.Equal(b, min(shard, 1)*len(keys), foundCount)
			state.Close()
		}
	}
}
