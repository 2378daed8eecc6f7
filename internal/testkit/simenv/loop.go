package simenv

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/loop"
)

// eventLoop implements loop.Loop. One event runs a random prefix of its queue,
// so the tasks of different loops interleave.
type eventLoop struct {
	process     *Process
	runAction   func() // runTasks, bound once.
	tasks       []func()
	isScheduled bool
	isClosed    bool
	// usesDisk is set once a task has written to the disk. The loop is then
	// delayed and stalled like background work.
	usesDisk bool
}

func (l *eventLoop) Post(task func()) {
	if l.isClosed || !l.process.IsAlive() {
		return
	}
	l.tasks = append(l.tasks, task)
	l.scheduleRun()
}

func (l *eventLoop) scheduleRun() {
	if l.isScheduled || len(l.tasks) == 0 {
		return
	}
	l.isScheduled = true
	s := l.process.simulator
	if l.usesDisk {
		l.process.scheduleDiskWork(l.runAction)
	} else {
		s.schedule(l.process, s.drawTaskDelay(s.config.MaxTaskDelay), l.runAction)
	}
}

func (l *eventLoop) runTasks() {
	const yieldProbability = 0.125
	queuedCount, index := len(l.tasks), 0
	diskOperationCount := l.process.diskOperationCount
	for index < queuedCount && !l.isClosed && l.process.IsAlive() && !l.process.isPaused {
		l.tasks[index]()
		index++
		if index < queuedCount && l.process.simulator.DrawBool(yieldProbability) {
			break
		}
	}
	if l.isClosed {
		return
	}
	l.usesDisk = l.usesDisk || l.process.diskOperationCount != diskOperationCount
	remainingCount := copy(l.tasks, l.tasks[index:])
	clear(l.tasks[remainingCount:])
	l.tasks = l.tasks[:remainingCount]
	l.isScheduled = false
	l.scheduleRun()
}

func (l *eventLoop) After(delay time.Duration, task func()) loop.Timer {
	t := &timer{loop: l, task: task}
	l.process.simulator.schedule(l.process, delay, t.expire)
	return t
}

func (l *eventLoop) Background(work, done func()) {
	p, s := l.process, l.process.simulator
	p.scheduleDiskWork(func() {
		work()
		s.schedule(p, s.drawTaskDelay(s.config.MaxBackgroundDelay), func() { l.Post(done) })
	})
}

func (l *eventLoop) Close() {
	l.isClosed = true
	l.tasks = nil
}

type timer struct {
	loop *eventLoop
	task func() // Nil once stopped.
}

func (t *timer) expire() {
	if t.task != nil {
		t.loop.Post(t.runTask)
	}
}

func (t *timer) runTask() {
	if t.task != nil {
		t.task()
	}
}

func (t *timer) Stop() { t.task = nil }
