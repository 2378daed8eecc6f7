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
	// released is nil unless a goroutine is in WaitUntilIdle.
	released chan struct{}
	timer    *time.Timer
}

// NewGroup returns a Runtime whose WaitUntilIdle takes at most maxWait.
func (s *System) NewGroup(maxWait time.Duration) *Group {
	g := &Group{System: s, maxWait: maxWait}
	g.timer = time.AfterFunc(maxWait, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.releaseLocked()
	})
	return g
}

// NewLoop implements Runtime.
func (g *Group) NewLoop(name string) Loop { return g.startLoop(name, g) }

// WaitUntilIdle returns once no loop of the group has a task, or after maxWait.
func (g *Group) WaitUntilIdle() {
	g.mutex.Lock()
	if g.busyCount > 0 && g.released == nil {
		g.released = make(chan struct{})
		g.timer.Reset(g.maxWait)
	}
	released := g.released
	g.mutex.Unlock()
	if released != nil {
		<-released
	}
}

// addBusyCount does nothing if g is nil.
func (g *Group) addBusyCount(delta int) {
	if g == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.busyCount += delta; g.busyCount == 0 {
		g.releaseLocked()
	}
}

func (g *Group) releaseLocked() {
	if g.released != nil {
		close(g.released)
		g.released = nil
		g.timer.Stop()
	}
}
