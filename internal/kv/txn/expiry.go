package txn

import (
	"errors"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// ErrCommitDeadline means that the commit_ts of a transaction had reached its CommitDeadline. A recovery
// may have committed a fast one below that deadline, which a fresh read of its primary shows.
var ErrCommitDeadline = errors.New("commit_ts has reached the transaction's deadline")

// hasMissedDeadline is the test that a coordinator and a recovery share. A zero deadline is none.
func hasMissedDeadline(commitTS, deadline keyspace.Timestamp) bool {
	return deadline != 0 && commitTS >= deadline
}

// SetExpiryCursor tells the shards of keys, which must lie within it, that no pending
// key has or will have an expiry at or below cursor.
func (c *Coordinator) SetExpiryCursor(keys keyspace.Range, cursor keyspace.Timestamp, done func(error)) {
	c.dispatch(func(w *worker) { w.sendToRange(kv.OpSetExpiryCursor, cursor, keys, done) })
}
