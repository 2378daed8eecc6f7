// Package freeport reserves loopback TCP ports for listeners that start later,
// or that stop and start again.
package freeport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
)

const (
	// The range is below the ephemeral ports, which outgoing connections and
	// listeners on port 0 take.
	minPort      = 15000
	maxPort      = 32000
	attemptCount = 100
)

// Reservation keeps other Reservations, in any process, from selecting its
// ports. Each port's lock is the UDP socket of the same number: it leaves the
// TCP port usable, and is released when the process exits.
//
// The zero value is empty and ready for use, by one goroutine at a time.
type Reservation struct {
	locks []*net.UDPConn
}

// GetAddress returns the loopback address with the given port.
func GetAddress(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)
}

// ReserveAny selects and reserves an address that has no listener.
func (r *Reservation) ReserveAny() (_ string, err error) {
	for range attemptCount {
		address := GetAddress(minPort + rand.N[uint16](maxPort-minPort))
		if err = r.lock(address); err != nil {
			continue
		}
		if err = checkNoListener(address); err == nil {
			return address.String(), nil
		}
	}
	return "", fmt.Errorf("no free port from %d to %d in %d attempts: %w", minPort, maxPort, attemptCount, err)
}

// Reserve reserves an address that the caller selected. It fails if the address
// has a listener.
func (r *Reservation) Reserve(address netip.AddrPort) error {
	// An unrelated program may own the UDP port, which keeps ReserveAny away as well.
	_ = r.lock(address)
	return checkNoListener(address)
}

// Release frees all ports of r.
func (r *Reservation) Release() {
	for _, lock := range r.locks {
		_ = lock.Close()
	}
	r.locks = nil
}

func (r *Reservation) lock(address netip.AddrPort) error {
	lock, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err == nil {
		r.locks = append(r.locks, lock)
	}
	return err
}

// checkNoListener binds without listening. A concurrent fork keeps the socket
// open until its exec, and a listening one would block the real listener.
func checkNoListener(address netip.AddrPort) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	syscall.CloseOnExec(socket)
	if err = errors.Join(
		syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(socket, &syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}),
		syscall.Close(socket),
	); err != nil {
		return fmt.Errorf("bind %s: %w", address, err)
	}
	return nil
}
