package txn

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/wire"
)

// CollectGarbage makes every shard refuse timestamps below safePoint and settle
// its locks below it. Only then does it let them drop history (S13).
func (c *Coordinator) CollectGarbage(safePoint keyspace.Timestamp, done func(error)) {
	c.dispatch(func(w *worker) {
		w.sendToAllShards(kv.OpSetSafePoint, safePoint, func(err error) {
			if err != nil {
				done(err)
				return
			}
			w.sendToAllShards(kv.OpCollectGarbage, safePoint, done)
		})
	})
}

// sendToAllShards covers every position of every table. The directory only says
// where the tables are: progress follows the ranges in the shards' replies, so a
// split cannot hide keys.
func (w *worker) sendToAllShards(op kv.Op, safePoint keyspace.Timestamp, done func(error)) {
	routes, _ := w.config.Directory.GetRoutes()
	tables, err := listTables(routes)
	if err != nil {
		w.config.Directory.Refresh()
		done(err)
		return
	}
	all := newJoin(len(tables), done)
	for _, table := range tables {
		w.sendToRange(op, safePoint, table.Range(), all.finishOne)
	}
}

func listTables(routes []keyspace.Route) ([]keyspace.Table, error) {
	if len(routes) == 0 {
		return nil, fmt.Errorf("%w: the shard directory is empty", ErrUnavailable)
	}
	// Tables are numbered without gaps, so one that a stale directory lacks is still covered.
	var tables []keyspace.Table
	for table := routes[0].Range.Start.Table(); table <= routes[len(routes)-1].Range.Start.Table(); table++ {
		tables = append(tables, table)
	}
	return tables, nil
}

func (w *worker) sendToRange(op kv.Op, safePoint keyspace.Timestamp, keys keyspace.Range, done func(error)) {
	if keys.Start >= keys.End {
		done(nil)
		return
	}
	w.send(&call{op: op, key: keys.Start.Key(), timestamp: safePoint, done: func(result Result) {
		switch {
		case result.Err != nil:
			done(fmt.Errorf("garbage collection of %v: %w", keys, result.Err))
		case len(result.Value) != keyspace.PrefixSize:
			done(fmt.Errorf("garbage collection of %v: %w", keys, wire.ErrMalformed))
		default:
			w.sendToRange(op, safePoint, keyspace.Range{Start: keyspace.GetPosition(result.Value), End: keys.End}, done)
		}
	}})
}
