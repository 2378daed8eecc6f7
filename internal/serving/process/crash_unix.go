//go:build unix

package process

import (
	"os"
	"runtime/debug"
	"syscall"
)

// AbortOnCrash makes a panic or a fatal error end the process with SIGABRT. The runtime's own exit
// status, 2, is that of a usage error, after which systemd does not restart a process.
// A core dump holds keys and orders, and delays the restart, so it still needs GOTRACEBACK=crash.
func AbortOnCrash() {
	if os.Getenv("GOTRACEBACK") != "crash" {
		_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}) // Lowering a limit needs no privilege.
	}
	debug.SetTraceback("crash")
}
