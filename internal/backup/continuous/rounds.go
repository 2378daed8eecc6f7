package continuous

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

const (
	// settleDelay is the age of a timestamp when it is sealed. A seal makes the open attempts up to it classic.
	settleDelay = time.Second
	// holdInterval is the period of the hold on the safe point, and of the lag's metric.
	holdInterval = time.Second
	// stallSaveInterval is the longest time for which a running backup does not save its record.
	stallSaveInterval = 4 * time.Second
	// A base is due once the changes cost a restore as much as the last base, and at least minChangeCost.
	// An object costs its size, or minObjectCost.
	minChangeCost = 16 << 30
	minObjectCost = 256 << 10
)

// chain is a sequence of adjacent windows that starts with a base.
type chain struct {
	// ClusterID is set only in a record of release c7968569.
	ClusterID meta.ClusterID `json:",omitzero"`
	// The windows cover the timestamps from StartTS to EndTS, which are zero until the first is chosen.
	StartTS, EndTS keyspace.Timestamp `json:",omitzero"`
	// PendingEndTS ends the window that is being written, or is zero. The next leadership writes the same one, so the windows never fork.
	PendingEndTS keyspace.Timestamp `json:",omitzero"`
	// BaseTS is that of the last complete base, and PendingBaseTS that of the one being written. Either may be zero.
	BaseTS, PendingBaseTS keyspace.Timestamp `json:",omitzero"`
	// BaseToken is that of the claim of the window that ends with the pending base, or zero.
	BaseToken uint64 `json:",omitzero"`
	// ChangeCost is that of the windows after both.
	BaseCost, ChangeCost int64         `json:",omitzero"`
	Round, Base          savedProgress `json:",omitzero"`
}

func computeCost(objects []archive.Object) (cost int64) {
	for index := range objects {
		cost += max(objects[index].Size, minObjectCost)
	}
	return cost
}

// rounds extends the record's chain by one window at a time, and writes its bases meanwhile.
type rounds struct {
	scope
	coordinator *coordinator
	service     *Service
	record      *record
	// work ends when the chain is given up.
	work scope
	// nextRound is nil during a round.
	nextRound loop.Timer
	// isHurried starts each round at once, and onSaved, unless nil, follows each step.
	isHurried   bool
	onSaved     func()
	round, base jobHealth
	// extendedAt is when the last window was finished, and checkFailureCount counts the failed rounds since.
	extendedAt        time.Duration
	checkFailureCount int
	// windowDuration is that of the last window's job, and roundStartedAt when the last round's prefetch began.
	windowDuration, roundStartedAt time.Duration
	// prefetched is the start of the next round, or nil.
	prefetched *roundPrefetch
	// presentTS is the oracle's last answer, or zero, and presentAt when it came.
	presentTS keyspace.Timestamp
	presentAt time.Duration
	// isEndVerified is set once this leadership has found nothing of another history in the archive.
	isEndVerified bool
}

func startRounds(c *coordinator) *rounds {
	r := &rounds{scope: c.derive(), coordinator: c, service: c.service, record: &c.record}
	r.work, r.extendedAt = r.derive(), r.service.Runtime.Now()
	if duration := r.record.RoundDuration; duration > r.service.RoundInterval { // The first check would time out on each voter in turn.
		r.service.dispatcher.timeouts[kindManifest].observe(min(duration, maxStopTimeout/stopRoundCount), r.extendedAt)
	}
	switch known := &r.record.Lineage; {
	case r.isHalted():
	case known.ClusterID != r.service.Metadata.GetClusterID():
		r.halt(fmt.Sprintf("it was started by cluster %s, whose ID `declare-lost --accept-loss` has changed since", known.ClusterID))
	default:
		r.startWork()
	}
	r.holdHistory()
	r.updateLag()
	return r
}

// startWork continues from the record.
func (r *rounds) startWork() {
	chain, now := &r.record.Chain, r.service.Runtime.Now()
	r.round, r.base = newJobHealth(&chain.Round, now), newJobHealth(&chain.Base, now)
	r.extendedAt = r.round.savedAt
	r.startRound()
	if r.record.Lineage.LastClaim.Position == 0 { // Release c7968569 may have forked the archive.
		r.auditChain()
	} else {
		r.work.after(minAuditPause, r.auditChain)
	}
}

// holdHistory keeps the safe point below what the backup has yet to write.
func (r *rounds) holdHistory() {
	r.after(holdInterval, r.holdHistory)
	switch chain := &r.record.Chain; {
	case chain.StartTS == 0:
	case r.isStalled(&r.round) || chain.PendingBaseTS != 0 && r.isStalled(&r.base):
		r.restartChain("it has made no progress for " + r.service.MaxOutage.String())
	default:
		r.saveStalls()
		heldTS := cmp.Or(chain.PendingBaseTS, chain.EndTS)
		r.service.Metadata.HoldSnapshot(heldTS, r.work.bindError(func(err error) {
			if errors.Is(err, meta.ErrSnapshotExpired) && heldTS == cmp.Or(chain.PendingBaseTS, chain.EndTS) {
				r.restartChain("the safe point has passed it")
			}
		}))
	}
}

