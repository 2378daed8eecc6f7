// Package freeporttest reserves ports for the duration of a test.
package freeporttest

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/tools/freeport"
)

// NewReservation returns an empty Reservation that is released when t ends.
func NewReservation(t testing.TB) *freeport.Reservation {
	reservation := new(freeport.Reservation)
	t.Cleanup(reservation.Release)
	return reservation
}

// ReserveAddress returns an address that no other test selects until t ends.
func ReserveAddress(t testing.TB) string {
	address, err := NewReservation(t).ReserveAny()
	require.NoError(t, err)
	return address
}

// Listen listens on a reserved address, which stays unused after the listener closes.
func Listen(t testing.TB) net.Listener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", ReserveAddress(t))
	require.NoError(t, err)
	return listener
}
