//go:build !linux

package transport

import (
	"net"
	"time"
)

// SetUserTimeout does nothing: TCP_USER_TIMEOUT exists only on Linux.
func SetUserTimeout(*net.TCPConn, time.Duration) error { return nil }
