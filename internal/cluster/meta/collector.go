package meta

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// collector chooses the safe point (S13). It measures age in timers.Elapsed, so neither a jump of the wall
// clock nor a stop of the cluster expires a snapshot early. Its periods are replicated, with every hold.
type collector struct {
	// periods covers at least the last retention, oldest first.
	periods []retentionPeriod
	// safePoint includes a proposal that has not applied.
	safePoint    keyspace.Timestamp
	isCollecting bool
}

// retentionPeriod lasts from StartedAt until the start of the next one.
type retentionPeriod struct {
	StartedAt time.Duration
	// OldestTS is at or below every timestamp issued or held in the period.
	OldestTS keyspace.Timestamp
}

// periodChange adds or replaces the last period, and drops those before FirstStartedAt.
type periodChange struct {
	retentionPeriod
	FirstStartedAt time.Duration
}

func (c *collector) getChange() *periodChange {
	return &periodChange{c.periods[len(c.periods)-1], c.periods[0].StartedAt}
}

func (c *periodChange) apply(periods []retentionPeriod) []retentionPeriod {
	return append(slices.DeleteFunc(periods, func(period retentionPeriod) bool {
		return period.StartedAt < c.FirstStartedAt || period.StartedAt == c.StartedAt
	}), c.retentionPeriod)
}

// hold reports whether it has changed the periods.
func (c *collector) hold(snapshotTS keyspace.Timestamp) (isChanged bool, _ error) {
	if snapshotTS < c.safePoint {
		return false, fmt.Errorf("%w: snapshot %d is below the safe point %d", ErrSnapshotExpired, snapshotTS, c.safePoint)
	}
	current := &c.periods[len(c.periods)-1]
	isChanged, current.OldestTS = snapshotTS < current.OldestTS, min(current.OldestTS, snapshotTS)
	return isChanged, nil
}

// holdSnapshot must be confirmed before its answer.
func (l *leader) holdSnapshot(snapshotTS keyspace.Timestamp) error {
	isChanged, err := l.collector.hold(snapshotTS)
	if isChanged {
		l.propose(command{Period: l.collector.getChange()})
	}
	return err
}

// startPeriod records the oracle's next timestamp, and reports whether the safe
// point advanced.
func (c *collector) startPeriod(now time.Duration, nextTS keyspace.Timestamp, retention time.Duration) bool {
	c.periods = append(c.periods, retentionPeriod{StartedAt: now, OldestTS: nextTS})
	for len(c.periods) > 1 && now-c.periods[1].StartedAt >= retention {
		c.periods = c.periods[1:]
	}
	if now-c.periods[0].StartedAt < retention {
		return false
	}
	candidate := nextTS
	for _, period := range c.periods {
		candidate = min(candidate, period.OldestTS)
	}
	isAdvanced := candidate > c.safePoint
	c.safePoint = max(c.safePoint, candidate)
	return isAdvanced
}

// collectGarbage follows the proposal of the safe point.
func (l *leader) collectGarbage() {
	c := &l.collector
	safePoint := c.safePoint
	if c.isCollecting {
		return
	}
	c.isCollecting = true
	var tables []keyspace.Table
	for _, spec := range l.state.Tables {
		tables = append(tables, spec.Table)
	}
	groupLoop := l.group.Loop()
	l.group.Confirm(func() {
		l.server.config.CollectGarbage(tables, safePoint, func(err error) {
			groupLoop.Post(func() { c.isCollecting = false })
			if err != nil {
				failedCollections.Inc()
				l.logger.Warn("garbage collection failed; the next round repeats it", "safe_point", uint64(safePoint), "error", err)
			}
		})
	})
}
