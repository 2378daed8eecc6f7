package shard

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

// A row can be 300 times the size of its key, so these bound what reads hold (journal/memory.md).
const (
	maxRunningKeyCount = 2048
	maxPartKeyCount    = 512
	// A full page is about 256 of the largest orders.
	maxRunningScanCount = 8
	// A list mostly waits for one read of the disk.
	maxRunningListCount, maxListRowCount = 24, 128
	// These bound the memory that a leader keeps for its rounds.
	maxSpareCount, maxSpareReadCount = 3, 1024
)

// readQueue holds the reads that have passed the barrier. From then on the applied
// state has every commit at or below their snapshots, however late they run.
type readQueue struct {
	queuedReads     []read
	runningKeyCount int
	// Scans have their own queues and limits, because one can take as long as thousands of key reads. Lists are short ones within a position.
	scans, lists scanQueue
	// A counter at an old snapshot costs all its later commits, so equal reads share one row while it is being read.
	runningRows map[rowID]runningRow
	// A scan that outlasts the router's resend is not run again. Its reply answers both.
	runningScans map[scanID]struct{}
	// spareReads are empty slices for the reads of later rounds.
	spareReads [][]read
	// encodedRow is scratch space.
	encodedRow []byte
}

type scanQueue struct {
	queued       []read
	runningCount int
}

func (q *scanQueue) add(r *read) {
	if len(q.queued) <= flow.MaxQueuedLoads {
		q.queued = append(q.queued, *r)
	}
}

type rowID struct {
	key        string
	snapshotTS keyspace.Timestamp
	// The row of a read that skips a lock may lack a commit of its snapshot, so no other read shares it.
	skipsStuckLocks bool
}

func (r *read) getRowID() rowID { return rowID{string(r.Key), r.StartTS, r.bounds.SkipsStuckLocks} }

type scanID struct {
	client     client
	requestID  kv.RequestID
	snapshotTS keyspace.Timestamp
}

// runningRow is one row of a background task, whose receivers may still grow.
type runningRow struct {
	receivers *[]rowReceiver
	index     int
}

type rowReceiver struct {
	read     *read
	rowIndex int
}

// executeReads takes over reads, and adds the rows that need no disk to replies. The router repeats those that find their queue full.
func (l *leader) executeReads(reads []read, replies *outbox) {
	hasKeyRoom := len(l.queuedReads) <= flow.MaxQueuedLoads
	for group := range slices.Chunk(reads, mvcc.GroupSize) {
		l.prefetchRows(group)
		for i := range group {
			switch r := &group[i]; {
			case r.isScanOfOnePosition() && r.bounds.Limit <= maxListRowCount:
				l.lists.add(r)
			case r.Op == kv.OpScan:
				l.scans.add(r)
			case r.Op == kv.OpReadSettled:
				l.answerSettledRead(r, replies)
			case !l.answerFromMemory(r, replies) && hasKeyRoom:
				l.queuedReads = append(l.queuedReads, *r)
			}
		}
	}
	if len(reads) > 0 && cap(reads) <= maxSpareReadCount && len(l.spareReads) < maxSpareCount {
		clear(reads)
		l.spareReads = append(l.spareReads, reads[:0])
	}
	l.startQueuedReads()
}

func (l *leader) prefetchRows(group []read) {
	keys := make([][]byte, 0, mvcc.GroupSize)
	for i := range group {
		if group[i].Op == kv.OpRead {
			prefetch.Bytes(group[i].Key)
			keys = append(keys, group[i].Key)
		}
	}
	l.machine.PrefetchReads(keys)
}

// answerFromMemory leaves expired reads and large rows to the queue, which drops the first and bounds the messages of the second.
func (l *leader) answerFromMemory(r *read, replies *outbox) (isAnswered bool) {
	if l.hasExpired(r) {
		return false
	}
	row, isKnown := l.machine.ReadInMemory(r.Key, r.StartTS)
	if !isKnown || len(row.Value) > flow.MaxSmallValueSize/2 {
		return false
	}
	l.encodedRow = row.Append(l.encodedRow[:0])
	l.addReadReply(replies, r, &kv.Reply{Value: l.encodedRow})
	return true
}

