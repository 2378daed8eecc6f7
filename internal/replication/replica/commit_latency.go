package replica

import "time"

// commitLatency samples how long a leader's entries take to commit, in runs of its retry timer.
type commitLatency struct {
	// sampleIndex is the entry that is being timed, or zero.
	sampleIndex, lastIndex uint64
	sampleAge, lastSample  time.Duration
}

// update takes in the indexes at one run of the timer, whose period is interval.
func (c *commitLatency) update(lastIndex, commitIndex uint64, interval time.Duration) {
	isNew := lastIndex > c.lastIndex
	c.lastIndex = lastIndex
	if c.sampleIndex == 0 && isNew {
		c.sampleIndex, c.sampleAge = lastIndex, 0
	}
	if c.sampleIndex > commitIndex {
		c.sampleAge += interval
	} else if c.sampleIndex != 0 {
		c.sampleIndex, c.lastSample = 0, c.sampleAge
	}
}

// explainsWait reports whether a disk as fast as the followers' could make a write wait for pendingAge.
// A write waits for one to two rounds of the log, and a commit for at least one round of a follower's.
func (c *commitLatency) explainsWait(pendingAge, interval time.Duration) bool {
	return c.lastSample > interval && pendingAge <= 2*(c.lastSample+interval)
}
