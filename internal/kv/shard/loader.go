package shard

import (
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

// A large batch is read in up to maxLoadPartCount parts at once. One thread reads
// about 65,000 uncached rows a second (journal/scale.md).
const (
	maxLoadPartCount = 4
	minLoadPartSize  = 256
	// maxLoadCount bounds a batch, whose rows may all be large orders.
	maxLoadCount = 4096
)

// loader reads the histories of rows in the background, one batch at a time so
// that a key's commands keep their order. A row is pinned before it is read,
// so nothing can change it unseen.
type loader struct {
	queuedLoads, spareLoads []load
	isLoading               bool
}

type load struct {
	row *mvcc.Row
	request
	// readsRow is false if an earlier load reads the same row.
	readsRow bool
}

// queueLoad takes over the caller's pin of row.
func (l *leader) queueLoad(row *mvcc.Row, r *request) {
	l.queuedLoads = append(l.queuedLoads, load{row, *r, !row.IsLoadQueued})
	row.IsLoadQueued = true
	if r.Op.IsPrewrite() {
		row.QueuedPrewriteCount++
	}
}

// mayOvertakePrewrite reports whether r must pass through the load queue even if row is loaded.
// A secondary's rollback leaves no record, so a queued prewrite would take its lock afterwards.
func mayOvertakePrewrite(row *mvcc.Row, r *request) bool {
	return r.Op == kv.OpRollbackSecondary && row.QueuedPrewriteCount > 0
}

func (l *leader) startLoad() {
	if l.isLoading || len(l.queuedLoads) == 0 {
		return
	}
	batch := l.queuedLoads
	l.queuedLoads, l.isLoading = l.spareLoads, true
	if len(batch) > maxLoadCount {
		batch, l.queuedLoads = batch[:maxLoadCount:maxLoadCount], batch[maxLoadCount:]
	}
	keys := make([][]byte, 0, len(batch))
	for i := range batch {
		if batch[i].readsRow {
			keys = append(keys, batch[i].row.Key())
		}
	}
	loadedRows.Add(float64(len(keys)))
	histories := make([][]mvcc.History, min(max(len(keys)/minLoadPartSize, 1), maxLoadPartCount))
	remainingCount := len(histories)
	for part := range histories {
		reader := l.machine.NewReader(keys[part*len(keys)/len(histories) : (part+1)*len(keys)/len(histories)])
		l.readInBackground(func() (err error) {
			histories[part], err = reader.Load()
			return err
		}, func() {
			if remainingCount--; remainingCount == 0 {
				l.finishLoad(batch, histories)
			}
		})
	}
}

// finishLoad evaluates batch. The rows that it has read have the concatenated histories.
func (l *leader) finishLoad(batch []load, histories [][]mvcc.History) {
	for index := range batch {
		if ahead := index + prefetch.GroupSize/2; ahead < len(batch) {
			prefetch.Object(batch[ahead].row)
			prefetch.Bytes(batch[ahead].Encoded)
		}
		loaded := &batch[index]
		if loaded.readsRow {
			loaded.row.SetHistory(&histories[0][0])
			if histories[0] = histories[0][1:]; len(histories[0]) == 0 {
				histories = histories[1:]
			}
		}
		if loaded.Op.IsPrewrite() {
			loaded.row.QueuedPrewriteCount--
		}
		l.evaluateOrQueue(loaded.row, &loaded.request)
		l.evaluator.Unpin(loaded.row)
	}
	clear(batch)
	l.spareLoads, l.isLoading = batch[:0], false
}

// readInBackground runs work off the loop and then, if still leading, done. A
// replica that cannot read its data stops serving.
func (l *leader) readInBackground(work func() error, done func()) {
	var err error
	l.machine.loop.Background(func() { err = work() }, func() {
		if err == nil {
			l.run(done)
		} else if !l.isStopped {
			l.machine.group.Fail(err)
		}
	})
}
