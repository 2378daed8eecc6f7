package txn

import (
	"fmt"
	"sort"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// Restore writes the rows of a backup, outside any transaction: values at their CommitTS and counters at counterTS.
// It leaves existing keys as they are. rows and their bytes must not change until done.
func (c *Coordinator) Restore(rows []kv.Row, counterTS keyspace.Timestamp, done func(error)) {
	c.dispatch(func(w *worker) {
		r := &restoration{worker: w, rows: rows, counterTS: counterTS, commands: newJoin(1, done)}
		routes, _ := c.config.Directory.GetRoutes()
		// The last list has the rows beyond every route.
		rowIndexesByRoute := make([][]int32, len(routes)+1)
		for index := range rows {
			position := keyspace.GetPosition(rows[index].Key)
			route := sort.Search(len(routes), func(route int) bool { return routes[route].Range.End > position })
			rowIndexesByRoute[route] = append(rowIndexesByRoute[route], int32(index))
		}
		for _, rowIndexes := range rowIndexesByRoute {
			for len(rowIndexes) > 0 {
				rowIndexes = rowIndexes[r.sendList(rowIndexes):]
			}
		}
		r.commands.finishOne(nil)
	})
}

// restoration is one call of Restore.
type restoration struct {
	worker    *worker
	rows      []kv.Row
	counterTS keyspace.Timestamp
	commands  *join
	// scratch is where a list is built.
	scratch kv.RestoreList
}

func (r *restoration) getRow(index int32) kv.Row {
	row := r.rows[index]
	if row.Kind == kv.RowCounter {
		row.CommitTS = r.counterTS
	}
	return row
}

// sendList sends the first rows of rowIndexes in one command, and returns their number.
func (r *restoration) sendList(rowIndexes []int32) (rowCount int) {
	for r.scratch = r.scratch[:0]; rowCount < len(rowIndexes); rowCount++ {
		row := r.getRow(rowIndexes[rowCount])
		if !r.scratch.HasCapacity(&row) {
			break
		}
		r.scratch = r.scratch.Append(&row)
	}
	if rowCount <= 1 {
		r.sendRow(rowIndexes[0])
		return 1
	}
	r.commands.remaining++
	list := append([]byte(nil), r.scratch...)
	r.worker.send(&call{op: kv.OpRestoreList, key: r.rows[rowIndexes[0]].Key, value: list, done: func(result Result) {
		r.commands.finishOne(r.sendSkippedRows(result, rowIndexes[:rowCount]))
	}})
	return rowCount
}

// sendSkippedRows sends a command for each row that the result of a list names.
func (r *restoration) sendSkippedRows(result Result, rowIndexes []int32) error {
	if result.Err != nil {
		return result.Err
	}
	for skipped := wire.NewReader(result.Value); skipped.Len() > 0; {
		index := skipped.Uvarint()
		if skipped.Err() != nil || index >= uint64(len(rowIndexes)) {
			return fmt.Errorf("reply to a list of %d restored rows: %w", len(rowIndexes), wire.ErrMalformed)
		}
		r.sendRow(rowIndexes[index])
	}
	return nil
}

func (r *restoration) sendRow(index int32) {
	row := r.getRow(index)
	r.commands.remaining++
	r.worker.send(&call{op: kv.OpRestore, key: row.Key, value: row.Append(nil), done: func(result Result) {
		if result.Status == kv.StatusMismatch {
			result.Err = fmt.Errorf("restored row: %w", wire.ErrMalformed)
		}
		r.commands.finishOne(result.Err)
	}})
}
