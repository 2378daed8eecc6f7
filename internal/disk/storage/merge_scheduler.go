package storage

import (
	"math"
	"sync"
	"time"
)

// backlogExponent sets how fast the merge rate grows with the longest due tier:
// at one and a half times peakFanIn it is five times the class's base rate.
const backlogExponent = 4

// mergeScheduler runs at most one merge per class in the process, longest tier
// first. A class has a goroutine only while it has work.
type mergeScheduler struct {
	tuning  tuning
	workers sync.WaitGroup

	mutex      sync.Mutex
	priorities [mergeClassCount]map[*runStore]int
	hasWorker  [mergeClassCount]bool
}

func newMergeScheduler(tuning tuning) *mergeScheduler {
	return &mergeScheduler{tuning: tuning, priorities: [mergeClassCount]map[*runStore]int{{}, {}}}
}

// setPriority queues store in a class, or with priority 0 removes it.
func (m *mergeScheduler) setPriority(class mergeClass, store *runStore, priority int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if priority == 0 {
		delete(m.priorities[class], store)
		return
	}
	m.priorities[class][store] = priority
	if !m.hasWorker[class] {
		m.hasWorker[class] = true
		m.workers.Go(func() {
			for next := m.popStore(class); next != nil; next = m.popStore(class) {
				next.runScheduledMerge(class)
			}
		})
	}
}

// popStore returns the class's most urgent store. If there is none, the worker must exit.
func (m *mergeScheduler) popStore(class mergeClass) *runStore {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	store, _ := m.findMostUrgent(class)
	delete(m.priorities[class], store)
	m.hasWorker[class] = store != nil
	return store
}

func (m *mergeScheduler) findMostUrgent(class mergeClass) (urgent *runStore, highest int) {
	for store, priority := range m.priorities[class] {
		if priority > highest {
			urgent, highest = store, priority
		}
	}
	return urgent, highest
}

// newPacer returns a function that a merge calls after each write. It sleeps for
// as long as the backlog allows, so merges spread evenly over time even when
// all stores reach the fan-in together.
func (m *mergeScheduler) newPacer(class mergeClass, priority int) func(byteCount float64) {
	deadline := time.Now()
	return func(byteCount float64) {
		m.mutex.Lock()
		_, waiting := m.findMostUrgent(class)
		m.mutex.Unlock()
		backlog := float64(max(priority, waiting, m.tuning.peakFanIn)) / float64(m.tuning.peakFanIn)
		rate := m.tuning.mergeRates[class] * math.Pow(backlog, backlogExponent)
		deadline = deadline.Add(time.Duration(byteCount / rate * float64(time.Second)))
		if delay := time.Until(deadline); delay > 0 {
			time.Sleep(delay)
		} else {
			// Lost time is not made up in a burst.
			deadline = time.Now()
		}
	}
}
