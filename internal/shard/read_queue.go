package shard

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/flow"
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// A row can be 300 times the size of its key, so these bound what reads hold (journal/memory.md).
const (
	maxRunningKeyCount = 2048
	maxPartKeyCount    = 512
	// scanKeyCount of the largest orders are about a full page.
	scanKeyCount = 256
)

// readQueue holds the reads that have passed the barrier. From then on the applied
// state has every commit at or below their snapshots, however late they run.
type readQueue struct {
	queuedReads     []read
	runningKeyCount int
	// A counter at an old snapshot costs all its later commits, so equal reads share one row while it is being read.
	runningRows map[rowID]runningRow
}

type rowID struct {
	key        string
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

// executeReads takes over reads. The router repeats those that find the queue full.
func (l *leader) executeReads(reads []read) {
	if len(l.queuedReads) == 0 {
		l.queuedReads = reads
	} else if len(l.queuedReads) <= flow.MaxQueuedLoads {
		l.queuedReads = append(l.queuedReads, reads...)
	}
	l.startQueuedReads()
}

func (l *leader) startQueuedReads() {
	for len(l.queuedReads) > 0 && l.runningKeyCount < maxRunningKeyCount {
		if l.now-l.queuedReads[0].receivedAt > waiterTimeout {
			// If its caller still waits, the router has sent it again.
			l.queuedReads[0], l.queuedReads = read{}, l.queuedReads[1:]
			continue
		}
		part := l.queuedReads[:min(len(l.queuedReads), maxPartKeyCount)]
		if scanIndex := slices.IndexFunc(part, func(r read) bool { return r.Op == kv.OpScan }); scanIndex >= 0 {
			part = part[:max(scanIndex, 1)]
		}
		if l.queuedReads = l.queuedReads[len(part):]; len(l.queuedReads) == 0 {
			l.queuedReads = nil // An empty slice would keep the requests' messages.
		}
		if part[0].Op == kv.OpScan {
			l.executeScan(&part[0])
		} else {
			l.executeKeyReads(part)
		}
	}
}

func (l *leader) executeKeyReads(reads []read) {
	keys, snapshots := make([][]byte, 0, len(reads)), make([]keyspace.Timestamp, 0, len(reads))
	receivers := make([]rowReceiver, 0, len(reads))
	for i := range reads {
		id := rowID{string(reads[i].Key), reads[i].StartTS}
		row, isRunning := l.runningRows[id]
		if !isRunning || len(*row.receivers) >= maxPartKeyCount {
			row = runningRow{&receivers, len(keys)}
			l.runningRows[id] = row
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
	}, func(replies *outbox) (keyCount int) {
		for i, key := range keys {
			delete(l.runningRows, rowID{string(key), snapshots[i]})
		}
		var encoded []byte
		for _, receiver := range receivers {
			encoded = rows[receiver.rowIndex].Append(encoded[:0])
			l.addReadReply(replies, receiver.read, kv.Reply{Value: encoded})
		}
		return len(receivers)
	})
}

func (l *leader) executeScan(r *read) {
	scanner := l.machine.NewScanner()
	var reply kv.Reply
	l.runningKeyCount += scanKeyCount
	l.runRead(func() error {
		page, err := scanner.Scan(r.Key, r.bounds, r.StartTS)
		reply = kv.Reply{Value: page.Encode(), CommitTS: page.NextExpiry}
		return err
	}, func(replies *outbox) (keyCount int) {
		l.addReadReply(replies, r, reply)
		return scanKeyCount
	})
}

// runRead subtracts the result of addReplies from runningKeyCount.
func (l *leader) runRead(work func() error, addReplies func(*outbox) (keyCount int)) {
	l.readInBackground(work, func() {
		var replies outbox
		l.runningKeyCount -= addReplies(&replies)
		replies.send(l)
		l.startQueuedReads()
	})
}
