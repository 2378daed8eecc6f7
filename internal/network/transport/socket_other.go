//go:build !linux

package transport

import (
	"net"
	"time"
)

// SetUserTimeout does nothing: TCP_USER_TIMEOUT exists only on Linux.
func SetUserTimeout(*net.TCPConn, time.Duration) error { return nil }

// countSegments returns zero, so lost packets show only as late probes.
func countSegments(net.Conn) SegmentCounts { return SegmentCounts{} }
