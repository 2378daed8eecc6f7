package query

import (
	"sync"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// Coordinator is the part of *txn.Coordinator that a Reader uses.
type Coordinator interface {
	Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult))
	ReadSettled(lists []kv.KeyList, done func(listIndex int, result txn.SettledResult))
	Scan(request txn.ScanRequest, done func(txn.ReadResult))
}

// Metadata is the part of *meta.Client that a Reader uses.
type Metadata interface {
	HoldSnapshot(snapshotTS keyspace.Timestamp, done func(error))
	GetClusterID() meta.ClusterID
	GetFirstTaggedTS() keyspace.Timestamp
	GetRoutes() (routes []keyspace.Route, version uint64)
}

// Config holds a Reader's dependencies.
type Config struct {
	Runtime loop.Runtime
	// Loop runs timers, and decodes large results, which would delay orders on a coordinator loop.
	Loop        loop.Loop
	Coordinator Coordinator
	Metadata    Metadata
}

// Reader implements the calls that read a snapshot. Only a read that allows staleness gets an answer that depends on its state.
type Reader struct {
	Config

	items         itemCache
	initialStocks initialStockCache
	// Loop owns these two.
	itemPolls     []itemPoll
	itemsPolledAt time.Duration

	holdMutex sync.Mutex
	heldTS    keyspace.Timestamp
	heldAt    time.Duration
}

const holdInterval = 10 * time.Second

// holdSnapshot keeps garbage collection behind a snapshot that is still being
// read (S13). A hold also covers every later snapshot. Timestamps may be any
// distance from this clock, so no snapshot is known to be too recent to need a hold.
func (r *Reader) holdSnapshot(snapshotTS keyspace.Timestamp) {
	now := r.Runtime.Now()
	r.holdMutex.Lock()
	isCovered := r.heldTS != 0 && r.heldTS <= snapshotTS && now-r.heldAt < holdInterval
	if !isCovered {
		r.heldTS, r.heldAt = snapshotTS, now
	}
	r.holdMutex.Unlock()
	if isCovered {
		return
	}
	r.Metadata.HoldSnapshot(snapshotTS, func(err error) {
		r.holdMutex.Lock()
		defer r.holdMutex.Unlock()
		if err != nil && r.heldTS == snapshotTS {
			r.heldTS = 0 // A hold that failed covers nothing, so the next read sends its own.
		}
	})
}
