package s3test

import "syscall"

// newProcessAttributes ends the server with a test process that has been killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
