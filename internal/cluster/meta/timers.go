package meta

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// timerHeartbeats is the period at which the leader replicates its timers. A change of leader loses at most that much of each.
const timerHeartbeats = 5

// timers has the periods that must outlast a leadership.
type timers struct {
	// Elapsed adds up the monotonic time of all leaderships. It stands still without a leader, and no clock's jump changes it.
	Elapsed time.Duration
	// Silences has how long each node that is not live has been silent for leaders that could hear it.
	Silences map[keyspace.NodeID]time.Duration `json:",omitzero"`
}

func (l *leader) getElapsed() time.Duration {
	return l.inheritedElapsed + l.runtime.Now() - l.startedAt
}

// getSilence includes what earlier leaderships have observed. A node first gets the time to reach this one, because it may have returned since.
func (l *leader) getSilence(node NodeRecord) time.Duration {
	heardAt := l.getSession(node.Address).heardAt
	silence := l.runtime.Now() - max(heardAt, l.observingSince)
	if heardAt <= l.observingSince && silence > l.config.getLivenessTimeout() {
		silence += l.inheritedSilences[node.ID]
	}
	return silence
}

// advanceTimers replicates the timers, and starts a garbage collection when one is due.
func (l *leader) advanceTimers() {
	current := timers{Elapsed: l.getElapsed(), Silences: map[keyspace.NodeID]time.Duration{}}
	for _, node := range l.state.Nodes {
		silence := l.getSilence(node)
		if l.getSession(node.Address).heardAt <= l.observingSince {
			silence = max(silence, l.inheritedSilences[node.ID])
		}
		if silence > l.config.getLivenessTimeout() && !l.hasLeft(node) {
			current.Silences[node.ID] = silence
		}
	}
	c := &l.collector
	if len(c.periods) > 0 && current.Elapsed-c.periods[len(c.periods)-1].StartedAt < l.config.GCInterval {
		l.propose(command{Timers: &current})
		return
	}
	isAdvanced := c.startPeriod(current.Elapsed, l.oracle.Advance(), l.config.Retention)
	l.propose(command{Timers: &current, Period: c.getChange(), SafePoint: c.safePoint})
	if isAdvanced {
		l.collectGarbage()
	}
}
