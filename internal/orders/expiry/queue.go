package expiry

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	// expirySlotSpan groups the deadlines of 32 ms.
	expirySlotSpan = 32 << keyspace.LogicalBits
	// A shard expires its share of tableExpiryRate a second, and at least minShardExpiryRate. Without
	// a limit, holds that fall due together would take the capacity that new orders need (journal/expiry.md).
	tableExpiryRate    = 300_000
	minShardExpiryRate = 25_000
	// Each expiryBatchInterval starts a batch, unless the unfinished keys would fill maxOpenExpiryBatches, as on a saturated cluster.
	// That sustains the rate while an expiry takes up to 320 ms.
	expiryBatchInterval  = 10 * time.Millisecond
	maxOpenExpiryBatches = 32
	// expiryRetryDelay lets other holds pass one whose shard or key is unavailable.
	expiryRetryDelay = 500 << keyspace.LogicalBits
)

var (
	pathExpiryRetried  = coverage.NewPath("expiry_retried")
	pathExpiryExtended = coverage.NewPath("expiry_met_extension")

	expiryDelay = metrics.Server.NewHistogram(prometheus.HistogramOpts{
		Name:    "jorvik_expiry_delay_seconds",
		Help:    "Time from the expires_at of each hold that this server expired to the commit of its expiry.",
		Buckets: prometheus.ExponentialBuckets(0.25, 2, 10),
	})
)

// expiryQueue holds the queue keys of orders (appendQueueKey) by the time at which they are tried.
type expiryQueue struct {
	// slots is sorted by dueAt.
	slots []*expirySlot
	// The holds of an unavailable shard accumulate in retries, so those have their own limits.
	firstTries, retries expiryUsage
	nextBatchAt         time.Duration
	isTimerSet          bool
	// These are the memory of the last batch's mutations, which Submit has copied.
	spareKeys      []byte
	spareMutations []kv.Mutation
}

// expiryUsage counts the keys of open batches.
type expiryUsage struct {
	// openKeyCount excludes those whose transaction has finished.
	openKeyCount atomic.Int64
	// retainedCost is the memory of the open batches, which one unfinished key retains.
	retainedCost int64
	// queuedBytes counts the keys that are in no batch yet.
	queuedBytes int
}

func (u *expiryUsage) hasCapacity(batchSize int, maxCost int64) bool {
	return int(u.openKeyCount.Load()) < maxOpenExpiryBatches*batchSize && u.retainedCost < maxCost
}

// expirySlot stays queued until all its keys are finished, and so holds back the cursor.
type expirySlot struct {
	dueAt, minExpiry keyspace.Timestamp
	usage            *expiryUsage
	// keys have length prefixes. finishedKeys, in the same form, are still to be removed from them.
	keys, finishedKeys []byte
	openBatchCount     int
	// mayRepeatKeys is set if a key has been added since the last purge.
	mayRepeatKeys bool
}

func getSlotEnd(dueAt keyspace.Timestamp) keyspace.Timestamp {
	return dueAt + expirySlotSpan - dueAt%expirySlotSpan
}

// findSlot returns where the slot of dueAt and usage is or belongs.
func (q *expiryQueue) findSlot(dueAt keyspace.Timestamp, usage *expiryUsage) (index int, isFound bool) {
	index, _ = slices.BinarySearchFunc(
		q.slots,
		dueAt,
		func(slot *expirySlot, dueAt keyspace.Timestamp) int { return cmp.Compare(slot.dueAt, dueAt) },
	)
	if index < len(q.slots) && q.slots[index].dueAt == dueAt && q.slots[index].usage != usage {
		index++
	}
	return index, index < len(q.slots) && q.slots[index].dueAt == dueAt
}

// enqueue adds an order whose expiry is at least minExpiry, to be tried at dueAt or just after.
func (q *expiryQueue) enqueue(key []byte, minExpiry, dueAt keyspace.Timestamp, usage *expiryUsage) {
	index, isFound := q.findSlot(getSlotEnd(dueAt), usage)
	if !isFound {
		q.slots = slices.Insert(q.slots, index, &expirySlot{dueAt: getSlotEnd(dueAt), minExpiry: minExpiry, usage: usage})
	}
	slot := q.slots[index]
	slot.keys, slot.minExpiry = wire.AppendBytes(slot.keys, key), min(slot.minExpiry, minExpiry)
	slot.mayRepeatKeys = true
	usage.queuedBytes += len(key)
}

// expireDueOrders starts the batches that the rate allows, and repeats itself while a key is due before the next tick.
func (e *shardExpiry) expireDueOrders() {
	if e.isStopped {
		return
	}
	// Timers fire late, so one interval may be made up for.
	e.nextBatchAt = max(e.nextBatchAt, e.runtime.Now()-expiryBatchInterval)
	e.startDueBatches(&e.firstTries)
	e.startDueBatches(&e.retries)
	index := slices.IndexFunc(e.slots, func(slot *expirySlot) bool { return len(slot.keys) > 0 })
	if !e.isTimerSet && index >= 0 && e.slots[index].dueAt <= e.estimateTimestamp(maxEstimatedTime) {
		e.isTimerSet = true
		e.loop.After(expiryBatchInterval, func() {
			e.isTimerSet = false
			e.expireDueOrders()
		})
	}
}

