package router

import "time"

const (
	congestedLag       = 200 * time.Millisecond
	congestedOpenCount = 256
	// recoveryPeriod is how long after a congestion a shard's open commands stay limited.
	recoveryPeriod = 2 * time.Second
)

// congestion detects that a shard's leader works through a backlog, which more
// commands would only lengthen.
type congestion struct {
	// lag is how long the most recently sent command in the last reply took.
	lag time.Duration
	// meanLag is a moving average over commands. It reveals a backlog of prewrites
	// that wait for the disk while commits pass them.
	meanLag time.Duration

	recoveryEnd time.Duration
	// replyCounts are those of period and of the one before, each as long as congestedLag.
	replyCounts [2]int
	period      int64
}

func (c *congestion) recordReply(now, lag time.Duration) {
	c.lag = min(c.lag, lag)
	c.meanLag += (lag - c.meanLag) / congestedOpenCount
	c.advancePeriod(now)
	c.replyCounts[0]++
}

func (c *congestion) advancePeriod(now time.Duration) {
	switch period := int64(now / congestedLag); period {
	case c.period:
	case c.period + 1:
		c.period, c.replyCounts = period, [2]int{0, c.replyCounts[0]}
	default:
		c.period, c.replyCounts = period, [2]int{}
	}
}

// checkCongestion reports whether a shard with openCount unanswered commands should
// get no new transaction. The lag shows a backlog only once it exists, so after one,
// openCount is limited to what the shard answers in congestedLag. Otherwise every
// gateway would send all that it held back at once (journal/scale.md).
func (c *congestion) checkCongestion(now time.Duration, openCount int) bool {
	if openCount <= congestedOpenCount {
		return false
	}
	isCongested := max(c.lag, c.meanLag) > congestedLag
	if !isCongested && now < c.recoveryEnd {
		c.advancePeriod(now)
		isCongested = openCount > max(c.replyCounts[0], c.replyCounts[1])
	}
	if isCongested {
		c.recoveryEnd = now + recoveryPeriod
	}
	return isCongested
}
