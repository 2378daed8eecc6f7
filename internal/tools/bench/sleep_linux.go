package bench

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer is a timerfd in the runtime's poller. A goroutine that waits for it occupies no thread, unlike
// one in nanosleep, which also keeps the runtime's monitor polling at its highest rate.
type preciseTimer struct {
	file       *os.File
	descriptor int
}

// preciseTimers returns nil without a free descriptor. The garbage collector closes the files that it drops.
var preciseTimers = sync.Pool{New: func() any {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	return &preciseTimer{os.NewFile(uintptr(descriptor), "timerfd"), descriptor}
}}

// sleepPrecisely takes a positive delay, and may return early. The timers of an idle Go process have a
// resolution of 1 ms on Linux, which would count as latency.
func sleepPrecisely(delay time.Duration) {
	timer, isOpen := preciseTimers.Get().(*preciseTimer)
	if !isOpen {
		time.Sleep(delay)
		return
	}
	defer preciseTimers.Put(timer)
	if unix.TimerfdSettime(timer.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(delay.Nanoseconds())}, nil) == nil {
		var expirationCount [8]byte
		_, _ = timer.file.Read(expirationCount[:]) // An error only ends the sleep early.
	}
}
