//go:build !linux

package workload

import "time"

func sleepPrecisely(delay time.Duration) { time.Sleep(delay) }
