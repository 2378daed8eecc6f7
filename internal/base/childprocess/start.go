// Package childprocess starts processes that, on Linux, end with their parent.
package childprocess

import (
	"os/exec"
	"runtime"
)

// Start starts command, and returns a channel that is closed once command.Wait has returned.
func Start(command *exec.Cmd) (exited <-chan struct{}, err error) {
	command.SysProcAttr = newProcessAttributes()
	startError, done := make(chan error), make(chan struct{})
	go func() {
		// Linux kills the child when the thread that started it ends, and another goroutine could end an unlocked one.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(done)
		err := command.Start()
		if startError <- err; err == nil {
			_ = command.Wait() // command.ProcessState has the result.
		}
	}()
	return done, <-startError
}
