//go:build !linux

package childprocess

import "syscall"

func newProcessAttributes() *syscall.SysProcAttr { return nil }
