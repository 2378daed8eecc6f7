package txn

import (
	"bytes"
	"fmt"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/router"
)

// snapshotRead is a Read or a Scan. It needs an issued timestamp, which is either its
// snapshot or the proof that the oracle has reached it (S11).
type snapshotRead struct {
	keys   [][]byte
	scan   *ScanRequest
	pushTS keyspace.Timestamp
	result ReadResult
	// missingRows counts the keys that have no answer yet.
	missingRows int
	done        func(ReadResult)
	// chargedKeyCount is the read's part of openKeyCount, which belongs to its worker.
	openKeyCount                               *int
	chargedKeyCount                            int
	sheddingGroup                              router.SheddingGroup
	hasStarted, precedesWrite, skipsStuckLocks bool
	// readTS is the snapshot of the commands, at which the rows are those of result.SnapshotTS.
	readTS keyspace.Timestamp
	// nextReceivers links, for each key, the later reads that share its reply. It is nil if there are none.
	nextReceivers []rowReceiver
}

// readState is what a worker's reads share.
type readState struct {
	// lastPushTS is the highest push_ts of all workers.
	lastPushTS *atomic.Uint64
	// unprovenReads have a snapshot, and start with the first reply of the oracle that is above it.
	unprovenReads []*snapshotRead
	// sharedReads is the scratch space of startReads. Its key is the hash of a row's key.
	sharedReads map[uint64]rowReceiver
}

// Read returns the rows of keys at snapshotTS, or at a fresh snapshot if that is
// zero.
func (c *Coordinator) Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(ReadResult)) {
	c.startKeyRead(&snapshotRead{keys: keys, result: ReadResult{SnapshotTS: snapshotTS}}, done)
}

// ReadForWrite is Read for the rows that a write depends on. It has its own limit.
func (c *Coordinator) ReadForWrite(snapshotTS keyspace.Timestamp, keys [][]byte, done func(ReadResult)) {
	c.startKeyRead(&snapshotRead{keys: keys, result: ReadResult{SnapshotTS: snapshotTS}, precedesWrite: true}, done)
}

// ReadPastStuckLocks is Read with kv.AppendStuckLockFlag.
func (c *Coordinator) ReadPastStuckLocks(snapshotTS keyspace.Timestamp, keys [][]byte, done func(ReadResult)) {
	c.startKeyRead(&snapshotRead{keys: keys, result: ReadResult{SnapshotTS: snapshotTS}, skipsStuckLocks: true}, done)
}

func (c *Coordinator) startKeyRead(read *snapshotRead, done func(ReadResult)) {
	read.sheddingGroup.Weight = len(read.keys)
	c.dispatch(func(w *worker) { w.admitRead(read, len(read.keys), done) })
}

// Scan returns the next rows of a key range from one shard.
func (c *Coordinator) Scan(request ScanRequest, done func(ReadResult)) {
	read := &snapshotRead{scan: &request, result: ReadResult{SnapshotTS: request.SnapshotTS}}
	c.dispatch(func(w *worker) { w.admitScan(read, done) })
}

// queueRead asks the oracle only for a fresh snapshot, or for one above every push_ts so far.
func (w *worker) queueRead(read *snapshotRead) {
	if snapshotTS := read.result.SnapshotTS; snapshotTS != 0 {
		if pushTS := keyspace.Timestamp(w.lastPushTS.Load()); snapshotTS < pushTS {
			w.startRead(read, snapshotTS, pushTS, false)
			return
		}
		w.unprovenReads = append(w.unprovenReads, read)
	}
	w.waiting.reads = append(w.waiting.reads, read)
}

// startReads starts reads that own the timestamps after first, one each. Nothing
// commits at those, so all fresh ones can read at first and share their keys. pushTS
// is above them all (S18).
func (w *worker) startReads(reads []*snapshotRead, first, pushTS keyspace.Timestamp) {
	for last := w.lastPushTS.Load(); last < uint64(pushTS) && !w.lastPushTS.CompareAndSwap(last, uint64(pushTS)); {
		last = w.lastPushTS.Load()
	}
	unproven := w.unprovenReads
	w.unprovenReads = nil
	for _, read := range unproven {
		switch {
		case read.hasStarted:
		case read.result.SnapshotTS <= first:
			w.startRead(read, read.result.SnapshotTS, pushTS, false)
		default:
			w.unprovenReads = append(w.unprovenReads, read)
		}
	}
	for i, read := range reads {
		switch snapshotTS := read.result.SnapshotTS; {
		case read.hasStarted:
		case snapshotTS != 0:
			read.fail(fmt.Errorf("%w: snapshot_ts %d is above the oracle's timestamp %d", ErrSnapshotOutOfRange, snapshotTS, first))
		default:
			read.result.SnapshotTS = first + 1 + keyspace.Timestamp(i)
			w.startRead(read, first, pushTS, len(reads) > 1 && !read.skipsStuckLocks)
		}
	}
	if len(w.sharedReads) > maxSharedReadCount {
		w.sharedReads = nil
	}
	clear(w.sharedReads)
}

// maxSharedReadCount bounds the map that a worker keeps and clears.
const maxSharedReadCount = 512

