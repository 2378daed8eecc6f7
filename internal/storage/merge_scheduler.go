package storage

import (
	"math"
	"sync"
	"time"
)

// backlogExponent sets how fast the merge rate grows with the longest due tier:
// at one and a half times the fan-in it is five times the lane's base rate.
const backlogExponent = 4

// mergeScheduler runs at most one merge per lane in the process, longest tier
// first. A lane has a goroutine only while it has work.
type mergeScheduler struct {
	tuning  tuning
	workers sync.WaitGroup

	mutex      sync.Mutex
	priorities [laneCount]map[*runStore]int
	hasWorker  [laneCount]bool
}

func newMergeScheduler(tuning tuning) *mergeScheduler {
	return &mergeScheduler{tuning: tuning, priorities: [laneCount]map[*runStore]int{{}, {}}}
}

// setPriority queues store in a lane, or with priority 0 removes it.
func (m *mergeScheduler) setPriority(mergeLane lane, store *runStore, priority int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if priority == 0 {
		delete(m.priorities[mergeLane], store)
		return
	}
	m.priorities[mergeLane][store] = priority
	if !m.hasWorker[mergeLane] {
		m.hasWorker[mergeLane] = true
		m.workers.Go(func() {
			for next := m.popStore(mergeLane); next != nil; next = m.popStore(mergeLane) {
				next.runScheduledMerge(mergeLane)
			}
		})
	}
}

// popStore returns the lane's most urgent store. If there is none, the worker must exit.
func (m *mergeScheduler) popStore(mergeLane lane) *runStore {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	store, _ := m.findMostUrgent(mergeLane)
	delete(m.priorities[mergeLane], store)
	m.hasWorker[mergeLane] = store != nil
	return store
}

func (m *mergeScheduler) findMostUrgent(mergeLane lane) (urgent *runStore, highest int) {
	for store, priority := range m.priorities[mergeLane] {
		if priority > highest {
			urgent, highest = store, priority
		}
	}
	return urgent, highest
}

// newPacer returns a function that a merge calls after each write. It sleeps for
// as long as the backlog allows, so merges spread evenly over time even when
// all stores reach the fan-in together.
func (m *mergeScheduler) newPacer(mergeLane lane, priority int) func(byteCount float64) {
	deadline := time.Now()
	return func(byteCount float64) {
		mergeBytes.Add(byteCount)
		m.mutex.Lock()
		_, waiting := m.findMostUrgent(mergeLane)
		m.mutex.Unlock()
		backlog := float64(max(priority, waiting, m.tuning.mergeFanIn)) / float64(m.tuning.mergeFanIn)
		rate := m.tuning.mergeRates[mergeLane] * math.Pow(backlog, backlogExponent)
		deadline = deadline.Add(time.Duration(byteCount / rate * float64(time.Second)))
		if delay := time.Until(deadline); delay > 0 {
			time.Sleep(delay)
		} else {
			// Lost time is not made up in a burst.
			deadline = time.Now()
		}
	}
}
