package bench

import (
	"math"
	"time"
)

// schedule spaces the orders of all workers evenly within each phase.
type schedule struct {
	phases     []scheduledPhase
	orderCount int64
	duration   time.Duration
}

type scheduledPhase struct {
	Phase
	firstOrder int64
	start      time.Duration
}

func newSchedule(phases []Phase) schedule {
	var s schedule
	for _, phase := range phases {
		s.phases = append(s.phases, scheduledPhase{Phase: phase, firstOrder: s.orderCount, start: s.duration})
		s.orderCount += int64(math.Round(phase.Rate * phase.Seconds))
		s.duration += time.Duration(phase.Seconds * float64(time.Second))
	}
	return s
}

// locate returns the offset from the start of the run at which an order is due, and its phase.
func (s *schedule) locate(order int64) (time.Duration, *scheduledPhase) {
	index := len(s.phases) - 1
	for s.phases[index].firstOrder > order {
		index--
	}
	phase := &s.phases[index]
	return phase.start + time.Duration(float64(order-phase.firstOrder)*float64(time.Second)/phase.Rate), phase
}

// countShare returns how many integers in [0, total) equal index modulo count.
func countShare(total, index, count int64) int64 {
	return (total - index + count - 1) / count
}