// hasExpired reports a read that the router has sent again, if its caller still waits.
func (l *leader) hasExpired(r *read) bool { return l.now-r.receivedAt > waiterTimeout }

func (l *leader) startQueuedReads() {
	for len(l.queuedReads) > 0 && l.runningKeyCount < maxRunningKeyCount {
		if part := l.takeReads(&l.queuedReads, maxPartKeyCount); len(part) > 0 {
			l.executeKeyReads(part)
		}
	}
	l.startQueuedScans(&l.lists, maxRunningListCount)
	l.startQueuedScans(&l.scans, maxRunningScanCount)
}

func (l *leader) startQueuedScans(queue *scanQueue, maxRunningCount int) {
	for len(queue.queued) > 0 && queue.runningCount < maxRunningCount {
		if part := l.takeReads(&queue.queued, 1); len(part) > 0 {
			l.executeScan(queue, &part[0])
		}
	}
}

// takeReads drops the expired reads at the head of queue, and removes and returns up to maxCount others.
func (l *leader) takeReads(queue *[]read, maxCount int) []read {
	reads := *queue
	for len(reads) > 0 && l.hasExpired(&reads[0]) {
		reads[0], reads = read{}, reads[1:]
	}
	part := reads[:min(len(reads), maxCount)]
	if *queue = reads[len(part):]; len(*queue) == 0 {
		*queue = nil // An empty slice would keep the requests' messages.
	}
	return part
}

func (l *leader) executeKeyReads(reads []read) {
	keys, snapshots := make([][]byte, 0, len(reads)), make([]keyspace.Timestamp, 0, len(reads))
	receivers, ids := make([]rowReceiver, 0, len(reads)), make([]rowID, 0, len(reads))
	for i := range reads {
		id := reads[i].getRowID()
		row, isRunning := l.runningRows[id]
		if !isRunning || len(*row.receivers) >= maxPartKeyCount {
			row = runningRow{&receivers, len(keys)}
			l.runningRows[id], ids = row, append(ids, id)
			keys, snapshots = append(keys, reads[i].Key), append(snapshots, id.snapshotTS)
		}
		*row.receivers = append(*row.receivers, rowReceiver{&reads[i], row.index})
	}
	if l.runningKeyCount += len(reads); len(keys) == 0 {
		return
	}
	reader := l.machine.NewReader(keys)
	var rows []kv.Row
	l.runRead(func() (err error) {
		rows, err = reader.Read(snapshots)
		return err
	}, func(replies *outbox) {
		for _, id := range ids {
			delete(l.runningRows, id)
		}
		var encoded []byte
		for _, receiver := range receivers {
			encoded = rows[receiver.rowIndex].Append(encoded[:0])
			l.addReadReply(replies, receiver.read, &kv.Reply{Value: encoded})
		}
		l.runningKeyCount -= len(receivers)
	})
}

func (l *leader) executeScan(queue *scanQueue, r *read) {
	id := scanID{r.client, r.ID, r.StartTS}
	if _, isRunning := l.runningScans[id]; isRunning {
		return
	}
	l.runningScans[id] = struct{}{}
	scanner := l.machine.NewScanner(r.Key, r.bounds)
	var reply kv.Reply
	queue.runningCount++
	l.runRead(func() (err error) {
		reply.Value, reply.CommitTS, err = scanner.Scan(r.StartTS)
		if filter := &r.bounds.Filter; (filter.SummarySeed != 0 || filter.SummaryGroup != "") && err == nil {
			reply.Value, err = l.machine.service.summarizePage(reply.Value, filter)
		}
		return err
	}, func(replies *outbox) {
		reply.Value = r.skippedLocks.Append(reply.Value)
		l.addReadReply(replies, r, &reply)
		delete(l.runningScans, id)
		queue.runningCount--
	})
}

func (l *leader) runRead(work func() error, addReplies func(*outbox)) {
	l.readInBackground(work, func() {
		var replies outbox
		addReplies(&replies)
		replies.send(l)
		l.startQueuedReads()
	})
}