func (r *rounds) isStalled(health *jobHealth) bool {
	return r.service.Runtime.Now()-health.progressAt > r.service.MaxOutage
}

// saveStalls lets the next leadership go on counting towards MaxOutage.
func (r *rounds) saveStalls() {
	chain, now := &r.record.Chain, r.service.Runtime.Now()
	if chain.Round.Stall = now - r.round.savedAt; chain.PendingBaseTS != 0 {
		chain.Base.Stall = now - r.base.savedAt
	}
	if now-r.coordinator.savedAt >= stallSaveInterval {
		r.coordinator.saveRecord(r.work, func() {})
	}
}

// restartChain leaves a gap in the recoverable times.
func (r *rounds) restartChain(cause string) {
	r.service.Logger.Warn("the continuous backup needs a new base, because " + cause)
	r.work.cancel()
	r.work, r.nextRound, r.prefetched, r.record.Chain, r.base.lastError = r.derive(), nil, nil, chain{}, ""
	r.coordinator.saveRecord(r.work, func() {
		r.startRound()
		r.auditChain()
	})
}

// requireBase gives up the recoverable times, but not the chain. Its next window makes a base due.
func (r *rounds) requireBase(cause string) {
	r.service.Logger.Warn("the continuous backup needs a new base, because " + cause)
	failureCount.Inc()
	r.record.RecoverableFromTS, r.record.RecoverableUntilTS, r.record.Chain.BaseTS = 0, 0, 0
}

func getTimestamp(s *Service, within scope, done func(keyspace.Timestamp, error)) {
	respond := bindResult(within, done)
	s.Coordinator.Read(0, nil, func(result txn.ReadResult) { respond(result.SnapshotTS, result.Err) })
}

// startRound uses its timestamp only if the destination answers, so one window covers a whole outage.
func (r *rounds) startRound() {
	r.nextRound = nil
	isResumed, prefetched := r.record.Chain.PendingEndTS != 0, r.prefetched
	if prefetched == nil || r.service.Runtime.Now()-prefetched.startedAt > maxPrefetchAge {
		prefetched = r.prefetchRound(r.isEndVerified && r.checkFailureCount == 0 && !isResumed)
	}
	r.prefetched, r.roundStartedAt = nil, prefetched.startedAt
	finish := func(err error) {
		duration := r.service.Runtime.Now() - prefetched.startedAt
		if err == nil && r.round.lastError == "" {
			r.record.RoundDuration = duration
		}
		delay := r.service.RoundInterval - duration
		if err != nil { // The next attempt asks another server.
			r.recordFailure(&r.round, err)
			delay = min(delay, getRetryDelay(r.checkFailureCount))
			r.checkFailureCount++
		} else if r.round.lastError, r.checkFailureCount = "", 0; r.isHurried || isResumed {
			delay = 0
		}
		r.nextRound = r.work.after(max(delay, 0), r.startRound)
	}
	r.round.setWait("the destination")
	prefetched.awaitCheck(func(_ struct{}, err error) {
		switch {
		case err != nil:
			finish(err)
		case !r.isHalted():
			if !r.isEndVerified {
				r.isEndVerified = true
				r.startBase()
			}
			r.extendChain(prefetched.awaitEnd, finish)
		}
	})
}

// runCheck follows a prune, and halts the backup if another history has written. Until the first
// success it looks at the whole end of the archive, so that old disks and copies write nothing.
func (r *rounds) runCheck(within scope, done func(error)) {
	sent, baseTS := new(check), r.record.Chain.BaseTS
	if !r.isEndVerified {
		sent.LastClaim = new(r.record.Lineage.LastClaim)
	}
	r.coordinator.runManifestTask(within, task{Check: sent}, func(result *taskResult, err error) {
		lastTS := r.record.Lineage.LastClaim.UntilTS
		switch {
		case err != nil || r.isHalted() || sent.LastClaim != nil && r.isEndVerified: // The last may have seen this leadership's own writes.
		case result.Conflict != "":
			r.halt(result.Conflict)
		case len(result.Bases) > 0 && slices.Max(result.Bases) > lastTS:
			r.halt(archive.NewOtherWriterError(slices.Max(result.Bases)).Error())
		case r.record.RecoverableUntilTS != 0 && baseTS == r.record.Chain.BaseTS:
			r.observeBases(result.Bases)
		}
		done(err)
	})
}

// observeBases follows a prune.
func (r *rounds) observeBases(bases []keyspace.Timestamp) {
	if r.record.RecoverableFromTS = r.record.findRemainingBase(bases); r.record.RecoverableFromTS == 0 {
		r.requireBase("its bases have been deleted")
	}
}

