package storage

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

var (
	loadNodeCount  = flag.Int("load.nodes", 1, "nodes of the six-node cluster to run")
	loadRate       = flag.Int("load.rate", 300_000, "orders per second in the whole cluster")
	loadOrderCount = flag.Int("load.orders", 6_000_000, "orders in the whole cluster; as many coupons are loaded first")
	loadShoppers   = flag.Int("load.shoppers", 3_000_000, "shoppers in the whole cluster")
	loadCheckpoint = flag.Int("load.checkpoint", 250_000, "orders in a checkpoint")
	loadCacheBytes = flag.Int64("load.cache", 512<<20, "Config.CacheBytes of each node")
	loadLogBytes   = flag.Int("load.log", 0, "bytes per second that each node writes to a simulated Raft log")
)

const (
	shardsPerTable = 6
	replicaCount   = 3
	// lookupOrderCount is the number of keys in one call of Lookup.
	lookupOrderCount = 64

	orderTable, couponTable, shopperTable keyspace.Table = 1, 3, 4

	loadTimestamp = uint64(1) << 58
)

// shardLoad is a replica of one order shard, one coupon shard and one shopper shard.
type shardLoad struct {
	stores [3]Store
	mutex  sync.Mutex
	views  [3]View
}

// keyGenerator returns the keys of a shard in sorted order, with evenly spread positions.
type keyGenerator struct {
	table    keyspace.Table
	keyCount int
	size     int
}

func mixBits(value uint64) uint64 {
	value = (value ^ value>>31) * 0x9e3779b97f4a7c15
	return (value ^ value>>29) * 0xbf58476d1ce4e5b9
}

func (g keyGenerator) appendKey(key []byte, index int) []byte {
	hash := mixBits(uint64(index) + 1)
	position := (uint64(index)<<32 | hash>>32) / uint64(g.keyCount*shardsPerTable)
	key = binary.BigEndian.AppendUint32(append(key, byte(g.table)), uint32(position))
	return appendFiller(binary.BigEndian.AppendUint32(key, uint32(index)), hash, g.size-keyspace.PrefixSize-4)
}

// appendFiller appends pseudorandom hexadecimal digits, which compress as identifiers do.
func appendFiller(buffer []byte, seed uint64, size int) []byte {
	end := len(buffer) + size
	for len(buffer) < end {
		seed = mixBits(seed + 1)
		buffer = binary.LittleEndian.AppendUint64(buffer, seed>>4&0x0f0f0f0f0f0f0f0f|0x3030303030303030)
	}
	return buffer[:end]
}

// orderLoad holds the sizes and the measurements of a run.
type orderLoad struct {
	b                         *testing.B
	orders, coupons, shoppers keyGenerator
	checkpointCount           int
	interval                  time.Duration

	lookupTime, logTime, logBytes, lookupOrders atomic.Int64
	mutex                                       sync.Mutex
	lookupLatencies, logLatencies               []time.Duration
}

// generateLoadCells yields count of a table's keys: a different subset in each round.
func generateLoadCells(keys keyGenerator, count, round int, version uint64, valueSize int, hasHolds bool) Cells {
	return func(yield func(Cell) bool) {
		var key, value []byte
		count = min(count, keys.keyCount)
		stride := keys.keyCount / count
		for step := range count {
			hash := mixBits(uint64(step) + 7)
			key = keys.appendKey(key[:0], step*stride+(int(hash>>40)+round)%stride)
			value = appendFiller(value[:0], hash+version, valueSize)
			cell := Cell{key, version + hash>>34, value}
			if hasHolds {
				if !yield(Cell{key, uint64(round + 2), value}) {
					return
				}
				key = appendFiller(key, hash+version, 36)
				cell.Key, cell.Value = key, value[:10]
			}
			if !yield(cell) {
				return
			}
		}
	}
}

func (l *orderLoad) commitCells(shard *shardLoad, table int, cells Cells) {
	view, err := shard.stores[table].Commit(Checkpoint{State: make([]byte, 20_000), Cells: cells})
	require.NoError(l.b, err)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.views[table] != nil {
		shard.views[table].Release()
	}
	shard.views[table] = view
}

