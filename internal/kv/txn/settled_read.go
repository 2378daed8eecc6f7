package txn

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/router"
)

// SettledResult is the answer to one list of a ReadSettled.
type SettledResult struct {
	Err error
	// FreshTS was issued after the call began. No row has a higher snapshot.
	FreshTS keyspace.Timestamp
	// Rows is an encoded kv.SettledRow for each key.
	Rows []byte
}

// ReadSettled reads keys without waiting for any lock, each at the newest snapshot that allows it (S40). Each list must
// have keys, which should be of one shard. done is called once for each, so an unavailable shard delays no other.
func (c *Coordinator) ReadSettled(lists []kv.KeyList, done func(listIndex int, result SettledResult)) {
	c.dispatch(func(w *worker) {
		read := &snapshotRead{}
		w.admitRead(read, len(lists), func(fresh ReadResult) {
			for index, list := range lists {
				if fresh.Err != nil {
					done(index, SettledResult{Err: fresh.Err})
					continue
				}
				w.send(&call{
					op: kv.OpReadSettled, key: list.GetFirstKey(), timestamp: fresh.SnapshotTS, value: list.Encode(read.pushTS),
					sheddingGroup: router.SheddingGroup{Weight: 1},
					done:          func(result Result) { done(index, SettledResult{result.Err, fresh.SnapshotTS, result.Value}) },
				})
			}
		})
	})
}
