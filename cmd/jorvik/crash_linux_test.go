package main

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/jorvik-market/jorvik/internal/testkit/prerequisite"
)

func (p *testProcess) crashWithOutput(output *os.File, mustStayBlocking bool) {
	descriptor := output.Fd()
	require.NoError(p.t, syscall.SetNonblock(int(descriptor), false))
	p.Stderr = output
	p.startWithFlags()
	p.waitForResponse("/healthz", "^200")
	if mustStayBlocking {
		flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0)
		require.NoError(p.t, err)
		require.Zero(p.t, flags&unix.O_NONBLOCK)
	}
	require.NoError(p.t, p.Process.Signal(syscall.SIGQUIT))
}

func TestCrashedProcessExitsWhileItsLogIsBlocked(t *testing.T) {
	forEachRole(t, func(t *testing.T, p *testProcess) {
		p.crashWithOutput(openFullPipe(t), true) // Other processes may share it.
		require.ErrorContains(t, p.Wait(), "signal: abort")
	})
}

func TestCrashedProcessExitsWhileItsSocketIsBlocked(t *testing.T) {
	forEachRole(t, func(t *testing.T, p *testProcess) {
		p.crashWithOutput(openFullSocket(t), false)
		require.ErrorContains(t, p.Wait(), "signal: abort")
	})
}

// runInUserNamespace makes the process the only user of a new user namespace, and so takes its capabilities outside it.
func (p *testProcess) runInUserNamespace(userID int, cloneFlags uintptr) {
	p.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | cloneFlags,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: userID, HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: userID, HostID: os.Getgid(), Size: 1}},
	}
	probe := exec.Command("true")
	probe.SysProcAttr = p.SysProcAttr
	if err := probe.Run(); err != nil {
		prerequisite.ReportMissing(p.t, "user namespaces", err)
	}
}

func TestCrashedProcessExitsWhileAPipeThatItCannotOpenIsBlocked(t *testing.T) {
	forEachRole(t, func(t *testing.T, p *testProcess) {
		p.runInUserNamespace(1, 0)
		output := openFullPipe(t)
		require.NoError(t, output.Chmod(0)) // As for the pipe of another user.
		p.crashWithOutput(output, false)
		require.ErrorContains(t, p.Wait(), "signal: abort")
	})
}

func TestProcessWithPID1ExitsWithTheStatusOfItsSignal(t *testing.T) {
	for signal, expectedStatus := range map[syscall.Signal]int{syscall.SIGQUIT: 134, syscall.SIGTERM: 0} {
		t.Run(signal.String(), func(t *testing.T) {
			forEachRole(t, func(t *testing.T, p *testProcess) {
				p.runInUserNamespace(0, syscall.CLONE_NEWPID)
				p.startWithFlags()
				p.waitForResponse("/healthz", "^200")
				require.NoError(t, p.Process.Signal(signal))
				_ = p.Wait()
				require.Equal(t, expectedStatus, p.ProcessState.ExitCode())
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