func (e *shardExpiry) startDueBatches(usage *expiryUsage) {
	share := float64(e.keys.End-e.keys.Start) / float64(schema.TableOrder.Range().End-schema.TableOrder.Range().Start)
	rate, now := max(share*tableExpiryRate, minShardExpiryRate), e.runtime.Now()
	batchSize, dueBy := e.limitScanRows(int(rate*expiryBatchInterval.Seconds())), e.estimateTimestamp(now-e.tickedAt)
	maxCost := e.getMaxRetainedCost()
	for index := 0; index < len(e.slots) && e.slots[index].dueAt <= dueBy && e.nextBatchAt <= now && usage.hasCapacity(batchSize, maxCost); {
		if slot := e.slots[index]; len(slot.keys) == 0 || slot.usage != usage {
			index++
		} else {
			e.nextBatchAt += time.Duration(float64(e.startBatch(slot, batchSize, maxCost/batchShare)) / rate * float64(time.Second))
		}
	}
}

// expiryBatch is some orders of one slot, each of which expires in its own transaction.
type expiryBatch struct {
	*shardExpiry
	slot     *expirySlot
	keys     [][]byte
	expiries []orderExpiry
	cost     int64
	// openCount counts the unfinished transactions.
	openCount atomic.Int64
}

// orderExpiry is the txn.Handler of one order.
type orderExpiry struct {
	batch    *expiryBatch
	queueKey []byte
	expiry   keyspace.Timestamp
}

// startBatch returns the number of keys that it has taken from slot, which is at least one.
func (e *shardExpiry) startBatch(slot *expirySlot, maxKeyCount int, maxCost int64) int {
	slot.purge()
	b, reader := &expiryBatch{shardExpiry: e, slot: slot}, wire.NewReader(slot.keys)
	for reader.Len() > 0 && len(b.keys) < maxKeyCount && b.cost <= maxCost {
		queueKey := reader.Bytes()
		key, cost := splitQueueKey(queueKey)
		b.keys, b.expiries, b.cost = append(b.keys, key), append(b.expiries, orderExpiry{queueKey: queueKey}), b.cost+cost
		slot.usage.queuedBytes -= len(queueKey)
	}
	slot.keys = reader.Rest()
	slot.openBatchCount++
	slot.usage.openKeyCount.Add(int64(len(b.keys)))
	slot.usage.retainedCost += b.cost
	e.coordinator.Read(0, b.keys, postResult(e, b.submitExpiries))
	return len(b.keys)
}

// submitExpiries expires the orders that are due at the read's snapshot. The commit_ts of a classic transaction is later
// still, and its condition fails if another change has replaced the record.
func (b *expiryBatch) submitExpiries(read txn.ReadResult) {
	transactions := make([]txn.Transaction, 0, len(b.keys))
	keys, mutations, buffer := schema.Arena{Buffer: b.spareKeys[:0]}, b.spareMutations[:0], &schema.OrderBuffer{OmitsMetadata: true}
	for index := range b.keys {
		handler := &b.expiries[index]
		if handler.batch = b; read.Err != nil {
			handler.enqueueRetry()
			continue
		}
		row := read.Rows[index]
		expiry, isHeld := schema.GetExpiry(row.Key, row.Value, row.CommitTS)
		if !isHeld {
			continue
		}
		order, err := buffer.DecodeRow(row)
		if handler.expiry = expiry; err != nil {
			b.logger.Error("cannot expire a hold", "error", err)
		} else if start := len(mutations); expiry <= read.SnapshotTS {
			mutations = rules.AppendTransition(mutations, &keys, order, row, schema.StateExpired)
			transactions = append(transactions, txn.Transaction{
				Mutations: mutations[start:],
				Class:     txn.ClassBackground,
				Handler:   handler,
			})
			continue
		} else if expiry >= b.slot.dueAt {
			// The key was queued under an earlier deadline. The scans queue the extension, as they do a placement (S42).
			pathExpiryExtended.Record()
			continue
		}
		handler.enqueueRetry()
	}
	b.slot.usage.openKeyCount.Add(int64(len(transactions) - len(b.keys)))
	if b.openCount.Store(int64(len(transactions))); len(transactions) == 0 {
		b.finish()
	}
	b.coordinator.Submit(transactions)
	clear(mutations)
	b.spareKeys, b.spareMutations = keys.Buffer, mutations
}

func (*orderExpiry) BuildFence(int, kv.Status) []byte { return nil }

// Finish leaves any result but a commit to another read. The retry is queued before the batch releases the cursor.
func (o *orderExpiry) Finish(result txn.Result) {
	b := o.batch
	if result.Status == kv.StatusCommitted {
		expiryDelay.Observe(result.CommitTS.Time().Sub(o.expiry.Time()).Seconds())
	} else {
		b.loop.Post(o.enqueueRetry)
	}
	b.slot.usage.openKeyCount.Add(-1)
	if b.openCount.Add(-1) == 0 {
		b.loop.Post(b.finish)
	}
}

func (o *orderExpiry) enqueueRetry() {
	pathExpiryRetried.Record()
	b := o.batch
	if b.retries.queuedBytes < maxRetryKeyBytes/2 { // The other half lets the reload advance.
		b.enqueue(o.queueKey, b.slot.minExpiry, b.now+expiryRetryDelay, &b.retries)
	} else {
		b.minDroppedExpiry = min(cmp.Or(b.minDroppedExpiry, math.MaxUint64), b.slot.minExpiry)
	}
}

func (b *expiryBatch) finish() {
	b.slot.usage.retainedCost -= b.cost
	if b.slot.openBatchCount--; b.slot.openBatchCount == 0 && len(b.slot.keys) == 0 {
		b.slots = slices.DeleteFunc(b.slots, func(slot *expirySlot) bool { return slot == b.slot })
	}
	b.expireDueOrders()
}
