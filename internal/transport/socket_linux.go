package transport

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

func setAcknowledgmentTimeout(socket *net.TCPConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgmentTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
