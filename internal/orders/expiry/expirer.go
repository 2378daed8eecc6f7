package expiry

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const resumptionPollInterval = 500 * time.Millisecond

// GetCellExpiry is the storage.Config.GetExpiry of a server.
var GetCellExpiry = mvcc.NewCellExpiryFunc(schema.GetExpiry)

// Coordinator is the part of *txn.Coordinator that an Expirer uses.
type Coordinator interface {
	Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult))
	Scan(request txn.ScanRequest, done func(txn.ReadResult))
	Submit(transactions []txn.Transaction)
	SetExpiryCursor(keys keyspace.Range, cursor keyspace.Timestamp, done func(error))
}

// NewExpirer returns the Expirer of a server with memoryBudget bytes. If maxScanRows is positive, it shortens pages and
// batches, so that a simulation reaches their ends.
func NewExpirer(runtime loop.Runtime, logger *slog.Logger, coordinator *txn.Coordinator, metadata *meta.Client, memoryBudget int64, maxScanRows int) *Expirer {
	return &Expirer{
		runtime: runtime, loop: runtime.NewLoop("expiry"), logger: logger, coordinator: skippingCoordinator{coordinator}, maxScanRows: maxScanRows,
		tracker: &restore.Tracker{Coordinator: coordinator, Metadata: metadata}, shards: map[keyspace.Range]*shardExpiry{}, memoryBudget: memoryBudget,
	}
}

// Expirer runs a shardExpiry for each order shard that its server leads, and that has pending
// holds. Leading only divides the work: it uses ordinary reads and transactions. Its loop owns it.
type Expirer struct {
	runtime      loop.Runtime
	loop         loop.Loop
	coordinator  Coordinator
	tracker      *restore.Tracker
	memoryBudget int64
	maxScanRows  int
	logger       *slog.Logger
	shards       map[keyspace.Range]*shardExpiry
	// isOpen is set once no restore can write below a cursor any more.
	isOpen bool
	// Holds that were placed by suspendedTS do not expire. It is the restored backup's snapshot until
	// a read has shown that expiry is not suspended, and otherwise 0.
	suspendedTS keyspace.Timestamp
	// nextPollAt is the earliest time of the next such read.
	nextPollAt time.Duration
}

// Close releases the Expirer's loop.
func (e *Expirer) Close() { e.loop.Close() }

func (e *Expirer) limitScanRows(rowCount int) int {
	return min(rowCount, cmp.Or(e.maxScanRows, rowCount))
}

// SetPending implements node.Expirer.
func (e *Expirer) SetPending(keys keyspace.Range, isPending bool) {
	e.loop.Post(func() { e.replaceShard(keys, isPending) })
}

// replaceShard stops the shardExpiry of keys, if any. If isPending, a new one starts from the shard's cursor.
func (e *Expirer) replaceShard(keys keyspace.Range, isPending bool) {
	if former := e.shards[keys]; former != nil {
		former.isStopped = true
		delete(e.shards, keys)
	}
	if isPending {
		e.shards[keys] = &shardExpiry{Expirer: e, keys: keys}
		e.shards[keys].tick()
	}
}

// pollResumption clears suspendedTS once expiry has resumed. A later poll covers a failure.
func (e *Expirer) pollResumption() {
	if e.suspendedTS == 0 || e.runtime.Now() < e.nextPollAt {
		return
	}
	e.nextPollAt = e.runtime.Now() + resumptionPollInterval
	e.tracker.GetSuspendedTS(func(suspendedTS keyspace.Timestamp, err error) {
		if err == nil && suspendedTS == 0 {
			e.loop.Post(func() { e.suspendedTS = 0 })
		}
	})
}
