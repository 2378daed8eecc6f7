//go:build !linux

package s3test

import "syscall"

func newProcessAttributes() *syscall.SysProcAttr { return nil }
