package meta

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// collector chooses the safe point (S13). It measures age on the monotonic clock,
// so no jump of the wall clock expires a snapshot early. Holds need no replication:
// a new leader advances nothing for a whole retention, which outlasts them all.
type collector struct {
	// periods covers at least the last retention, oldest first.
	periods []retentionPeriod
	// safePoint includes a proposal that has not applied.
	safePoint    keyspace.Timestamp
	isCollecting bool
}

// retentionPeriod lasts from startedAt until the start of the next one.
type retentionPeriod struct {
	startedAt time.Duration
	// oldestTS is at or below every timestamp issued or held in the period.
	oldestTS keyspace.Timestamp
}

func (c *collector) hold(snapshotTS keyspace.Timestamp) error {
	if snapshotTS < c.safePoint {
		return fmt.Errorf("%w: snapshot %d is below the safe point %d", ErrSnapshotExpired, snapshotTS, c.safePoint)
	}
	current := &c.periods[len(c.periods)-1]
	current.oldestTS = min(current.oldestTS, snapshotTS)
	return nil
}

// startPeriod records the oracle's next timestamp, and reports whether the safe
// point advanced.
func (c *collector) startPeriod(now time.Duration, nextTS keyspace.Timestamp, retention time.Duration) bool {
	c.periods = append(c.periods, retentionPeriod{startedAt: now, oldestTS: nextTS})
	for len(c.periods) > 1 && now-c.periods[1].startedAt >= retention {
		c.periods = c.periods[1:]
	}
	if now-c.periods[0].startedAt < retention {
		return false
	}
	candidate := nextTS
	for _, period := range c.periods {
		candidate = min(candidate, period.oldestTS)
	}
	isAdvanced := candidate > c.safePoint
	c.safePoint = max(c.safePoint, candidate)
	return isAdvanced
}

func (l *leader) collectGarbage() {
	c := &l.collector
	if !c.startPeriod(l.runtime.Now(), l.oracle.Advance(), l.config.Retention) {
		return
	}
	safePoint := c.safePoint
	l.propose(command{SafePoint: safePoint})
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
