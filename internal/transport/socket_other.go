//go:build !linux

package transport

import "net"

// setAcknowledgmentTimeout does nothing: TCP_USER_TIMEOUT exists only on Linux.
func setAcknowledgmentTimeout(*net.TCPConn) error { return nil }
