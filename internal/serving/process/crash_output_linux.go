package process

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// UnblockCrashOutput makes standard error non-blocking if output is that file, and is a pipe. The runtime stops every
// goroutine before it writes a panic there, so a stalled reader would keep the process from exiting. It returns a
// writer to the same destination that still waits for the reader.
func UnblockCrashOutput(output io.Writer) io.Writer {
	var stat unix.Stat_t
	if output != io.Writer(os.Stderr) || unix.Fstat(unix.Stderr, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFIFO {
		return output
	}
	// Other processes may share the open file and its flags, so the pipe is opened again. A socket cannot be.
	descriptor, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return output
	}
	_ = unix.Dup3(descriptor, unix.Stderr, 0) // It does not fail for an open descriptor.
	return os.NewFile(uintptr(descriptor), os.Stderr.Name())
}
