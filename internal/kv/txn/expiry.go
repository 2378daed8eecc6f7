package txn

import (
	"errors"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// ErrCommitDeadline means that a transaction was rolled back, because its commit_ts had reached its CommitDeadline.
var ErrCommitDeadline = errors.New("commit_ts has reached the transaction's deadline")

// SetExpiryCursor tells the shards of keys, which must lie within it, that no pending
// key has or will have an expiry at or below cursor.
func (c *Coordinator) SetExpiryCursor(keys keyspace.Range, cursor keyspace.Timestamp, done func(error)) {
	c.dispatch(func(w *worker) { w.sendToRange(kv.OpSetExpiryCursor, cursor, keys, done) })
}
