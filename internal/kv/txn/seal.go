package txn

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// Seal waits until every attempt up to sealTS has settled in the shards of keys, and then logs that in each of
// them. An attempt that began by sealTS and has yet to lock a key becomes classic, so sealTS should not be recent.
func (c *Coordinator) Seal(keys keyspace.Range, sealTS keyspace.Timestamp, done func(error)) {
	c.dispatch(func(w *worker) {
		w.sendToRange(kv.OpCloseOldAttempts, sealTS, keys, func(err error) {
			if err != nil {
				done(err)
				return
			}
			w.sendToRange(kv.OpSeal, sealTS, keys, done)
		})
	})
}
