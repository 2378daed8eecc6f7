package loop

import (
	"sync"
	"time"
)

// Group is a System that knows when all of its loops are idle. One packet often wakes
// several loops, and a writer that waits for the last of them needs one packet or one
// fsync for all of their output. A loop that blocks must not belong to a Group.
type Group struct {
	*System
	maxWait time.Duration

	mutex sync.Mutex
	// busyCount is the number of loops with a queued or running task.
	busyCount int
	// deferred holds the callbacks of AfterIdle. timer runs while there are any.
	deferred []func()
	timer    *time.Timer
}

// NewGroup returns a Runtime whose AfterIdle waits for at most maxWait.
func (s *System) NewGroup(maxWait time.Duration) *Group {
	g := &Group{System: s, maxWait: maxWait}
	g.timer = time.AfterFunc(maxWait, func() {
		g.mutex.Lock()
		due := g.takeDeferredLocked()
		g.mutex.Unlock()
		runAll(due)
	})
	return g
}

// NewLoop implements Runtime.
func (g *Group) NewLoop(name string) Loop { return g.startLoop(name, g) }

// AfterIdle calls callback once no loop of the group has a task, which may be at once, or after
// maxWait. callback runs on any goroutine, and must not block.
func (g *Group) AfterIdle(callback func()) {
	g.mutex.Lock()
	isIdle := g.busyCount == 0
	if !isIdle {
		if g.deferred = append(g.deferred, callback); len(g.deferred) == 1 {
			g.timer.Reset(g.maxWait)
		}
	}
	g.mutex.Unlock()
	if isIdle {
		callback()
	}
}

// addBusyCount runs the callbacks that are due, so a caller with a negative delta must hold no mutex.
// It does nothing if g is nil.
func (g *Group) addBusyCount(delta int) {
	if g == nil {
		return
	}
	var due []func()
	g.mutex.Lock()
	if g.busyCount += delta; g.busyCount == 0 {
		due = g.takeDeferredLocked()
	}
	g.mutex.Unlock()
	runAll(due)
}

func (g *Group) takeDeferredLocked() (due []func()) {
	if due = g.deferred; len(due) > 0 {
		g.deferred = nil
		g.timer.Stop()
	}
	return due
}

func runAll(callbacks []func()) {
	for _, callback := range callbacks {
		callback()
	}
}
