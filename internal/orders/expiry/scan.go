package expiry

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	expiryTickInterval = 200 * time.Millisecond
	// maxEstimatedTime covers the time until the next tick has its snapshot.
	maxEstimatedTime = 2 * expiryTickInterval
	// expiryCursorInterval bounds the expiries that a new leader reads again.
	expiryCursorInterval = 5 * time.Second
	// A load begins its lead before the horizon, and moves the horizon on by as much. It reads
	// every later deadline too, so the lead grows to loadLeadFactor times the last one's duration.
	minLoadLead, maxLoadLead = 5 * time.Second, time.Minute
	loadLeadFactor           = 4
	// While the queue has room, the lead doubles up to maxLongLead. Holds with a shorter timeout then need no load.
	maxLongLead = 150 * time.Second
	// maxQueuedKeyBytes bounds a shard's first tries. It holds about 1.5 million UUIDs.
	maxQueuedKeyBytes = 32 << 20
	// maxLongLeadKeyBytes bounds the first tries of all of a server's shards, as far as they need a long lead.
	maxLongLeadKeyBytes = 64 << 20
	// maxRetryKeyBytes bounds its retries, which accumulate while a shard that they need is down.
	maxRetryKeyBytes = 8 << 20
	// Each page takes two round trips, and a load in a large sale has up to a hundred. So a pass gains
	// a parallel part for each partInterval that it has run. A quick one keeps to one of its server's cores.
	partInterval = 250 * time.Millisecond
	maxPartCount = 8
)

var (
	pathExpiryLoaded   = coverage.NewPath("expiry_found_by_load")
	pathExpiryFollowed = coverage.NewPath("expiry_found_among_changes")
)

// shardExpiry expires the holds of one range. It queues those that fall due before a horizon, which is as far ahead
// as the queue's limit allows, and finds them with two scans: one follows new and changed orders, and one loads the
// stored orders whenever the horizon passes a deadline. So its memory is bounded whatever the hold timeout.
type shardExpiry struct {
	*Expirer
	keys      keyspace.Range
	isStopped bool
	// now is the latest fresh snapshot, which arrived at tickedAt.
	now      keyspace.Timestamp
	tickedAt time.Duration

	// Every held order that last changed by followedTS and falls due by loadedHorizon is queued.
	followedTS, loadedHorizon keyspace.Timestamp
	// horizon is above loadedHorizon while load runs.
	horizon keyspace.Timestamp
	// nextExpiry is a lower bound on the expiries above horizon, of the versions up to followedTS.
	// It spares the loads of empty windows.
	nextExpiry   keyspace.Timestamp
	follow, load expiryScan
	loadDuration time.Duration
	// longLead is zero at the start, and after the queue has been full.
	longLead time.Duration
	// minDroppedExpiry, unless zero, is a lower bound on the expiries of the retries that found no room. The next reload finds them.
	minDroppedExpiry keyspace.Timestamp
	reload           expiryScan

	// minSuspendedExpiry, unless zero, is the lowest expiry of the restored holds that the scans have skipped.
	minSuspendedExpiry keyspace.Timestamp

	stuckLocks

	cursorSentAt time.Duration
	expiryQueue
}

// expiryScan is one pass over the range. Each page uses the latest snapshot, so a pass may take any time.
type expiryScan struct {
	filter kv.ScanFilter
	// parts cover the keys that the pass has not read. There are none between passes.
	parts     []*scanPart
	startedAt time.Duration
	onFinish  func()
}

// scanPart is the keys from start to the position end. isWaiting is set while a page of it is being read.
type scanPart struct {
	start     []byte
	end       keyspace.Position
	isWaiting bool
}

func (e *shardExpiry) newScan(filter kv.ScanFilter, onFinish func()) expiryScan {
	whole := &scanPart{start: e.keys.Start.Key(), end: e.keys.End}
	return expiryScan{filter: filter, parts: []*scanPart{whole}, startedAt: e.runtime.Now(), onFinish: onFinish}
}

func (s *expiryScan) isRunning() bool { return len(s.parts) > 0 }

// advancePart moves part on to resumeKey, and halves it if the pass may have another part at now.
func (s *expiryScan) advancePart(part *scanPart, resumeKey []byte, now time.Duration) {
	if resumeKey == nil {
		if s.parts = slices.DeleteFunc(s.parts, func(each *scanPart) bool { return each == part }); !s.isRunning() {
			s.onFinish()
		}
		return
	}
	part.start = bytes.Clone(resumeKey)
	start := keyspace.GetPosition(resumeKey)
	if middle := start + (part.end-start)/2; middle > start && len(s.parts) < min(1+int((now-s.startedAt)/partInterval), maxPartCount) {
		s.parts = append(s.parts, &scanPart{start: middle.Key(), end: part.end})
		part.end = middle
	}
}

