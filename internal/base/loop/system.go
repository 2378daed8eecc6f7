package loop

import (
	"context"
	"math/rand/v2"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"
)

// backgroundIdleTimeout is how long a background worker keeps its grown stack
// for the next job.
const backgroundIdleTimeout = time.Second

// System is the production Runtime: one goroutine per loop and the real clock.
type System struct {
	origin time.Time
	jobs   chan func()
	active sync.WaitGroup
}

// NewSystem returns a Runtime backed by goroutines.
func NewSystem() *System {
	return &System{origin: time.Now(), jobs: make(chan func())}
}

// Now implements Runtime.
func (s *System) Now() time.Duration { return time.Since(s.origin) }

// WallTime implements Runtime.
func (s *System) WallTime() time.Time { return time.Now() }

// Uint64 implements Runtime.
func (s *System) Uint64() uint64 { return rand.Uint64() }

// NewLoop implements Runtime.
func (s *System) NewLoop(name string) Loop { return s.startLoop(name, nil) }

func (s *System) startLoop(name string, group *Group) Loop {
	l := &systemLoop{system: s, group: group, wake: make(chan struct{}, 1)}
	s.active.Go(func() {
		pprof.Do(context.Background(), pprof.Labels("loop", name), func(context.Context) { l.run() })
	})
	return l
}

// Wait blocks until every loop has closed and all background work has finished.
func (s *System) Wait() { s.active.Wait() }

func (s *System) startJob(job func()) {
	s.active.Add(1)
	select {
	case s.jobs <- job:
	default:
		go s.runJobs(job)
	}
}

func (s *System) runJobs(job func()) {
	pprof.SetGoroutineLabels(context.Background())
	idle := time.NewTimer(backgroundIdleTimeout)
	for {
		job()
		s.active.Done()
		idle.Reset(backgroundIdleTimeout)
		select {
		case job = <-s.jobs:
		case <-idle.C:
			return
		}
	}
}

type systemLoop struct {
	system *System
	// group may be nil.
	group  *Group
	wake   chan struct{}
	closed atomic.Bool

	mutex sync.Mutex
	queue []func()
	// isBusy is set while a task is queued or running, and stays set after Close.
	isBusy bool
}

func (l *systemLoop) run() {
	defer l.group.addBusyCount(-1)
	var tasks []func()
	for range l.wake {
		for tasks = l.takeTasks(tasks); len(tasks) > 0; tasks = l.takeTasks(tasks) {
			for i, task := range tasks {
				if l.closed.Load() {
					return
				}
				tasks[i] = nil
				task()
			}
		}
	}
}

// takeTasks empties the queue, which reuses the memory of spare. If it was empty, the loop is idle.
func (l *systemLoop) takeTasks(spare []func()) []func() {
	l.mutex.Lock()
	tasks := l.queue
	l.queue, l.isBusy = spare[:0], len(tasks) > 0
	l.mutex.Unlock()
	if len(tasks) == 0 {
		l.group.addBusyCount(-1)
	}
	return tasks
}

func (l *systemLoop) Post(task func()) {
	if !l.closed.Load() {
		l.enqueue(task)
	}
}

func (l *systemLoop) enqueue(task func()) {
	l.mutex.Lock()
	l.queue = append(l.queue, task)
	wasIdle := !l.isBusy
	if l.isBusy = true; wasIdle {
		l.group.addBusyCount(1)
	}
	l.mutex.Unlock()
	if wasIdle {
		l.wake <- struct{}{}
	}
}

func (l *systemLoop) After(delay time.Duration, task func()) Timer {
	t := &systemTimer{}
	t.timer = time.AfterFunc(delay, func() {
		l.Post(func() {
			if !t.stopped.Load() {
				task()
			}
		})
	})
	return t
}

func (l *systemLoop) Background(work, done func()) {
	l.system.startJob(func() {
		work()
		l.Post(done)
	})
}

func (l *systemLoop) Close() {
	l.closed.Store(true)
	l.enqueue(nil) // It only wakes the loop.
}

type systemTimer struct {
	timer   *time.Timer
	stopped atomic.Bool
}

func (t *systemTimer) Stop() {
	t.stopped.Store(true)
	t.timer.Stop()
}
