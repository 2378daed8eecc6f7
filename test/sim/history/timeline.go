package history

import "math"

// timeline relates real time to timestamps.
type timeline struct {
	// observations hold timestamps that had been issued by an instant.
	observations []timelinePoint
	// issues hold timestamps that were issued after an instant.
	issues []timelinePoint
}

type timelinePoint struct {
	instant   Instant
	timestamp uint64
	call      *Call
}

func (t *timeline) addObservation(call *Call, timestamp uint64) {
	t.observations = append(t.observations, timelinePoint{call.End, timestamp, call})
}

func (t *timeline) addIssue(call *Call, after Instant, timestamp uint64) {
	t.issues = append(t.issues, timelinePoint{after, timestamp, call})
}

// findFloor returns the highest timestamp that was observed before instant.
func (t *timeline) findFloor(instant Instant) timelinePoint {
	var floor timelinePoint
	for _, point := range t.observations {
		if point.instant < instant && point.timestamp > floor.timestamp {
			floor = point
		}
	}
	return floor
}

// findCeiling returns the lowest timestamp that was issued after instant.
func (t *timeline) findCeiling(instant Instant) uint64 {
	ceiling := uint64(math.MaxUint64)
	for _, point := range t.issues {
		if point.instant > instant {
			ceiling = min(ceiling, point.timestamp)
		}
	}
	return ceiling
}

// window is the closed range of snapshots that may have been current during an interval.
type window struct{ first, last uint64 }

func (t *timeline) findWindow(start, end Instant) window {
	return window{t.findFloor(start).timestamp, t.findCeiling(end)}
}

func (c *checker) checkTimeline() {
	for _, issue := range c.timeline.issues {
		if floor := c.timeline.findFloor(issue.instant); issue.timestamp < floor.timestamp {
			c.report(RealTimeOrder, "timestamp %d in %v is below %d, which was returned before it was requested, by %v",
				issue.timestamp, issue.call, floor.timestamp, floor.call)
		}
	}
}