// postResult returns a callback for any loop, which runs task on the expirer's unless e has stopped.
func postResult[T any](e *shardExpiry, task func(T)) func(T) {
	return func(result T) {
		e.loop.Post(func() {
			if !e.isStopped {
				task(result)
			}
		})
	}
}

// tick advances the clock, and starts or repeats the scans.
func (e *shardExpiry) tick() {
	if e.isStopped {
		return
	}
	if !e.isOpen {
		handleState := postResult(e, func(state restore.ClusterState) {
			if !e.isOpen && state.Phase == restore.PhaseOpen {
				e.isOpen, e.suspendedTS = true, state.BackupTS
			}
			if e.isOpen {
				e.tick()
			} else {
				e.loop.After(expiryTickInterval, e.tick)
			}
		})
		e.tracker.GetClusterState(func(state restore.ClusterState, _ error) { handleState(state) })
		return
	}
	if e.pollResumption(); e.suspendedTS == 0 && e.minSuspendedExpiry != 0 || e.hasSettledLock && !e.load.isRunning() {
		e.replaceShard(e.keys, true) // Its first load finds the skipped holds.
		return
	}
	e.coordinator.Read(0, nil, postResult(e, func(fresh txn.ReadResult) {
		e.loop.After(expiryTickInterval, e.tick)
		if fresh.Err != nil {
			return
		}
		if e.now, e.tickedAt = fresh.SnapshotTS, e.runtime.Now(); !e.follow.isRunning() {
			e.moveHorizon()
			e.startFollowing()
		}
		e.scanPages(&e.follow)
		e.scanPages(&e.load)
		e.startReload()
		e.scanPages(&e.reload)
		e.expireDueOrders()
		e.sendCursor()
	}))
}

// estimateTimestamp returns what the oracle issues at elapsed after the last tick. It only decides when an order is read.
func (e *shardExpiry) estimateTimestamp(elapsed time.Duration) keyspace.Timestamp {
	return e.now + keyspace.Timestamp(min(elapsed, maxEstimatedTime).Milliseconds())<<keyspace.LogicalBits
}

func (e *shardExpiry) getShortLead() time.Duration {
	return min(max(loadLeadFactor*e.loadDuration, minLoadLead), maxLoadLead)
}

func (e *shardExpiry) getLongLeadLimit() int {
	return min(maxLongLeadKeyBytes/len(e.shards), maxQueuedKeyBytes)
}

// moveHorizon runs between two passes of follow, each of which must use one horizon.
func (e *shardExpiry) moveHorizon() {
	lead := max(e.getShortLead(), e.longLead)
	if e.load.isRunning() || e.horizon.Time().Sub(e.now.Time()) >= lead {
		return
	}
	horizon := keyspace.NewTimestamp(e.now.Time().Add(2 * lead))
	needsLoad, hasCapacity := e.nextExpiry <= horizon, e.firstTries.queuedBytes <= maxQueuedKeyBytes/2
	if needsLoad && !hasCapacity && e.horizon > e.now {
		return // A load would soon lower the horizon again.
	}
	if e.horizon = horizon; e.firstTries.queuedBytes <= e.getLongLeadLimit()/2 {
		e.longLead = min(2*lead, maxLongLead)
	}
	if !needsLoad {
		e.loadedHorizon = e.horizon
		return
	}
	e.nextExpiry = math.MaxUint64
	e.load = e.newScan(kv.ScanFilter{ExpiresAfter: e.loadedHorizon, ExpiresBy: e.horizon}, func() {
		e.loadedHorizon, e.loadDuration = e.horizon, e.runtime.Now()-e.load.startedAt
	})
}

func (e *shardExpiry) startFollowing() {
	passTS := e.now
	if e.followedTS == 0 {
		e.followedTS = passTS // The first load finds the earlier orders.
		return
	}
	filter := kv.ScanFilter{ChangedAfter: e.followedTS, ExpiresBy: e.horizon, IncludesFinished: true}
	e.follow = e.newScan(filter, func() { e.followedTS = passTS })
}

// startReload covers every order that has been tried, which may be just before it was due.
func (e *shardExpiry) startReload() {
	if !e.reload.isRunning() && e.minDroppedExpiry != 0 {
		filter := kv.ScanFilter{ExpiresAfter: e.minDroppedExpiry - 1, ExpiresBy: e.estimateTimestamp(maxEstimatedTime)}
		e.reload, e.minDroppedExpiry = e.newScan(filter, func() {}), 0
	}
}

