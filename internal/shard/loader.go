package shard

import (
	"github.com/jorvik-market/jorvik/internal/mvcc"
	"github.com/jorvik-market/jorvik/internal/prefetch"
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
}

// queueLoad takes over the caller's pin of row.
func (l *leader) queueLoad(row *mvcc.Row, r *request) {
	l.queuedLoads = append(l.queuedLoads, load{row, *r})
}

func (l *leader) startLoad() {
	if l.isLoading || len(l.queuedLoads) == 0 {
		return
	}
	batch := l.queuedLoads
	l.queuedLoads, l.isLoading = l.spareLoads, true
	keys := make([][]byte, len(batch))
	for i := range batch {
		keys[i] = batch[i].Key
	}
	loadedRows.Add(float64(len(keys)))
	reader := l.machine.NewReader(keys)
	var histories []mvcc.History
	l.readInBackground(func() (err error) {
		histories, err = reader.Load()
		return err
	}, func() {
		for i := range batch {
			if ahead := i + prefetch.GroupSize/2; ahead < len(batch) {
				prefetch.Object(batch[ahead].row)
				prefetch.Bytes(batch[ahead].EncodedLock)
			}
			loaded := &batch[i]
			loaded.row.SetHistory(&histories[i])
			l.evaluateOrQueue(loaded.row, &loaded.request)
			l.evaluator.Unpin(loaded.row)
		}
		clear(batch)
		l.spareLoads, l.isLoading = batch[:0], false
	})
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
