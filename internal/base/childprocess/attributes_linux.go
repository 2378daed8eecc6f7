package childprocess

import "syscall"

// newProcessAttributes makes a child die with its parent, so that a killed test
// or `cluster up` leaves nothing that holds ports. Its own process group keeps a
// terminal's SIGINT from bypassing the order in which the parent stops its children.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
