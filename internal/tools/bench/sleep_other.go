//go:build !linux

package bench

import "time"

func sleepPrecisely(delay time.Duration) { time.Sleep(delay) }
