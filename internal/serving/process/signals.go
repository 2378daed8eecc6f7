package process

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
)

// AbortOnCrash makes a panic or a fatal error end the process with SIGABRT. The runtime's own exit
// status, 2, is that of a usage error, after which systemd does not restart a process.
// A core dump holds keys and orders, and delays the restart, so it still needs GOTRACEBACK=crash.
func AbortOnCrash() {
	if os.Getenv("GOTRACEBACK") != "crash" {
		disableCoreDumps()
	}
	debug.SetTraceback("crash")
}

// NotifyShutdown returns a context that the first SIGINT, SIGTERM or SIGHUP cancels. The second one terminates the process.
func NotifyShutdown() context.Context {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	context.AfterFunc(ctx, stop)
	return ctx
}

// ReloadOnHangup makes each SIGHUP call reload until ctx ends. The signal no longer shuts the process down.
func ReloadOnHangup(ctx context.Context, reload func()) {
	hangups := make(chan os.Signal, 1)
	signal.Ignore(syscall.SIGHUP) // It removes the channel of NotifyShutdown.
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for {
			select {
			case <-hangups:
				reload()
			case <-ctx.Done():
				return
			}
		}
	}()
}