// fail ends a read that waits for the oracle.
func (r *snapshotRead) fail(err error) {
	if !r.hasStarted {
		r.hasStarted = true
		r.done(ReadResult{Err: err})
	}
}

func (w *worker) startRead(read *snapshotRead, snapshotTS, pushTS keyspace.Timestamp, isShared bool) {
	if read.hasStarted, read.pushTS = true, pushTS; read.scan != nil {
		w.startScan(read, snapshotTS)
		return
	}
	read.result.Rows, read.missingRows = make([]kv.Row, len(read.keys)), len(read.keys)
	if len(read.keys) == 0 {
		read.done(read.result)
	}
	read.readTS = snapshotTS
	for i, key := range read.keys {
		if read.result.Rows[i].Key = key; !isShared || !w.joinKeyRead(key, rowReceiver{read, i}) {
			w.router.AllowShedding(w.router.Send(keyspace.GetPosition(key), read, i, w.getDeadline()), &read.sheddingGroup)
		}
	}
}

// rowReceiver is one key of a read.
type rowReceiver struct {
	read  *snapshotRead
	index int
}

func (r rowReceiver) getNext() rowReceiver {
	if r.read.nextReceivers == nil {
		return rowReceiver{}
	}
	return r.read.nextReceivers[r.index]
}

func (r rowReceiver) setNext(next rowReceiver) {
	if r.read.nextReceivers == nil {
		r.read.nextReceivers = make([]rowReceiver, len(r.read.keys))
	}
	r.read.nextReceivers[r.index] = next
}

// joinKeyRead reports whether added will get the reply to an earlier read of key.
func (w *worker) joinKeyRead(key []byte, added rowReceiver) (hasJoined bool) {
	if w.sharedReads == nil {
		w.sharedReads = map[uint64]rowReceiver{}
	}
	hash := xxhash.Sum64(key)
	last := w.sharedReads[hash]
	w.sharedReads[hash] = added
	if hasJoined = last.read != nil && bytes.Equal(last.read.keys[last.index], key); hasJoined {
		last.setNext(added)
	}
	return hasJoined
}

// AppendCommand implements router.Handler for the OpRead of the key at index.
func (r *snapshotRead) AppendCommand(buffer []byte, id kv.RequestID, index int) []byte {
	var value [9]byte
	return kv.AppendCall(buffer, id, kv.OpRead, r.readTS, r.keys[index], kv.AppendStuckLockFlag(kv.AppendPushTS(value[:0], r.pushTS), r.skipsStuckLocks))
}

// Prefetch implements router.Handler.
func (r *snapshotRead) Prefetch(index int) {
	prefetch.Object(&r.result.Rows[index])
	prefetch.Ahead(r.nextReceivers, index)
}

// HandleReply implements router.Handler.
func (r *snapshotRead) HandleReply(index int, reply *kv.Reply) {
	var row kv.Row
	err := getReadError(newResult(reply), r.readTS)
	if err == nil {
		row, err = kv.DecodeRow(r.result.Rows[index].Key, reply.Value)
	}
	for receiver := (rowReceiver{r, index}); receiver.read != nil; receiver = receiver.getNext() {
		read := receiver.read
		read.result.Rows[receiver.index] = row
		read.chargedKeyCount--
		*read.openKeyCount--
		if err != nil {
			read.result.Err = err
		}
		if read.missingRows--; read.missingRows == 0 {
			read.done(read.result)
		}
	}
}

func (w *worker) startScan(read *snapshotRead, snapshotTS keyspace.Timestamp) {
	request := read.scan
	if bytes.Compare(request.Start, request.End) >= 0 {
		read.done(read.result)
		return
	}
	bounds := kv.ScanBounds{End: request.End, Limit: request.Limit, IncludeFences: request.IncludeFences, Filter: request.Filter}
	// A bulk scan never waits through an outage, because it would keep the scans of other shards queued.
	weight := 1 + request.Limit*flow.MaxOutageWeight/flow.MinBulkScanRows
	value := kv.AppendStuckLockFlag(kv.AppendPushTS(bounds.Encode(), read.pushTS), request.SkipsStuckLocks)
	group := router.SheddingGroup{Weight: weight}
	w.send(&call{op: kv.OpScan, sheddingGroup: group, key: request.Start, timestamp: snapshotTS, value: value, done: func(result Result) {
		var page kv.Page
		if read.result.Err = getReadError(result, snapshotTS); read.result.Err == nil {
			page, read.result.Err = kv.DecodePage(result.Value)
		}
		read.result.Rows, read.result.NextExpiry, read.result.SkippedLocks = page.Rows, result.CommitTS, page.SkippedLocks
		if bytes.Compare(page.Resume, request.End) < 0 {
			read.result.Resume = page.Resume
		}
		read.done(read.result)
	}})
}

func getReadError(result Result, snapshotTS keyspace.Timestamp) error {
	if result.Status == kv.StatusBelowSafePoint {
		return fmt.Errorf("%w: snapshot_ts %d is older than the retention window", ErrSnapshotOutOfRange, snapshotTS)
	}
	return result.Err
}
