// Package testruntime configures and describes the Go runtime of a test binary.
package testruntime

import (
	"runtime/debug"

	"github.com/jorvik-market/jorvik/internal/serving/process"
)

// TuneHeap trades memory for CPU time in a package whose simulations allocate much. Call it in TestMain.
// journal/ci-time.md has the gains.
func TuneHeap() {
	limit := process.GetMachineMemory() / 3
	if !HasRaceDetector {
		process.RequestHugePages(min(limit, 8*process.GiB))
	}
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(int64(limit))
}
