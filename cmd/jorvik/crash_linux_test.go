package main

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCrashedProcessExitsWhileItsLogIsBlocked(t *testing.T) {
	for name, openOutput := range map[string]func(*testing.T) *os.File{"pipe": openFullPipe, "socket": openFullSocket} {
		t.Run(name, func(t *testing.T) {
			forEachRole(t, func(t *testing.T, p *testProcess) {
				output := openOutput(t)
				require.NoError(t, syscall.SetNonblock(int(output.Fd()), false))
				p.Stderr = output
				p.startWithFlags()
				p.waitForResponse("/healthz", "^200")
				require.NoError(t, p.Process.Signal(syscall.SIGQUIT))
				require.ErrorContains(t, p.Wait(), "signal: abort")
			})
		})
	}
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
