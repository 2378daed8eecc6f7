package order

import (
	"log/slog"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/loop"
	"github.com/jorvik-market/jorvik/internal/meta"
	"github.com/jorvik-market/jorvik/internal/mvcc"
	"github.com/jorvik-market/jorvik/internal/node"
	"github.com/jorvik-market/jorvik/internal/txn"
)

// GetCellExpiry is the storage.Config.GetExpiry of a server.
var GetCellExpiry = mvcc.NewCellExpiryFunc(GetExpiry)

// NewExpirerFactory returns the node.Config.NewExpirer of a server. Only a simulation sets maxScanRows.
func NewExpirerFactory(runtime loop.Runtime, logger *slog.Logger, maxScanRows int) func(*txn.Coordinator, *meta.Client) node.Expirer {
	return func(coordinator *txn.Coordinator, metadata *meta.Client) node.Expirer {
		service := &Service{Config: Config{Runtime: runtime, Coordinator: coordinator, Metadata: metadata, MaxScanRows: maxScanRows}, loop: runtime.NewLoop("expiry")}
		return &expirer{Service: service, setCursor: coordinator.SetExpiryCursor, logger: logger, shards: map[keyspace.Range]*shardExpiry{}}
	}
}

// expirer runs a shardExpiry for each order shard that its server leads, and that has pending
// holds. Leading only divides the work: it uses ordinary reads and transactions. Its loop owns it.
type expirer struct {
	*Service
	setCursor func(keys keyspace.Range, cursor keyspace.Timestamp, done func(error))
	logger    *slog.Logger
	shards    map[keyspace.Range]*shardExpiry
	// isOpen is set once no restore can write below a cursor any more.
	isOpen bool
}

// SetPending implements node.Expirer.
func (e *expirer) SetPending(keys keyspace.Range, isPending bool) {
	e.loop.Post(func() {
		if former := e.shards[keys]; former != nil {
			former.isStopped = true
			delete(e.shards, keys)
		}
		if isPending {
			e.shards[keys] = &shardExpiry{expirer: e, keys: keys}
			e.shards[keys].tick()
		}
	})
}
