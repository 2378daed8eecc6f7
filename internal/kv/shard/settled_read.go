package shard

import (
	"slices"
	"sort"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

const (
	// A busy leader remembers at least the arrivals of the last second.
	arrivalSpacing  = 2 * time.Millisecond
	minArrivalCount = 512
	// readerMemory is how long after a read a leader expects the next one.
	readerMemory = 250 * time.Millisecond
)

var pathSettledBelowLock = coverage.NewPath("settled_read_below_lock")

// settledReads serves OpReadSettled, which waits for no lock. It reads each key at the newest snapshot
// of any read that arrived before all of the key's locks, so that none of them commits at or below it (S40).
type settledReads struct {
	// arrivals ascend in both fields. Any of them may be forgotten.
	arrivals      []readArrival
	lastArrivalAt time.Duration
	// settleAllUntil is readerMemory after the last OpReadSettled. Until then every stale lock counts as blocking.
	settleAllUntil time.Duration
	// listedKeys is scratch space.
	listedKeys [][]byte
}

// readArrival says that the locks above lastSlot commit above snapshotTS (S11).
type readArrival struct {
	lastSlot   kv.LockSlot
	snapshotTS keyspace.Timestamp
}

// observeRead makes every later lock commit above snapshotTS, and remembers that.
func (l *leader) observeRead(snapshotTS, pushTS keyspace.Timestamp) {
	l.evaluator.Floors.ObserveRead(snapshotTS, pushTS)
	count := len(l.arrivals)
	if l.settleAllUntil == 0 || count > 0 && (snapshotTS <= l.arrivals[count-1].snapshotTS || l.now-l.lastArrivalAt < arrivalSpacing) {
		return
	}
	if count == 2*minArrivalCount {
		l.arrivals = slices.Delete(l.arrivals, 0, minArrivalCount)
	}
	l.arrivals, l.lastArrivalAt = append(l.arrivals, readArrival{l.evaluator.GetLastSlot(), snapshotTS}), l.now
}

// findSnapshotBefore returns the highest remembered snapshot above which the locks from slot on commit, or zero.
func (l *leader) findSnapshotBefore(slot kv.LockSlot) keyspace.Timestamp {
	count := sort.Search(len(l.arrivals), func(i int) bool { return l.arrivals[i].lastSlot >= slot })
	if count == 0 {
		return 0
	}
	return l.arrivals[count-1].snapshotTS
}

// startSettledRead chooses the snapshot of each key. The rows are read after the barrier.
func (l *leader) startSettledRead(r *request) {
	keys, pushTS, err := r.DecodeKeyList(l.listedKeys[:0])
	defer clear(keys)
	if l.listedKeys = keys; err != nil {
		l.refuseInvalid(r)
		return
	}
	l.settleAllUntil = l.now + readerMemory
	l.trackOvertakenLocks(true)
	l.observeRead(r.StartTS, pushTS)
	snapshots := make([]keyspace.Timestamp, 0, len(keys))
	var locks [mvcc.GroupSize]*mvcc.Lock
	for group := range slices.Chunk(keys, mvcc.GroupSize) {
		l.evaluator.FindOldestLocks(group, &locks)
		for i, key := range group {
			snapshots = append(snapshots, l.chooseSettledSnapshot(key, locks[i], r.StartTS))
		}
	}
	for first, end := 0, 1; first < len(keys); end++ {
		if end == len(keys) || keyspace.GetPosition(keys[end]) != keyspace.GetPosition(keys[first]) {
			for lowest := slices.Min(snapshots[first:end]); first < end; first++ {
				snapshots[first] = lowest
			}
		}
	}
	l.addToRound(&read{request: *r, settledSnapshots: snapshots})
}

func (l *leader) chooseSettledSnapshot(key []byte, oldestLock *mvcc.Lock, maxTS keyspace.Timestamp) keyspace.Timestamp {
	switch {
	case !l.machine.keys.Contains(keyspace.GetPosition(key)), kv.FindCounterKey(key) != nil: // Another key may have its lock.
		return 0
	case oldestLock == nil:
		return maxTS
	default:
		pathSettledBelowLock.Record()
		return min(l.findSnapshotBefore(oldestLock.Slot), maxTS)
	}
}

// answerSettledRead leaves out the rows that need the disk, are large, or are below the safe point (S11).
func (l *leader) answerSettledRead(r *read, replies *outbox) {
	keys, _, _ := r.DecodeKeyList(l.listedKeys[:0])
	defer clear(keys)
	encoded, snapshots := l.encodedRow[:0], r.settledSnapshots
	for group := range slices.Chunk(keys, mvcc.GroupSize) {
		l.machine.PrefetchReads(group)
		for i, key := range group {
			var settled kv.SettledRow
			if snapshots[i] >= max(l.machine.SafePoint(), 1) && l.machine.keys.Contains(keyspace.GetPosition(key)) {
				if row, isKnown := l.machine.ReadInMemory(key, snapshots[i]); isKnown && len(row.Value) <= flow.MaxSmallValueSize/2 {
					settled = kv.SettledRow{SnapshotTS: snapshots[i], Row: row}
				}
			}
			encoded = settled.Append(encoded)
		}
		snapshots = snapshots[len(group):]
	}
	l.encodedRow = encoded
	replies.add(l, &r.request, &kv.Reply{Status: kv.StatusOK, Value: encoded})
}
