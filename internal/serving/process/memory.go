package process

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// maxHeapHeadroom bounds the garbage that a small heap may accumulate. More
	// would save little CPU, and every fresh page costs a fault.
	maxHeapHeadroom = 512 * MiB
	// Huge pages would inflate a heap whose budget is below minHugePageHeap.
	minHugePageHeap = 1 * GiB
	maxHugePageHeap = 8 * GiB
	// A heap may always grow by half, or by largeHeapHeadroom and at least an eighth. A large
	// heap is mostly tables without pointers, which cost a collection little.
	largeHeapHeadroom = 768 * MiB
	// runtimeMinHeap is the heap goal that the runtime enforces at GOGC=100. It
	// scales with GOGC.
	runtimeMinHeap = 4 * MiB
)

// GetMachineMemory returns the physical memory, or the cgroup's limit if that is lower.
func GetMachineMemory() ByteSize {
	total, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	return ByteSize(total)
}

// TuneGarbageCollector sets GOGC and GOMEMLIMIT again after every collection. Either
// one in the environment takes precedence.
func TuneGarbageCollector(budget ByteSize) {
	if os.Getenv("GOGC") != "" {
		return
	}
	heap := requestHugePages(min(budget, maxHugePageHeap, GetMachineMemory()/2))
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	var adjust func(struct{})
	adjust = func(struct{}) {
		metrics.Read(samples)
		liveHeap := max(ByteSize(samples[0].Value.Uint64()), runtimeMinHeap)
		percent := computeGCPercent(liveHeap, budget)
		debug.SetGCPercent(percent)
		heapGoal := liveHeap + liveHeap*ByteSize(percent)/100
		if os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(int64(computeMemoryLimit(heapGoal+ByteSize(samples[1].Value.Uint64()), budget)))
		}
		go heap.populate(heapGoal)
		runtime.AddCleanup(new([64]byte), adjust, struct{}{})
	}
	adjust(struct{}{})
}

// computeGCPercent lets a small heap grow by a fixed headroom, and a large one
// double while that fits the budget.
func computeGCPercent(liveHeap, budget ByteSize) int {
	liveHeap = max(liveHeap, runtimeMinHeap)
	headroom := max(min(budget/4, maxHeapHeadroom), liveHeap)
	headroom = min(headroom, budget*3/4-liveHeap)
	return int(100 * max(headroom, min(liveHeap/2, largeHeapHeadroom), liveHeap/8) / liveHeap)
}

// computeMemoryLimit bounds the heap until the next adjustment, which can be seconds late under
// load: a small heap's percentage would multiply a heap that has grown meanwhile. The limit stays
// above plannedSize, since an overloaded process must not also collect continuously.
func computeMemoryLimit(plannedSize, budget ByteSize) ByteSize {
	const runtimeOverhead = 32 * MiB
	return max(budget-budget/8, plannedSize+plannedSize/8+runtimeOverhead)
}

// RequestHugePages asks for transparent huge pages on the first size bytes of the heap, in a process that does not
// call TuneGarbageCollector.
func RequestHugePages(size ByteSize) { requestHugePages(size) }
