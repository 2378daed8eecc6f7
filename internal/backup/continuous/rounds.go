package continuous

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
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
	// A base is due once the changes cost a restore as much as the last base, and at least minChangeCost.
	// An object costs its size, or minObjectCost.
	minChangeCost = 16 << 30
	minObjectCost = 256 << 10
)

// chain is a sequence of adjacent windows that starts with a base.
type chain struct {
	ClusterID meta.ClusterID `json:",omitzero"`
	// The windows cover the timestamps from StartTS to EndTS, which are zero until the first is chosen.
	StartTS, EndTS keyspace.Timestamp `json:",omitzero"`
	// BaseTS is that of the last complete base, and PendingBaseTS that of the one being written. Either may be zero.
	BaseTS, PendingBaseTS keyspace.Timestamp `json:",omitzero"`
	// ChangeCost is that of the windows after both.
	BaseCost, ChangeCost int64 `json:",omitzero"`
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
}

// jobHealth describes the unfinished round, or the pending base.
type jobHealth struct {
	// lastError is empty unless a step has failed.
	lastError  string
	progressAt time.Duration
}

func startRounds(c *coordinator) *rounds {
	r := &rounds{scope: c.derive(), coordinator: c, service: c.service, record: &c.record}
	r.work, r.round.progressAt = r.derive(), r.service.Runtime.Now()
	if chain := &r.record.Chain; chain.StartTS != 0 && chain.ClusterID != r.service.Metadata.GetClusterID() {
		r.restartChain("an accepted loss has changed the cluster's history")
	} else {
		r.startBase()
		r.startRound()
	}
	r.holdHistory()
	return r
}

func (r *rounds) getError() string { return cmp.Or(r.round.lastError, r.base.lastError) }

// recordFailure logs only the first failure of a round or a base.
func (r *rounds) recordFailure(health *jobHealth, err error) {
	failureCount.Inc()
	if health.lastError == "" {
		r.service.Logger.Warn("a step of the continuous backup failed, and is retried", "error", getErrorMessage(err))
	}
	health.lastError = getErrorMessage(err)
}

// holdHistory keeps the safe point below what the backup has yet to write.
func (r *rounds) holdHistory() {
	r.after(holdInterval, r.holdHistory)
	lagGauge.Set(r.coordinator.getLag().Seconds())
	switch chain := &r.record.Chain; {
	case chain.StartTS == 0:
	case r.isStalled(&r.round) || chain.PendingBaseTS != 0 && r.isStalled(&r.base):
		r.restartChain("it has made no progress for " + r.service.MaxOutage.String())
	default:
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

// restartChain leaves a gap in the recoverable times.
func (r *rounds) restartChain(cause string) {
	r.service.Logger.Warn("the continuous backup needs a new base, because " + cause)
	r.work.cancel()
	r.work, r.nextRound, r.record.Chain, r.base.lastError = r.derive(), nil, chain{}, ""
	r.coordinator.saveRecord(r.work, r.startRound)
}

func (r *rounds) getTimestamp(within scope, done func(keyspace.Timestamp, error)) {
	respond := bindResult(within, done)
	r.service.Coordinator.Read(0, nil, func(result txn.ReadResult) { respond(result.SnapshotTS, result.Err) })
}

// startRound takes its timestamp only once the destination answers, so one window covers a whole outage.
func (r *rounds) startRound() {
	r.nextRound = nil
	startedAt, target := r.service.Runtime.Now(), r.record.destination
	finish := func(err error) {
		delay := r.service.RoundInterval - (r.service.Runtime.Now() - startedAt)
		if err != nil {
			r.recordFailure(&r.round, err)
		} else if r.round.lastError = ""; r.isHurried {
			delay = 0
		}
		r.nextRound = r.work.after(max(delay, 0), r.startRound)
	}
	var bases []keyspace.Timestamp
	knownBaseTS := r.record.Chain.BaseTS
	r.service.useStore(r.work, target.URL, func(ctx context.Context, store objectstore.Store) (err error) {
		if err = archive.CheckID(ctx, store, target.BackupID); err == nil {
			bases, err = archive.ListBases(ctx, store)
		}
		return err
	}, func(err error) {
		if err != nil {
			finish(err)
		} else if knownBaseTS == 0 || r.observeBases(bases) {
			r.extendChain(finish)
		}
	})
}

// observeBases follows a prune, and reports whether the chain still has a base.
func (r *rounds) observeBases(bases []keyspace.Timestamp) (hasBase bool) {
	index, _ := slices.BinarySearch(bases, r.record.Chain.StartTS)
	if hasBase = index < len(bases); hasBase {
		r.record.RecoverableFromTS = bases[index]
	} else {
		r.record.RecoverableFromTS, r.record.RecoverableUntilTS = 0, 0
		r.restartChain("its bases have been deleted")
	}
	return hasBase
}

func (r *rounds) extendChain(done func(error)) {
	r.getTimestamp(r.work, func(untilTS keyspace.Timestamp, err error) {
		if err != nil {
			done(err)
			return
		}
		r.work.after(settleDelay, func() {
			current := &r.record.Chain
			if current.StartTS == 0 {
				*current = chain{ClusterID: r.service.Metadata.GetClusterID(), StartTS: untilTS}
				r.round.progressAt = r.service.Runtime.Now()
				r.finishWindow(untilTS, done)
				return
			}
			r.runWindowJob(archive.Window{AfterTS: current.EndTS, UntilTS: untilTS}, &r.round, func(objects []archive.Object) {
				current.ChangeCost += computeCost(objects)
				r.finishWindow(untilTS, done)
			})
		})
	})
}

func (r *rounds) finishWindow(untilTS keyspace.Timestamp, done func(error)) {
	chain := &r.record.Chain
	if chain.EndTS = untilTS; chain.PendingBaseTS == 0 && r.isBaseDue() {
		chain.PendingBaseTS, chain.ChangeCost = untilTS, 0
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
	r.base.progressAt = r.service.Runtime.Now()
	r.runWindowJob(archive.Window{UntilTS: chain.PendingBaseTS}, &r.base, func(objects []archive.Object) {
		if chain.BaseTS == 0 {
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
		if done(); r.onSaved != nil {
			r.onSaved()
		}
	})
}

// awaitPresent calls done once a timestamp from after the call is recoverable.
func (r *rounds) awaitPresent(within scope, done func()) {
	r.getTimestamp(within, func(presentTS keyspace.Timestamp, err error) {
		if err != nil {
			return
		}
		r.isHurried, r.onSaved = true, within.guard(func() {
			if r.record.RecoverableUntilTS >= presentTS {
				done()
			}
		})
		if r.nextRound != nil {
			r.nextRound.Stop()
			r.startRound()
		}
	})
}
