package txn

import (
	"bytes"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/router"
)

// snapshotRead is a Read or a Scan. It starts with a fresh timestamp, which is
// either its snapshot or the proof that the oracle has reached it (S11).
type snapshotRead struct {
	keys   [][]byte
	scan   *ScanRequest
	pushTS keyspace.Timestamp
	result ReadResult
	// missingRows counts the keys that have no answer yet.
	missingRows int
	done        func(ReadResult)
	// chargedKeyCount is the read's part of worker.readKeyCount.
	worker          *worker
	chargedKeyCount int
	sheddingGroup   router.SheddingGroup
}

// Read returns the rows of keys at snapshotTS, or at a fresh snapshot if that is
// zero.
func (c *Coordinator) Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(ReadResult)) {
	read := &snapshotRead{keys: keys, sheddingGroup: router.SheddingGroup{Weight: len(keys)}, result: ReadResult{SnapshotTS: snapshotTS}}
	c.dispatch(func(w *worker) { w.admitRead(read, len(keys), done) })
}

// Scan returns the next rows of a key range from one shard.
func (c *Coordinator) Scan(request ScanRequest, done func(ReadResult)) {
	read := &snapshotRead{scan: &request, result: ReadResult{SnapshotTS: request.SnapshotTS}}
	c.dispatch(func(w *worker) { w.admitScan(read, done) })
}

// startReads starts reads that own the timestamps after first, one each. Nothing
// commits at those, so all fresh ones can read at first and share their keys. pushTS
// is above them all (S18).
func (w *worker) startReads(reads []*snapshotRead, first, pushTS keyspace.Timestamp) {
	var shared map[string]*keyRead
	if len(reads) > 1 {
		shared = map[string]*keyRead{}
	}
	for i, read := range reads {
		read.pushTS = pushTS
		switch snapshotTS := read.result.SnapshotTS; {
		case snapshotTS > first:
			read.done(ReadResult{Err: fmt.Errorf("%w: snapshot_ts %d is above the oracle's timestamp %d", ErrSnapshotOutOfRange, snapshotTS, first)})
		case snapshotTS != 0:
			w.startRead(read, snapshotTS, nil)
		default:
			read.result.SnapshotTS = first + 1 + keyspace.Timestamp(i)
			w.startRead(read, first, shared)
		}
	}
}

func (w *worker) startRead(read *snapshotRead, snapshotTS keyspace.Timestamp, shared map[string]*keyRead) {
	if read.scan != nil {
		w.startScan(read, snapshotTS)
		return
	}
	read.result.Rows, read.missingRows = make([]kv.Row, len(read.keys)), len(read.keys)
	if len(read.keys) == 0 {
		read.done(read.result)
	}
	for i, key := range read.keys {
		started := shared[string(key)]
		if started == nil {
			started = &keyRead{key: key, snapshotTS: snapshotTS}
			kv.AppendPushTS(started.value[:0], read.pushTS)
			w.router.AllowShedding(w.router.Send(keyspace.GetPosition(key), started, 0, w.getDeadline()), &read.sheddingGroup)
			if shared != nil {
				shared[string(key)] = started
			}
		}
		started.receivers = append(started.receivers, rowReceiver{read, i})
	}
}

// keyRead is the router.Handler of one OpRead.
type keyRead struct {
	key        []byte
	snapshotTS keyspace.Timestamp
	value      [8]byte
	receivers  []rowReceiver
}

type rowReceiver struct {
	read  *snapshotRead
	index int
}

func (k *keyRead) AppendCommand(buffer []byte, id kv.RequestID, _ int) []byte {
	return kv.AppendCall(buffer, id, kv.OpRead, k.snapshotTS, k.key, k.value[:])
}

func (k *keyRead) Prefetch(int) {}

func (k *keyRead) HandleReply(_ int, reply *kv.Reply) {
	var row kv.Row
	err := getReadError(newResult(reply), k.snapshotTS)
	if err == nil {
		row, err = kv.DecodeRow(k.key, reply.Value)
	}
	for _, receiver := range k.receivers {
		read := receiver.read
		read.result.Rows[receiver.index] = row
		read.chargedKeyCount--
		read.worker.readKeyCount--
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
	w.send(&call{op: kv.OpScan, sheddingGroup: router.SheddingGroup{Weight: weight}, key: request.Start, timestamp: snapshotTS, value: kv.AppendPushTS(bounds.Encode(), read.pushTS), done: func(result Result) {
		var page kv.Page
		if read.result.Err = getReadError(result, snapshotTS); read.result.Err == nil {
			page, read.result.Err = kv.DecodePage(result.Value)
		}
		read.result.Rows, read.result.NextExpiry = page.Rows, result.CommitTS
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
