package expiry

import (
	"cmp"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// skippingCoordinator keeps one order's stuck lock from delaying its batch. That order's transaction waits, and compares the record.
type skippingCoordinator struct{ *txn.Coordinator }

func (c skippingCoordinator) Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	c.ReadPastStuckLocks(snapshotTS, keys, done)
}

// stuckLocks remembers the locks that the scans have skipped. Each may still commit below their snapshots, and then
// falls due after its start_ts. So the cursor stays below that, and the scans start again from it once a lock has settled.
type stuckLocks struct {
	// skipped has the highest count and the lowest start_ts of all pages.
	skipped        kv.SkippedLocks
	hasSettledLock bool
}

// recordSkippedLocks takes those of a page. isComplete says that they are those of the whole range.
func (s *stuckLocks) recordSkippedLocks(page kv.SkippedLocks, isComplete bool) {
	if isComplete && s.skipped.Count > 0 && (page.Count < s.skipped.Count || page.MinStartTS > s.skipped.MinStartTS) {
		s.hasSettledLock = true
	}
	if page.Count > 0 {
		s.skipped = kv.SkippedLocks{Count: max(s.skipped.Count, page.Count), MinStartTS: min(cmp.Or(s.skipped.MinStartTS, page.MinStartTS), page.MinStartTS)}
	}
}