// scanPages continues a pass. The next tick repeats it after a failure, or if the queue is full.
func (e *shardExpiry) scanPages(scan *expiryScan) {
	usage, maxBytes := &e.firstTries, maxQueuedKeyBytes
	if scan == &e.reload {
		usage, maxBytes = &e.retries, maxRetryKeyBytes
	}
	for _, part := range scan.parts {
		if !part.isWaiting && usage.queuedBytes < maxBytes {
			e.scanPage(scan, part, usage)
		}
	}
}

// scanPage reads the next page of part, and queues its orders under usage.
func (e *shardExpiry) scanPage(scan *expiryScan, part *scanPart, usage *expiryUsage) {
	part.isWaiting = true
	request := txn.ScanRequest{
		SnapshotTS:      e.now,
		Start:           part.start,
		End:             part.end.Key(),
		Limit:           e.limitScanRows(flow.MaxScanRows),
		Filter:          scan.filter,
		SkipsStuckLocks: true,
	}
	e.coordinator.Scan(request, postResult(e, func(page txn.ReadResult) {
		if part.isWaiting = false; page.Err != nil {
			return
		}
		e.recordSkippedLocks(page.SkippedLocks, scan == &e.follow && bytes.Equal(request.Start, e.keys.Start.Key()))
		var queueKey []byte
		for _, row := range page.Rows {
			queueKey = appendQueueKey(queueKey[:0], row)
			switch expiry, isHeld := schema.GetExpiry(row.Key, row.Value, row.CommitTS); {
			case !isHeld:
				e.removeFinished(queueKey, expiry)
			case e.suspendedTS != 0 && schema.GetPlacementTS(row) <= e.suspendedTS:
				e.minSuspendedExpiry = min(cmp.Or(e.minSuspendedExpiry, expiry), expiry)
			case expiry <= e.horizon || scan == &e.reload: // The horizon may have been lowered since the request.
				e.enqueue(queueKey, expiry, max(expiry, e.now), usage)
			}
		}
		e.lowerHorizon()
		if len(page.Rows) > 0 && scan == &e.load {
			pathExpiryLoaded.Record()
		} else if len(page.Rows) > 0 && scan == &e.follow {
			pathExpiryFollowed.Record()
		}
		if page.NextExpiry != 0 && scan != &e.reload {
			e.nextExpiry = min(e.nextExpiry, page.NextExpiry)
		}
		scan.advancePart(part, page.Resume, e.runtime.Now())
		e.scanPages(scan)
	}))
}

// lowerHorizon drops the latest deadlines from a full queue, so that the scans go on to find
// earlier ones. A later load finds them again. Only orders that are due keep the queue full.
func (e *shardExpiry) lowerHorizon() {
	shortHorizon := keyspace.NewTimestamp(e.now.Time().Add(2 * e.getShortLead()))
	for e.firstTries.queuedBytes >= e.getLongLeadLimit() {
		last := e.slots[len(e.slots)-1]
		if last.minExpiry <= e.now || last.minExpiry <= shortHorizon && e.firstTries.queuedBytes < maxQueuedKeyBytes {
			return
		}
		for keys := wire.NewReader(last.keys); keys.Len() > 0; {
			last.usage.queuedBytes -= len(keys.Bytes())
		}
		e.slots, e.longLead = slices.Delete(e.slots, len(e.slots)-1, len(e.slots)), 0
		e.horizon, e.nextExpiry = min(e.horizon, last.minExpiry-1), min(e.nextExpiry, last.minExpiry)
		for _, bound := range []*keyspace.Timestamp{&e.loadedHorizon, &e.load.filter.ExpiresBy, &e.follow.filter.ExpiresBy} {
			*bound = min(*bound, e.horizon)
		}
	}
}

// sendCursor records the progress in the shard. An order that is placed or extended after followedTS also falls due after it.
func (e *shardExpiry) sendCursor() {
	cursor := min(e.followedTS, e.loadedHorizon)
	for _, slot := range e.slots {
		cursor = min(cursor, slot.minExpiry-1)
	}
	for _, expiry := range [...]keyspace.Timestamp{e.minDroppedExpiry, e.minSuspendedExpiry, e.skipped.MinStartTS} {
		if expiry != 0 {
			cursor = min(cursor, expiry-1)
		}
	}
	if e.reload.isRunning() {
		cursor = min(cursor, e.reload.filter.ExpiresAfter)
	}
	if now := e.runtime.Now(); cursor != 0 && (e.cursorSentAt == 0 || now-e.cursorSentAt >= expiryCursorInterval) {
		e.cursorSentAt = now
		e.coordinator.SetExpiryCursor(e.keys, cursor, func(error) {}) // A later call covers a failure.
	}
}