func (l *orderLoad) openShard(engine Engine, directory string) *shardLoad {
	shard := new(shardLoad)
	for table := range shard.stores {
		var err error
		shard.stores[table], err = engine.Open(fmt.Sprintf("%s-%d", directory, table), testOwner)
		require.NoError(l.b, err)
	}
	l.commitCells(shard, 0, nil)
	l.commitCells(shard, 1, generateLoadCells(l.coupons, l.coupons.keyCount, 0, loadTimestamp, 8, false))
	l.commitCells(shard, 2, func(yield func(Cell) bool) {
		generateLoadCells(l.shoppers, l.shoppers.keyCount, 0, 0, 25, false)(func(cell Cell) bool {
			return yield(Cell{cell.Key, 1, cell.Value})
		})
	})
	return shard
}

// writeCheckpoints commits on schedule. Stores start at random phases, as they drift apart in a cluster.
func (l *orderLoad) writeCheckpoints(shard *shardLoad, table int, start time.Time) {
	start = start.Add(rand.N(l.interval))
	for round := range l.checkpointCount {
		time.Sleep(time.Until(start.Add(time.Duration(round) * l.interval)))
		keys, valueSize := []keyGenerator{l.orders, l.coupons, l.shoppers}[table], []int{70, 45, 25}[table]
		l.commitCells(shard, table, generateLoadCells(keys, *loadCheckpoint, round, loadTimestamp+uint64(round+1)<<30, valueSize, table == 2))
	}
}

