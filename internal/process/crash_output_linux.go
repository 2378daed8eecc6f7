package process

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// UnblockCrashOutput makes standard error non-blocking if output is that file, and is a pipe or a socket. The runtime stops every
// goroutine before it writes a panic there, so a stalled reader would keep the process from exiting. It returns a
// writer to the same destination that still waits for the reader.
func UnblockCrashOutput(output io.Writer) io.Writer {
	var stat unix.Stat_t
	if output != io.Writer(os.Stderr) || unix.Fstat(unix.Stderr, &stat) != nil {
		return output
	}
	var descriptor int
	var err error
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFIFO: // Other processes may share the open pipe, and so its flags.
		descriptor, err = unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	case unix.S_IFSOCK: // systemd connects one for each service.
		descriptor, err = unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	default:
		return output
	}
	if err != nil {
		return output
	}
	// Neither call fails for an open descriptor.
	_ = unix.SetNonblock(descriptor, true)
	_ = unix.Dup3(descriptor, unix.Stderr, 0)
	return os.NewFile(uintptr(descriptor), os.Stderr.Name())
}
