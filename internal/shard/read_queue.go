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
	// A counter at an old snapshot costs all its later commits, so equal reads share one row.
	type rowID struct {
		key        string
		snapshotTS keyspace.Timestamp
	}
	keys, snapshots := make([][]byte, 0, len(reads)), make([]keyspace.Timestamp, 0, len(reads))
	rowIndexes, indexByID := make([]int, len(reads)), make(map[rowID]int, len(reads))
	for i := range reads {
		id := rowID{string(reads[i].Key), reads[i].StartTS}
		index, isShared := indexByID[id]
		if !isShared {
			index, indexByID[id] = len(keys), len(keys)
			keys, snapshots = append(keys, reads[i].Key), append(snapshots, id.snapshotTS)
		}
		rowIndexes[i] = index
	}
	reader := l.machine.NewReader(keys)
	var rows []kv.Row
	l.runRead(len(reads), func() (err error) {
		rows, err = reader.Read(snapshots)
		return err
	}, func(replies *outbox) {
		var encoded []byte
		for i := range reads {
			encoded = rows[rowIndexes[i]].Append(encoded[:0])
			l.addReadReply(replies, &reads[i], kv.Reply{Value: encoded})
		}
	})
}

func (l *leader) executeScan(r *read) {
	scanner := l.machine.NewScanner()
	var reply kv.Reply
	l.runRead(scanKeyCount, func() error {
		page, err := scanner.Scan(r.Key, r.bounds, r.StartTS)
		reply = kv.Reply{Value: page.Encode(), CommitTS: page.NextExpiry}
		return err
	}, func(replies *outbox) { l.addReadReply(replies, r, reply) })
}

func (l *leader) runRead(keyCount int, work func() error, addReplies func(*outbox)) {
	l.runningKeyCount += keyCount
	l.readInBackground(work, func() {
		var replies outbox
		addReplies(&replies)
		replies.send(l)
		l.runningKeyCount -= keyCount
		l.startQueuedReads()
	})
}
