package process

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// signalStatusBase plus a signal's number is the status that a shell reports for a process that the signal has ended.
const signalStatusBase = 128

// RunAsInit returns at once unless the process has PID 1, as in a container. It then runs the same command as a child,
// forwards signals to it, and exits with its status. The kernel discards the SIGABRT that PID 1 sends itself, so a
// crash would end with the runtime's status 2, which is that of a usage error.
func RunAsInit() {
	if os.Getpid() != 1 {
		return
	}
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM)
	child, err := startSameCommand()
	if err != nil {
		fmt.Fprintln(os.Stderr, "jorvik: starting the command as a child of PID 1:", err)
		os.Exit(1)
	}
	go func() {
		for received := range signals {
			_ = child.Process.Signal(received) // It fails only once the child has exited.
		}
	}()
	_ = child.Wait() // Its error repeats the status.
	if status := child.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
		os.Exit(signalStatusBase + int(status.Signal()))
	}
	os.Exit(child.ProcessState.ExitCode())
}

func startSameCommand() (*exec.Cmd, error) {
	path, err := os.Executable()
	if err != nil {
		return nil, err
	}
	child := &exec.Cmd{Path: path, Args: os.Args, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
	// In its own process group the child gets a terminal's SIGINT only once. A second one would skip its shutdown.
	_, foregroundError := unix.IoctlGetInt(syscall.Stdin, unix.TIOCGPGRP)
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Foreground: foregroundError == nil}
	return child, child.Start()
}
