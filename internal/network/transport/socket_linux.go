package transport

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// SetUserTimeout closes socket once sent data has been unacknowledged for timeout.
func SetUserTimeout(socket *net.TCPConn, timeout time.Duration) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}

// countSegments returns zero for a socket that is closed or is not TCP.
func countSegments(socket net.Conn) (counts SegmentCounts) {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return counts
	}
	if raw, err := tcpSocket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				counts = SegmentCounts{Sent: info.Data_segs_out, Retransmitted: info.Total_retrans}
			}
		})
	}
	return counts
}
