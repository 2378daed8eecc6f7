package mvcc

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

var benchmarkRunCount = flag.Int("store.runs", 11, "the number of checkpoints of BenchmarkSale")

// checkpointOrderCount is about what a write buffer of 48 MiB holds.
const checkpointOrderCount = 350_000

// The tables of a sale, with one shard each.
const (
	orderShard = iota
	couponShard
	shopperShard
	stockShard
	saleShardCount
)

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

// saleGenerator fills one write buffer for each table with records of the layouts in docs/format.md.
type saleGenerator struct {
	style    identifierStyle
	random   *rand.Rand
	items    *rand.Zipf
	commitTS keyspace.Timestamp
	// orderKeys and holdKeys are samples of the written keys.
	orderKeys, holdKeys [][]byte
}

// makeShardKey returns a key in the first of a table's four shards.
func makeShardKey(identifier string) []byte {
	key := makeKey(identifier)
	key[1] /= 4
	return key
}

func newSaleGenerator(style identifierStyle) *saleGenerator {
	random := rand.New(rand.NewPCG(1, 2))
	return &saleGenerator{style: style, random: random, items: rand.NewZipf(random, 1.01, 1, 4999), commitTS: 1_800_000_000_000 << keyspace.LogicalBits}
}

func (g *saleGenerator) generateOrderID() []byte {
	orderID := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte{0x1f}, g.random.Uint64()), g.random.Uint64())
	orderID[7], orderID[9] = orderID[7]&0x0f|0x40, orderID[9]&0x3f|0x80 // The version and the variant of a random UUID.
	return orderID
}

func (g *saleGenerator) addOrder(buffers [saleShardCount]*writeBuffer) {
	random := g.random
	if g.commitTS += keyspace.Timestamp(1 + random.IntN(8)); random.IntN(250) == 0 {
		g.commitTS = (g.commitTS>>keyspace.LogicalBits + 1) << keyspace.LogicalBits
	}
	startTS, amount := g.commitTS-keyspace.Timestamp(random.IntN(20<<keyspace.LogicalBits)), 100+random.IntN(20_000)
	orderID := g.generateOrderID()
	shopper, coupon := g.style.formatShopper(random.Uint64N(30_000_000)), "bench-"+strconv.FormatUint(random.Uint64(), 32)
	addDelta := func(shard int, identifier string, value, amount int64) {
		counter := counterState{value: value, maxCommitTS: g.commitTS}
		buffers[shard].add(makeShardKey(identifier), 0, counter.appendDelta(counter.appendHeader(nil), delta{commitTS: g.commitTS, amount: -amount}))
	}
	record := wire.AppendUvarint(wire.AppendBytes(wire.AppendBytes(wire.AppendBytes([]byte{1}, shopper), coupon), "bench"), amount)
	for range 1 + random.IntN(g.style.maxLineCount) {
		item := g.style.formatItem(g.items.Uint64())
		record = append(wire.AppendBytes(record, item), 1, 0)
		addDelta(stockShard, item, 1e9-random.Int64N(1e6), 1)
	}
	addVersion := func(shard int, key, value []byte) {
		buffers[shard].add(key, uint64(g.commitTS), appendVersion(nil, startTS, g.commitTS, value))
	}
	orderKey, holdKey := makeShardKey(string(orderID)), append(append(makeShardKey(shopper), 3), orderID...)
	addVersion(orderShard, orderKey, record)
	addVersion(couponShard, makeShardKey(coupon), orderID)
	addVersion(shopperShard, holdKey, wire.AppendUvarint([]byte{1}, amount))
	addDelta(shopperShard, shopper, 1e12-random.Int64N(1e6), int64(amount))
	if random.IntN(10**benchmarkRunCount) == 0 {
		g.orderKeys, g.holdKeys = append(g.orderKeys, orderKey), append(g.holdKeys, holdKey)
	}
}

func (g *saleGenerator) fillBuffers() (buffers [saleShardCount]*writeBuffer) {
	for shard := range buffers {
		buffers[shard] = newWriteBuffer(0)
	}
	for range checkpointOrderCount {
		g.addOrder(buffers)
	}
	return buffers
}

// requestHugePages gives the heap huge pages, as a server does.
func requestHugePages(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for range 128 {
		require.NoError(b, unix.Madvise(make([]byte, 32<<20), unix.MADV_HUGEPAGE))
	}
	runtime.GC()
}

// cpuTime is the processor time of the calling thread.
type cpuTime struct{ user, kernel time.Duration }

func (t *cpuTime) measure(work func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &before) // It fails only for an invalid argument.
	work()
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &after)
	t.user += time.Duration(after.Utime.Nano() - before.Utime.Nano())
	t.kernel += time.Duration(after.Stime.Nano() - before.Stime.Nano())
}

func reportCPUTime(b *testing.B, unit string, count int, work func()) {
	var spent cpuTime
	spent.measure(work)
	b.ReportMetric(float64(spent.user+spent.kernel)/float64(count), unit)
}

type saleStores struct {
	config    storage.Config
	directory string
	stores    [saleShardCount]storage.Store
}

func (s *saleStores) openStores(b *testing.B) {
	engine := storage.NewEngine(s.config)
	for shard := range s.stores {
		var err error
		s.stores[shard], err = engine.Open(fmt.Sprint(s.directory, "/", shard), storage.Owner{})
		require.NoError(b, err)
	}
}

func (s *saleStores) closeStores(b *testing.B) {
	for _, store := range s.stores {
		require.NoError(b, store.Close())
	}
}

