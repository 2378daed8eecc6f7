package bench

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleepPrecisely may return early. The timers of an idle Go process have a resolution of 1 ms on
// Linux, which would count as latency.
func sleepPrecisely(delay time.Duration) {
	interval := unix.NsecToTimespec(delay.Nanoseconds())
	_ = unix.Nanosleep(&interval, nil) // The only possible error is EINTR.
}
