package storage

import "time"

const (
	loadSampleInterval = 100 * time.Millisecond
	// These are rates of the log, in bytes a second. A replicated order takes about 200 bytes of each log.
	maxIdleLogRate  = 64 << 10
	minBurstLogRate = 1 << 20
	// A burst outlasts its last busy sample by burstHoldTime. After maxBurstDuration it is the normal load.
	burstHoldTime    = 10 * time.Second
	maxBurstDuration = 30 * time.Minute
)

// loadMeter samples the rate of the process's log while a checkpoint runs, or a merge runs or waits. It notices
// a sale within one sample, long before the first checkpoint ends.
type loadMeter struct {
	// If getLoggedBytes is nil, the process is never idle and has no burst.
	getLoggedBytes func() int64

	loggedBytes          int64
	sampleTime           time.Time
	rate                 float64
	isIdle               bool
	burstStart, burstEnd time.Time
}

func (m *loadMeter) update() {
	now := time.Now()
	elapsed := now.Sub(m.sampleTime)
	if m.getLoggedBytes == nil || elapsed < loadSampleInterval {
		return
	}
	loggedBytes := m.getLoggedBytes()
	m.rate = float64(loggedBytes-m.loggedBytes) / elapsed.Seconds()
	if m.isIdle = m.rate < maxIdleLogRate && !m.sampleTime.IsZero(); m.rate >= minBurstLogRate {
		// A sample covers all the time since the last one.
		if m.sampleTime.After(m.burstEnd) {
			m.burstStart = now
		}
		m.burstEnd = now.Add(burstHoldTime)
	}
	m.loggedBytes, m.sampleTime = loggedBytes, now
}

// getBurstRemainder returns how much longer merges wait, unless the burst continues. It is not positive outside one.
func (m *loadMeter) getBurstRemainder() time.Duration {
	return min(time.Until(m.burstEnd), time.Until(m.burstStart.Add(maxBurstDuration)))
}
