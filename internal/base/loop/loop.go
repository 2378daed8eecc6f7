// Package loop is the execution model of the cluster's core: single-threaded
// event loops with an injected clock and random source.
//
// Code written against it starts no goroutine, reads no global clock or random
// source, never blocks on another loop, and never lets map iteration order
// affect behavior. The same code therefore runs on goroutines in production
// and on one seeded scheduler in the simulation.
package loop

import "time"

// Runtime creates loops and supplies time and randomness to one process. Its
// methods are safe for concurrent use.
type Runtime interface {
	// NewLoop starts a loop. The name appears in profiles and traces.
	NewLoop(name string) Loop
	// Now returns the monotonic time since an arbitrary origin.
	Now() time.Duration
	// WallTime returns the wall clock, which may jump in either direction.
	WallTime() time.Time
	// Uint64 returns a random number. It makes Runtime a math/rand/v2 Source.
	Uint64() uint64
}

// Loop runs tasks one at a time. Its methods are safe for concurrent use.
type Loop interface {
	// Post queues task behind every task posted before it. It never blocks, so
	// the poster is responsible for bounding what it queues.
	Post(task func())
	// After posts task once delay has passed.
	After(delay time.Duration, task func()) Timer
	// Background runs work, which may block on the disk, outside the loop and
	// then posts done. Work must not wait for a loop or for other work.
	Background(work, done func())
	// Close discards queued and future tasks. Background work that has started
	// still finishes, without its done.
	Close()
}

// Timer is a pending call of Loop.After.
type Timer interface {
	// Stop cancels the task. Called on the timer's loop, it guarantees that the
	// task will not run.
	Stop()
}

// Every runs task on l once per interval until l closes.
func Every(l Loop, interval time.Duration, task func()) {
	var tick func()
	tick = func() {
		task()
		l.After(interval, tick)
	}
	l.After(interval, tick)
}

// GetAlignedDelay returns the delay, between half and one and a half periods, from now to a multiple of period.
// Timers with the same period then wake their process together, which costs much more than their tasks.
func GetAlignedDelay(now, period time.Duration) time.Duration {
	return (now + period).Round(period) - now
}
