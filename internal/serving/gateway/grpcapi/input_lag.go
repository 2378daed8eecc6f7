package grpcapi

import "time"

const (
	// maxInputLag is as long as an order may queue for a shard.
	maxInputLag = time.Second
	// maxRefusalTime is how long a stream refuses orders after one wait, however long that was.
	maxRefusalTime = time.Second
)

// inputLag estimates how far a stream's waits for memory have put it behind its client. Beyond maxInputLag the stream
// refuses orders. The excess of an overload would otherwise wait in the client, until it is unknown (journal/failure-table.md).
type inputLag struct {
	// duration is the lag at waitedUntil. It falls by the time that the stream does not wait.
	duration    time.Duration
	waitedUntil time.Time
}

func (l *inputLag) getDuration(now time.Time) time.Duration {
	return max(l.duration-max(now.Sub(l.waitedUntil), 0), 0)
}

func (l *inputLag) recordWait(start, end time.Time) {
	l.duration, l.waitedUntil = min(l.getDuration(start)+end.Sub(start), maxInputLag+maxRefusalTime), end
}

func (l *inputLag) isExcessive(now time.Time) bool { return l.getDuration(now) > maxInputLag }
