package replica

import (
	"errors"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

// DefaultScrubInterval is the default of Config.ScrubInterval.
const DefaultScrubInterval = 24 * time.Hour

// scrubRetryDelay follows a step that has failed. It is also the period of an idle scrubber's work.
const scrubRetryDelay = time.Second

var errStoreNotOpen = errors.New("the store is not open")

// scrubber reads the stores of a host in small steps, one at a time. The host loop owns it.
type scrubber struct {
	stores map[keyspace.ShardID]*scrubbedStore
	file   scrubFile
	// running is the store whose step, or the delay after it, is in progress.
	running *scrubbedStore
	// requestCount is the number of calls that have requested passes.
	requestCount  int
	readByteCount int64
	findings      []finding
	nextTime      time.Duration
	load          loadSample
}

// scrubbedStore is the scrubber's state of one replica.
type scrubbedStore struct {
	scrubRecord
	replica *replica
	size    int64
	// isDamaged excludes the store from scrubbing until it is replaced.
	isDamaged bool
	// isRequested reports that a verification or a repair waits for the current pass.
	isRequested bool
	// readFailureCount counts the consecutive steps that have met storage.ErrUnreadable.
	readFailureCount int
	retryTime        time.Duration
}

// superviseScrubbing runs on every tick.
func (h *Host) superviseScrubbing() {
	s, now := &h.scrubber, h.config.Runtime.Now()
	if now < s.nextTime {
		return
	}
	s.nextTime = now + scrubRetryDelay
	s.load.update(now, h.listReplicas())
	if h.loadScrubFile() {
		h.refreshScrubbedStores()
		h.saveScrubFile()
		h.startScrubStep()
	}
}

// refreshScrubbedStores follows the creation, the damage and the removal of replicas.
func (h *Host) refreshScrubbedStores() {
	s, now := &h.scrubber, h.config.Runtime.WallTime()
	former, oldestAge := s.stores, time.Duration(0)
	s.stores = map[keyspace.ShardID]*scrubbedStore{}
	for _, r := range h.listReplicas() {
		store := former[r.shard]
		if store == nil || store.replica != r {
			store = h.newScrubbedStore(r, former[r.registration.Parent])
		}
		state := r.getPublishedState()
		store.size, store.isDamaged = state.storeSize, state.damage != nil || state.isCorrupt()
		if store.isDamaged || store.VerifiedTime.After(now) {
			// Damage is not stored, so the next process must find it again. A time in the future is from another clock.
			store.makeDue(now, h.config.ScrubInterval)
		}
		store.isRequested = store.isRequested && !store.isDamaged
		s.stores[r.shard], oldestAge = store, max(oldestAge, now.Sub(store.VerifiedTime))
		h.updateFinding(store, state)
	}
	if s.running != nil && s.stores[s.running.Shard] != s.running {
		// The replica's loop has closed, and may have dropped the step.
		s.running = nil
	}
	scrubAgeRatio.Set(oldestAge.Seconds() / h.config.ScrubInterval.Seconds())
}

// newScrubbedStore continues from the stored record. Without one the store is due, unless it has the files of parent.
func (h *Host) newScrubbedStore(r *replica, parent *scrubbedStore) *scrubbedStore {
	store := &scrubbedStore{replica: r, scrubRecord: scrubRecord{Shard: r.shard, Replica: r.id}}
	if record, isStored := h.scrubber.file.findRecord(r.shard, r.id); isStored {
		store.scrubRecord = record
	} else if parent != nil {
		store.VerifiedTime, store.isRequested = parent.VerifiedTime, parent.isRequested || parent.isDamaged
	} else {
		store.makeDue(h.config.Runtime.WallTime(), h.config.ScrubInterval)
	}
	return store
}

func (h *Host) startScrubStep() {
	s := &h.scrubber
	if s.running != nil {
		return
	}
	step := h.planScrubStep()
	store, requestCount := step.store, s.requestCount
	if store == nil {
		return
	}
	if store.Cursor == (storage.VerifyCursor{}) {
		store.PassStartTime = h.config.Runtime.WallTime()
	}
	s.running = store
	r, cursor, isLastAttempt := store.replica, store.Cursor, store.readFailureCount >= maxReadFailureCount-1
	startTime := h.config.Runtime.Now()
	r.loop.Post(func() {
		r.verifyStep(cursor, step.byteLimit, isLastAttempt, func(progress storage.VerifyProgress, err error) {
			h.loop.Post(func() {
				s.readByteCount += progress.ByteCount
				scrubReadBytes.Add(float64(progress.ByteCount))
				// A request may have restarted the pass.
				if s.requestCount == requestCount {
					h.recordScrubStep(store, progress, err)
				}
				h.loop.After(max(step.getDuration(progress.ByteCount)-(h.config.Runtime.Now()-startTime), 0), func() {
					if s.running == store {
						s.running = nil
						h.startScrubStep()
					}
				})
			})
		})
	})
}

func (h *Host) recordScrubStep(store *scrubbedStore, progress storage.VerifyProgress, err error) {
	if err != nil {
		store.retryTime = h.config.Runtime.Now() + scrubRetryDelay<<min(store.readFailureCount, maxReadFailureCount)
		if errors.Is(err, storage.ErrUnreadable) {
			store.readFailureCount++
		}
		h.refreshScrubbedStores()
		return
	}
	store.Cursor, store.readFailureCount = progress.Next, 0
	if store.Cursor != (storage.VerifyCursor{}) {
		return
	}
	if r := store.replica; store.isRequested {
		r.loop.Post(func() { r.intactExpiry = r.config.Runtime.Now() + intactLifetime })
	}
	store.VerifiedTime, store.isRequested = store.PassStartTime, false
}

// verifyStep continues a pass over the store. A read error counts as damage only if isLastAttempt.
func (r *replica) verifyStep(
	cursor storage.VerifyCursor, byteLimit int64, isLastAttempt bool, done func(storage.VerifyProgress, error),
) {
	r.operations.enqueue(func(finish func()) {
		var progress storage.VerifyProgress
		if r.store == nil {
			// A replica that awaits its first snapshot has no files, and one that is being removed needs none.
			var err error
			if !r.isNew && r.phase < phaseExcluded {
				err = errStoreNotOpen
			}
			done(progress, err)
			finish()
			return
		}
		r.runInBackground(func() (err error) {
			progress, err = r.store.Verify(cursor, byteLimit)
			return err
		}, func(err error) {
			switch {
			case errors.Is(err, storage.ErrCorrupt), errors.Is(err, storage.ErrUnreadable) && isLastAttempt:
				r.recordDamage(err)
			case err != nil:
				r.logger.Warn("scrubbing cannot read the store; retrying", "error", err)
			}
			done(progress, err)
			finish()
		})
	})
}
