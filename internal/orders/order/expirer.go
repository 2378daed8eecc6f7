package order

import (
	"log/slog"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

const resumptionPollInterval = 500 * time.Millisecond

// GetCellExpiry is the storage.Config.GetExpiry of a server.
var GetCellExpiry = mvcc.NewCellExpiryFunc(GetExpiry)

// NewExpirer returns the Expirer of a server. Only a simulation sets maxScanRows.
func NewExpirer(runtime loop.Runtime, logger *slog.Logger, coordinator *txn.Coordinator, metadata *meta.Client, maxScanRows int) *Expirer {
	service := &Service{Config: Config{Runtime: runtime, Coordinator: coordinator, Metadata: metadata, MaxScanRows: maxScanRows}, loop: runtime.NewLoop("expiry")}
	return &Expirer{Service: service, setCursor: coordinator.SetExpiryCursor, logger: logger, shards: map[keyspace.Range]*shardExpiry{}}
}

// Expirer runs a shardExpiry for each order shard that its server leads, and that has pending
// holds. Leading only divides the work: it uses ordinary reads and transactions. Its loop owns it.
type Expirer struct {
	*Service
	setCursor func(keys keyspace.Range, cursor keyspace.Timestamp, done func(error))
	logger    *slog.Logger
	shards    map[keyspace.Range]*shardExpiry
	// isOpen is set once no restore can write below a cursor any more.
	isOpen bool
	// Holds that were placed by suspendedTS do not expire. It is the restored backup's snapshot until
	// a read has shown that expiry is not suspended, and otherwise 0.
	suspendedTS keyspace.Timestamp
	// nextPollAt is the earliest time of the next such read.
	nextPollAt time.Duration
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
	if e.suspendedTS == 0 || e.Runtime.Now() < e.nextPollAt {
		return
	}
	e.nextPollAt = e.Runtime.Now() + resumptionPollInterval
	e.GetSuspendedTS(func(suspendedTS keyspace.Timestamp, err error) {
		if err == nil && suspendedTS == 0 {
			e.loop.Post(func() { e.suspendedTS = 0 })
		}
	})
}