// selectEnd returns a timestamp that is settleDelay old. Once the oracle has left its millisecond, it is the last of that
// one. A restore of the latest time would otherwise lack commits that a later restore of the same time has.
func (r *rounds) selectEnd(done func(keyspace.Timestamp, error)) {
	getTimestamp(r.service, r.work, func(untilTS keyspace.Timestamp, err error) {
		if lastTS := r.record.Lineage.LastClaim.UntilTS; err == nil && untilTS <= lastTS {
			err = fmt.Errorf("the destination has changes until %s, which is ahead of this cluster's clock", archive.FormatTime(lastTS))
		}
		if err != nil {
			done(0, err)
			return
		}
		r.work.after(settleDelay, func() {
			getTimestamp(r.service, r.work, func(presentTS keyspace.Timestamp, err error) {
				if lastTS := archive.GetLastOfMillisecond(untilTS.Time(), untilTS.GetBand()); err == nil && lastTS < presentTS {
					untilTS = max(untilTS, lastTS)
				}
				done(untilTS, nil)
			})
		})
	})
}

func (r *rounds) extendChain(selectEnd func(func(keyspace.Timestamp, error)), done func(error)) {
	current := &r.record.Chain
	if untilTS := current.PendingEndTS; untilTS != 0 {
		finishTiming := r.schedulePrefetch()
		r.runWindowJob(archive.Window{AfterTS: current.EndTS, UntilTS: untilTS}, &r.round, func(objects []archive.Object) {
			finishTiming()
			current.ChangeCost += computeCost(objects)
			r.finishWindow(untilTS, done)
		})
		return
	}
	r.round.setWait("a timestamp")
	selectEnd(func(untilTS keyspace.Timestamp, err error) {
		switch {
		case err != nil:
			done(err)
		case current.StartTS == 0:
			current.StartTS = untilTS
			r.finishWindow(untilTS, done)
		default:
			current.PendingEndTS = untilTS
			r.extendChain(selectEnd, done)
		}
	})
}

func (r *rounds) finishWindow(untilTS keyspace.Timestamp, done func(error)) {
	chain := &r.record.Chain
	r.extendedAt = r.service.Runtime.Now()
	r.round.recordSavedProgress(nil, r.extendedAt)
	r.round.setWait("the metadata group")
	if chain.EndTS, chain.PendingEndTS = untilTS, 0; chain.PendingBaseTS == 0 && r.isBaseDue() {
		if chain.PendingBaseTS, chain.ChangeCost, chain.BaseToken = untilTS, 0, 0; untilTS > chain.StartTS {
			chain.BaseToken = r.record.Lineage.LastClaim.Token
		}
		r.base.recordSavedProgress(nil, r.extendedAt)
		r.startBase()
	}
	r.saveProgress(func() { done(nil) })
}

func (r *rounds) isBaseDue() bool {
	chain := &r.record.Chain
	isOld := chain.EndTS.Time().Sub(chain.BaseTS.Time()) >= r.service.BaseInterval
	return chain.BaseTS == 0 || isOld && chain.ChangeCost > 0 || chain.ChangeCost >= max(chain.BaseCost, minChangeCost)
}

// startBase writes the pending base, if there is one.
func (r *rounds) startBase() {
	chain := &r.record.Chain
	if chain.PendingBaseTS == 0 {
		return
	}
	r.runWindowJob(archive.Window{UntilTS: chain.PendingBaseTS}, &r.base, func(objects []archive.Object) {
		if r.base.recordSavedProgress(nil, r.service.Runtime.Now()); chain.BaseTS == 0 {
			r.record.RecoverableFromTS = chain.PendingBaseTS
		}
		chain.BaseTS, chain.PendingBaseTS, chain.BaseCost, r.base.lastError = chain.PendingBaseTS, 0, computeCost(objects), ""
		r.service.Logger.Info("the continuous backup has a new base", "time", archive.FormatTime(chain.BaseTS), "object_count", len(objects))
		r.saveProgress(func() {})
	})
}

func (r *rounds) saveProgress(done func()) {
	if chain := &r.record.Chain; chain.BaseTS != 0 {
		r.record.RecoverableUntilTS = chain.EndTS
	}
	r.coordinator.saveRecord(r.work, func() {
		done()
		r.notifySaved()
	})
}

func (r *rounds) notifySaved() {
	if r.onSaved != nil {
		r.onSaved()
	}
}

// awaitPresent calls done once a timestamp from after the call is recoverable, or the backup has halted.
func (r *rounds) awaitPresent(within scope, done func()) {
	if r.isHalted() {
		done()
		return
	}
	getTimestamp(r.service, within, func(presentTS keyspace.Timestamp, err error) {
		if err != nil {
			within.retry(0, func() { r.awaitPresent(within, done) })
			return
		}
		r.isHurried, r.onSaved = true, within.guard(func() {
			if r.record.RecoverableUntilTS >= presentTS || r.isHalted() {
				done()
			}
		})
		if r.nextRound != nil {
			r.nextRound.Stop()
			r.startRound()
		}
	})
}
