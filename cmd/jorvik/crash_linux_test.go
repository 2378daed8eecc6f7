package main

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// crashWithOutput also requires that output, which other processes may share, stays blocking.
func (p *testProcess) crashWithOutput(output *os.File) {
	descriptor := output.Fd()
	require.NoError(p.t, syscall.SetNonblock(int(descriptor), false))
	p.Stderr = output
	p.startWithFlags()
	p.waitForResponse("/healthz", "^200")
	flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0)
	require.NoError(p.t, err)
	require.Zero(p.t, flags&unix.O_NONBLOCK)
	require.NoError(p.t, p.Process.Signal(syscall.SIGQUIT))
}

func TestCrashedProcessExitsWhileItsLogIsBlocked(t *testing.T) {
	forEachRole(t, func(t *testing.T, p *testProcess) {
		p.crashWithOutput(openFullPipe(t))
		require.ErrorContains(t, p.Wait(), "signal: abort")
	})
}

// It passes only while the bug exists. README.md lists it under "Known issues".
func TestKnownBugCrashedProcessWaitsForABlockedSocket(t *testing.T) {
	forEachRole(t, func(t *testing.T, p *testProcess) {
		p.crashWithOutput(openFullSocket(t))
		defer time.AfterFunc(10*time.Second, func() { _ = p.Process.Kill() }).Stop()
		require.ErrorContains(t, p.Wait(), "signal: killed")
	})
}

func openFullSocket(t *testing.T) *os.File {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	for err == nil {
		_, err = syscall.Write(descriptors[1], []byte{0})
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	return writer
}