// lookUpOrders reads an absent order, all cells of a coupon and a balance's newest cell for each order.
func (l *orderLoad) lookUpOrders(shard *shardLoad, start time.Time) {
	defer measureThread(&l.lookupTime)()
	keys := make([][]byte, lookupOrderCount)
	batchCount := l.checkpointCount * *loadCheckpoint / lookupOrderCount
	latencies := make([]time.Duration, 0, batchCount)
	for batch := range batchCount {
		time.Sleep(time.Until(start.Add(l.interval * time.Duration(batch*lookupOrderCount) / time.Duration(*loadCheckpoint))))
		batchStart := time.Now()
		absentOrders := keyGenerator{orderTable, l.orders.keyCount, l.orders.size + 1}
		for table, generator := range []keyGenerator{absentOrders, l.coupons, l.shoppers} {
			for index := range keys {
				keys[index] = generator.appendKey(keys[index][:0], rand.IntN(generator.keyCount))
			}
			shard.mutex.Lock()
			view := shard.views[table]
			view.Retain()
			shard.mutex.Unlock()
			// Each present key has one loaded cell, or counts its newest.
			foundCount := 0
			err := view.Lookup(keys, func(_ int, cell Cell) bool {
				if table != 1 || len(cell.Value) == 8 {
					foundCount++
				}
				return table != 2
			})
			view.Release()
			if expected := min(table, 1) * len(keys); err != nil || foundCount != expected {
				l.b.Errorf("table %d: found %d keys, expected %d: %v", table, foundCount, expected, err)
				return
			}
		}
		latencies = append(latencies, time.Since(batchStart))
		l.lookupOrders.Add(lookupOrderCount)
		if tenth := batchCount / 10; testing.Verbose() && len(latencies)%max(tenth, 1) == 0 {
			l.logProgress(shard, latencies[len(latencies)-tenth:])
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lookupLatencies = append(l.lookupLatencies, latencies...)
}

// logProgress shows whether merges keep up: the run count and the lookup time must level off.
func (l *orderLoad) logProgress(shard *shardLoad, latencies []time.Duration) {
	var total time.Duration
	for _, latency := range latencies {
		total += latency
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	var runCounts []int
	for _, view := range shard.views {
		runCounts = append(runCounts, len(view.(*runView).runs))
	}
	l.b.Logf("runs per store %v, lookups %v per order", runCounts, total/time.Duration(len(latencies)*lookupOrderCount))
}

// writeLog overwrites a file with direct writes and syncs, as the Raft log does.
func (l *orderLoad) writeLog(path string, isDone *atomic.Bool) {
	defer measureThread(&l.logTime)()
	const period, fileSize = 2 * time.Millisecond, 64 << 20
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR|unix.O_DIRECT|unix.O_DSYNC, 0o600)
	require.NoError(l.b, err)
	defer func() { require.NoError(l.b, file.Close()) }()
	buffer, err := unix.Mmap(-1, 0, 4<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(l.b, err)
	for last, offset := time.Now(), 0; !isDone.Load(); {
		time.Sleep(time.Until(last.Add(period)))
		size := min(int(time.Since(last).Seconds()*float64(*loadLogBytes))|4095+1, len(buffer))
		last = time.Now()
		_, err := file.WriteAt(buffer[:size], int64(offset%fileSize))
		require.NoError(l.b, err)
		l.logBytes.Add(int64(size))
		if offset += size; offset > fileSize {
			l.mutex.Lock()
			l.logLatencies = append(l.logLatencies, time.Since(last))
			l.mutex.Unlock()
		}
	}
}

func getCPUTime(who int) time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(who, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func getWrittenBytes() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return usage.Oublock * 512
}

// measureThread adds the goroutine's CPU time to total when the returned function is called.
func measureThread(total *atomic.Int64) func() {
	runtime.LockOSThread()
	start := getCPUTime(unix.RUSAGE_THREAD)
	return func() { total.Add(int64(getCPUTime(unix.RUSAGE_THREAD) - start)) }
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for _, percentile := range []float64{50, 99, 99.9} {
		if len(latencies) > 0 {
			b.ReportMetric(latencies[int(percentile/100*float64(len(latencies)))].Seconds()*1e3, fmt.Sprintf("%s-p%v-ms", name, percentile))
		}
	}
}

// BenchmarkOrderLoad applies a sale's checkpoints and lookups at a fixed rate, and
// reports the cost of an order: its twelve cells, and its three lookups.
func BenchmarkOrderLoad(b *testing.B) {
	shardOrderCount := *loadOrderCount / shardsPerTable
	load := &orderLoad{
		b: b, orders: keyGenerator{orderTable, shardOrderCount, 41}, coupons: keyGenerator{couponTable, shardOrderCount, 25},
		shoppers:        keyGenerator{shopperTable, *loadShoppers / shardsPerTable, 22},
		checkpointCount: shardOrderCount / *loadCheckpoint,
		interval:        time.Duration(*loadCheckpoint*shardsPerTable) * time.Second / time.Duration(*loadRate),
	}
	directory := b.TempDir()
	shards := make([]*shardLoad, *loadNodeCount*replicaCount)
	var workers, logWriters sync.WaitGroup
	for node := range *loadNodeCount {
		engine := NewEngine(Config{CacheBytes: *loadCacheBytes})
		defer func() { require.NoError(b, engine.Close()) }()
		for index := node * replicaCount; index < (node+1)*replicaCount; index++ {
			workers.Go(func() {
				shards[index] = load.openShard(engine, filepath.Join(directory, fmt.Sprint(node), fmt.Sprint(index)))
			})
		}
	}
	workers.Wait()

	var isDone atomic.Bool
	start, startCPU, startBytes := time.Now(), getCPUTime(unix.RUSAGE_SELF), getWrittenBytes()
	for index, shard := range shards {
		for table := range shard.stores {
			workers.Go(func() { load.writeCheckpoints(shard, table, start) })
		}
		if index%replicaCount == 0 {
			workers.Go(func() { load.lookUpOrders(shard, start) })
			if *loadLogBytes > 0 {
				logWriters.Go(func() { load.writeLog(filepath.Join(directory, fmt.Sprint("log", index)), &isDone) })
			}
		}
	}
	workers.Wait()
	isDone.Store(true)
	logWriters.Wait()

	orderCount := float64(load.lookupOrders.Load())
	writeTime := getCPUTime(unix.RUSAGE_SELF) - startCPU - time.Duration(load.lookupTime.Load()+load.logTime.Load())
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(orderCount/float64(*loadNodeCount)*shardsPerTable/time.Since(start).Seconds(), "orders/s")
	b.ReportMetric(float64(writeTime.Microseconds())/orderCount, "write-us/order")
	b.ReportMetric(float64(load.lookupTime.Load())/1e3/orderCount, "lookup-us/order")
	b.ReportMetric(float64(getWrittenBytes()-startBytes-load.logBytes.Load())/orderCount, "written-B/order")
	reportLatencies(b, "lookup", load.lookupLatencies)
	reportLatencies(b, "log", load.logLatencies)
	var size int64
	for _, shard := range shards {
		for table, store := range shard.stores {
			size += store.Size()
			shard.views[table].Release()
			require.NoError(b, store.Close())
		}
	}
	b.ReportMetric(float64(size)/1e9, "stored-GB")
}