func (s *saleStores) loadView(b *testing.B, shard int) storage.View {
	_, view, err := s.stores[shard].Load()
	require.NoError(b, err)
	b.Cleanup(view.Release)
	return view
}

func (s *saleStores) commitSale(b *testing.B, generator *saleGenerator, checkpointCount int) (spent cpuTime) {
	for index := range checkpointCount {
		buffers := generator.fillBuffers()
		for shard, store := range s.stores {
			spent.measure(func() {
				view, err := store.Commit(storage.Checkpoint{Cells: buffers[shard].sortCells(uint64(index+1) * 1000)})
				require.NoError(b, err)
				view.Release()
			})
		}
	}
	return spent
}

func (s *saleStores) measureMayContain(b *testing.B, generator *saleGenerator) {
	const keyCount, groupSize = 1 << 20, prefetch.GroupSize
	keys := make([]storage.HashedKey, keyCount)
	for index := range keyCount {
		key := makeShardKey(string(generator.generateOrderID()))
		keys[index] = storage.HashedKey{Position: keyspace.GetPosition(key), Hash: xxhash.Sum64(key)}
	}
	view, positiveCount := s.loadView(b, orderShard), 0
	reportCPUTime(b, "absent-ns", keyCount, func() {
		for start := 0; start < keyCount; start += groupSize {
			view.PrefetchKeys(keys[start : start+groupSize])
			for index := start; index < start+groupSize; index++ {
				if view.MayContain(keys[index].Position, keys[index].Hash) {
					positiveCount++
				}
			}
		}
	})
	b.ReportMetric(100*float64(positiveCount)/keyCount, "false-positive-%")
}

func (s *saleStores) measureReads(b *testing.B, generator *saleGenerator) {
	const batchSize, pageSize, pageCount = 32, 1000, 200
	orders, shoppers, keys, foundCount := s.loadView(b, orderShard), s.loadView(b, shopperShard), generator.orderKeys, 0
	generator.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	countCell := func(storage.Cell) bool {
		foundCount++
		return true
	}
	reportCPUTime(b, "present-ns", len(keys), func() {
		for batch := range slices.Chunk(keys, batchSize) {
			require.NoError(b, orders.Lookup(batch, func(_ int, cell storage.Cell) bool { return countCell(cell) }))
		}
	})
	require.Equal(b, len(keys), foundCount)
	reportCPUTime(b, "list-ns", len(keys)/4, func() {
		for _, key := range generator.holdKeys[:len(keys)/4] {
			require.NoError(b, shoppers.Scan(key[:len(key)-17], (keyspace.GetPosition(key)+1).Key(), countCell))
		}
	})
	reportCPUTime(b, "scan-ns/row", pageCount*pageSize, func() {
		for _, start := range keys[:pageCount] {
			foundCount = 0
			require.NoError(b, orders.Scan(start, []byte{255}, func(cell storage.Cell) bool { return countCell(cell) && foundCount < pageSize }))
		}
	})
	reportCPUTime(b, "feed-ns/row", pageCount*pageSize, func() {
		afterTS := uint64(generator.commitTS - 500<<keyspace.LogicalBits)
		for _, start := range keys[:pageCount] {
			foundCount = 0
			require.NoError(b, orders.ScanAfter(start, []byte{255}, storage.CommitTime, afterTS, func(cell storage.Cell) bool {
				return countCell(cell) && foundCount < pageSize
			}))
		}
	})
}

// BenchmarkSale reports what an order costs one replica in checkpoints, and what reads cost afterwards. The
// checkpoints are a peak, so no merge runs. Each takes 50 MB under TMPDIR.
func BenchmarkSale(b *testing.B) {
	requestHugePages(b)
	for name, style := range identifierStyles {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				sale, generator := saleStores{config: storage.Config{CacheBytes: 4 << 30, GetExpiry: NewCellExpiryFunc(getBenchmarkExpiry), GetChangeTime: GetChangeTime}, directory: b.TempDir()}, newSaleGenerator(style)
				sale.openStores(b)
				spent, orderCount := sale.commitSale(b, generator, *benchmarkRunCount), float64(*benchmarkRunCount*checkpointOrderCount)
				b.ReportMetric(float64(spent.user)/orderCount, "user-ns/order")
				b.ReportMetric(float64(spent.kernel)/orderCount, "kernel-ns/order")
				for shard, table := range []string{"order", "coupon", "shopper", "stock"} {
					b.ReportMetric(float64(sale.stores[shard].Size())/orderCount, table+"-B/order")
				}
				sale.measureMayContain(b, generator)
				sale.measureReads(b, generator)
				sale.closeStores(b)
			}
		})
	}
}

// BenchmarkMerge reports what an order costs one replica in a merge of 24 checkpoints.
func BenchmarkMerge(b *testing.B) {
	const fanIn = 24
	requestHugePages(b)
	for b.Loop() {
		sale := saleStores{config: storage.Config{CacheBytes: 4 << 30, IsSynchronous: true}, directory: b.TempDir()}
		sale.openStores(b)
		generator := newSaleGenerator(identifierStyles["numbers"])
		before, last := sale.commitSale(b, generator, fanIn-1), sale.commitSale(b, generator, 1)
		b.ReportMetric(float64(last.user+last.kernel-(before.user+before.kernel)/(fanIn-1))/fanIn/checkpointOrderCount, "ns/order")
		sale.closeStores(b)
	}
}

// getBenchmarkExpiry reads as much of a record as the schema's function does of one without a timeout.
func getBenchmarkExpiry(key, value []byte, _ keyspace.Timestamp) (keyspace.Timestamp, bool) {
	return 0, key[0] == 0 && len(value) > 0 && value[0] == 0
}
