package priority

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// niceIncrement gives a thread a third of the usual weight. A lower one would let it delay the
// garbage collector, which stops every thread.
const niceIncrement = 5

// RunLow runs work on a thread of its own with a lower priority, and waits for it.
func RunLow(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		// The thread ends with this goroutine, and the runtime starts no other thread from a locked one.
		runtime.LockOSThread()
		threadID := unix.Gettid()
		if threadID == unix.Getpid() { // The main thread cannot end. While it is locked, RunLow gets another.
			RunLow(work)
			runtime.UnlockOSThread()
			return
		}
		if nice, err := getNice(threadID); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, threadID, nice+niceIncrement) // work is correct at any priority.
		}
		work()
	}()
	<-done
}

func getNice(threadID int) (int, error) {
	const offset = 20 // The system call returns offset - nice.
	result, err := unix.Getpriority(unix.PRIO_PROCESS, threadID)
	return offset - result, err
}
