package txn

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// CollectGarbage makes every shard of tables, which must be all that exist, refuse
// timestamps below safePoint and settle its locks below it. Only then does it let
// them drop history (S13).
func (c *Coordinator) CollectGarbage(tables []keyspace.Table, safePoint keyspace.Timestamp, done func(error)) {
	c.dispatch(func(w *worker) {
		sendToAllShards := func(op kv.Op, done func(error)) {
			all := newJoin(len(tables), done)
			for _, table := range tables {
				w.sendToRange(op, safePoint, table.Range(), all.finishOne)
			}
		}
		sendToAllShards(kv.OpSetSafePoint, func(err error) {
			if err != nil {
				done(err)
				return
			}
			sendToAllShards(kv.OpCollectGarbage, done)
		})
	})
}

// sendToRange advances by the ranges in the shards' replies, and not by the
// directory, so a split cannot hide keys.
func (w *worker) sendToRange(op kv.Op, timestamp keyspace.Timestamp, keys keyspace.Range, done func(error)) {
	w.sendValueToRange(op, timestamp, nil, keys, done)
}

func (w *worker) sendValueToRange(op kv.Op, timestamp keyspace.Timestamp, value []byte, keys keyspace.Range, done func(error)) {
	if keys.Start >= keys.End {
		done(nil)
		return
	}
	w.send(&call{op: op, key: keys.Start.Key(), timestamp: timestamp, value: value, done: func(result Result) {
		switch {
		case result.Err != nil:
			done(fmt.Errorf("range %v: %w", keys, result.Err))
		case op == kv.OpSeal && result.Status == kv.StatusMismatch:
			done(ErrSealLost)
		case len(result.Value) != keyspace.PrefixSize:
			done(fmt.Errorf("range %v: %w", keys, wire.ErrMalformed))
		default:
			w.sendValueToRange(op, timestamp, value, keyspace.Range{Start: keyspace.GetPosition(result.Value), End: keys.End}, done)
		}
	}})
}
