package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/childprocess"
)

// terminateTimeout is how long a process may drain before it is killed.
const terminateTimeout = 15 * time.Second

// child is one run of a process.
type child struct {
	// command.ProcessState is valid once exited is closed.
	command *exec.Cmd
	exited  <-chan struct{}
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// stop sends signal and waits for the exit. It reports whether that took SIGKILL
// after terminateTimeout.
func (c *child) stop(signal syscall.Signal) (hasTimedOut bool) {
	// Signalling fails only if the process has already exited.
	_ = c.command.Process.Signal(signal)
	_ = c.command.Process.Signal(syscall.SIGCONT)
	timer := time.AfterFunc(terminateTimeout, func() { _ = c.command.Process.Kill() })
	<-c.exited
	return !timer.Stop()
}

// spawn starts p. The caller holds c.mutex, or has not shared c yet.
func (c *Cluster) spawn(p *Process) error {
	logFile, err := os.OpenFile(c.LogPath(p.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	command := exec.CommandContext(context.Background(), p.Command[0], p.Command[1:]...)
	command.Env = c.getEnvironment()
	command.Stdout, command.Stderr = logFile, logFile
	exited, err := childprocess.Start(command)
	if err != nil {
		return errors.Join(fmt.Errorf("start %s: %w", p.Name, err), logFile.Close())
	}
	p.PID, c.children[p.Name] = command.Process.Pid, &child{command: command, exited: exited}
	return logFile.Close()
}

func (c *Cluster) getChild(name string) (*child, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.getProcess(name)
	return c.children[name], err
}

// IsRunning reports whether the named process is alive, even if paused.
func (c *Cluster) IsRunning(name string) bool {
	running, _ := c.getChild(name)
	return running != nil && !running.hasExited()
}

// Kill sends SIGKILL to the named process, if it is running, and waits for its exit.
func (c *Cluster) Kill(name string) error { return c.stopProcess(name, syscall.SIGKILL) }

// Terminate sends SIGTERM to the named process, if it is running, and waits for
// its exit. One that takes too long is killed, which is an error.
func (c *Cluster) Terminate(name string) error { return c.stopProcess(name, syscall.SIGTERM) }

func (c *Cluster) stopProcess(name string, signal syscall.Signal) error {
	running, err := c.getChild(name)
	if running != nil && running.stop(signal) {
		return fmt.Errorf("%s did not exit within %s and was killed", name, terminateTimeout)
	}
	return err
}

// Pause sends SIGSTOP to the named process.
func (c *Cluster) Pause(name string) error { return c.sendSignal(name, syscall.SIGSTOP) }

// Resume sends SIGCONT to the named process.
func (c *Cluster) Resume(name string) error { return c.sendSignal(name, syscall.SIGCONT) }

func (c *Cluster) sendSignal(name string, signal syscall.Signal) error {
	running, err := c.getChild(name)
	if err != nil {
		return err
	}
	if err := running.command.Process.Signal(signal); err != nil {
		return fmt.Errorf("signal %s: %w", name, err)
	}
	return nil
}

// Restart runs the command of the named process, which it first kills if it is
// running. It does not wait until the process is ready.
func (c *Cluster) Restart(name string) error {
	if err := c.Kill(name); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped || !c.children[name].hasExited() {
		return fmt.Errorf("cannot restart %s: the cluster has stopped, or another call has restarted it", name)
	}
	p, err := c.getProcess(name)
	if err != nil {
		return err
	}
	if err := c.spawn(p); err != nil {
		return err
	}
	return c.writeManifest()
}

// SetBinary makes the named process run the executable at path from its next restart on.
func (c *Cluster) SetBinary(name, path string) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p, err := c.getProcess(name)
	if err != nil {
		return err
	}
	// Copies of p that callers hold share the old slice.
	p.Command = slices.Concat([]string{path}, p.Command[1:])
	return nil
}

// AddServer starts another server, which joins by itself. It does not wait until
// the server is ready. Config.Advertise must not call the cluster.
func (c *Cluster) AddServer() (Process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return Process{}, errors.New("cannot add a server: the cluster has stopped")
	}
	servers := selectServers(c.processes)
	added := newServer(c.config.Directory, len(servers))
	if err := assignFreePorts(&added, &c.ports); err != nil {
		return Process{}, err
	}
	added.Address = chooseAddress(c.config, added)
	added.Command = buildCommand(c.config, added, computeSharedFlags(servers, len(c.processes)+1))
	if err := c.spawn(&added); err != nil {
		return Process{}, err
	}
	c.processes = append(c.processes, added)
	return added, c.writeManifest()
}

// Stop terminates the gateways, so that they finish their orders, and then the
// servers. It keeps the data.
func (c *Cluster) Stop() {
	c.mutex.Lock()
	wasStopped := c.isStopped
	c.isStopped = true
	c.mutex.Unlock()
	if wasStopped {
		return
	}
	for _, processes := range [][]Process{c.Gateways(), c.Servers()} {
		var group sync.WaitGroup
		errs := make([]error, len(processes))
		for i, p := range processes {
			group.Go(func() { errs[i] = c.Terminate(p.Name) })
		}
		group.Wait()
		if err := errors.Join(errs...); err != nil {
			c.reportProgress("%v", err)
		}
	}
	c.ports.Release()
	_ = c.lock.Close()
}
