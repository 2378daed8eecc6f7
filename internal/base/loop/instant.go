package loop

import "time"

// Instant is a reading of both clocks, for the age of a cached value. The monotonic clock stands still
// while a machine is suspended, and the wall clock may jump back, so either alone can understate an age.
type Instant struct {
	monotonic time.Duration
	// wall is the time since the Unix epoch.
	wall time.Duration
}

// GetInstant reads the clocks of runtime.
func GetInstant(runtime Runtime) Instant {
	return Instant{runtime.Now(), time.Duration(runtime.WallTime().UnixNano())}
}

// Monotonic returns the reading of Runtime.Now.
func (i Instant) Monotonic() time.Duration { return i.monotonic }

// Since returns the longer of the two clocks' intervals from start to i, or 0 if start was read after i.
func (i Instant) Since(start Instant) time.Duration {
	if start.monotonic > i.monotonic {
		return 0
	}
	return max(i.monotonic-start.monotonic, i.wall-start.wall)
}
