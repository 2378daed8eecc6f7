package order

import (
	"log/slog"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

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
}

// SetPending implements node.Expirer.
func (e *Expirer) SetPending(keys keyspace.Range, isPending bool) {
	e.loop.Post(func() {
		if former := e.shards[keys]; former != nil {
			former.isStopped = true
			delete(e.shards, keys)
		}
		if isPending {
			e.shards[keys] = &shardExpiry{Expirer: e, keys: keys}
			e.shards[keys].tick()
		}
	})
}
