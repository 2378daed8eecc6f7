package process

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// disableCoreDumps does not use RLIMIT_CORE, which Linux ignores where core_pattern is a pipe to a program.
func disableCoreDumps() {
	_ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) // It fails only for another value than 0 or 1.
}

// UnblockCrashOutput makes standard error non-blocking if output is that file, and is a pipe or a socket. The runtime
// stops every goroutine before it writes a panic there, so a stalled reader would keep the process from exiting.
// It returns a writer to the same destination that still waits for the reader.
func UnblockCrashOutput(output io.Writer) io.Writer {
	info, err := os.Stderr.Stat()
	if output != io.Writer(os.Stderr) || err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
		return output
	}
	// Other processes may share the open file and its flags, so the pipe is opened again. That is impossible for a socket
	// and for another user's pipe. Those come from a supervisor, which gives each service its own.
	descriptor, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		if descriptor, err = unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0); err != nil {
			return output
		}
	}
	_, _ = unix.SetNonblock(descriptor, true), unix.Dup3(descriptor, unix.Stderr, 0) // Neither fails for an open descriptor.
	return os.NewFile(uintptr(descriptor), os.Stderr.Name())
}
