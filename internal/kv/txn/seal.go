package txn

import (
	"errors"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// ErrSealLost reports a shard whose log has lost a seal that it had acknowledged.
var ErrSealLost = errors.New("the shard has lost a part of its log")

// Seal waits until every attempt up to sealTS has settled in the shards of keys, and then logs that in each of
// them. An attempt that began by sealTS and has yet to lock a key becomes classic, so sealTS should not be recent.
// It fails with ErrSealLost at a shard whose last seal is below previousTS.
func (c *Coordinator) Seal(keys keyspace.Range, previousTS, sealTS keyspace.Timestamp, done func(error)) {
	c.dispatch(func(w *worker) {
		w.sendToRange(kv.OpCloseOldAttempts, sealTS, keys, func(err error) {
			if err != nil {
				done(err)
				return
			}
			w.sendValueToRange(kv.OpSeal, sealTS, wire.AppendUint64(nil, previousTS), keys, done)
		})
	})
}
