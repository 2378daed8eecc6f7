package freeport

import (
	"net"
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Without the locks, 800 random ports of 17,000 would have about 19 duplicates.
func TestReservationsAreDisjointWithoutListeners(t *testing.T) {
	isReserved := map[string]bool{}
	for range 100 {
		var reservation Reservation
		t.Cleanup(reservation.Release)
		for range 8 {
			address, err := reservation.ReserveAny()
			require.NoError(t, err)
			require.False(t, isReserved[address], "%s was selected twice", address)
			isReserved[address] = true
		}
	}
}

func TestReservedAddressAcceptsOneListenerAtATime(t *testing.T) {
	var reservation Reservation
	defer reservation.Release()
	selected, err := reservation.ReserveAny()
	require.NoError(t, err)
	address := netip.MustParseAddrPort(selected)
	for range 2 {
		listener, err := net.Listen("tcp", selected)
		require.NoError(t, err)
		require.ErrorIs(t, reservation.Reserve(address), syscall.EADDRINUSE)
		require.NoError(t, listener.Close())
		require.NoError(t, reservation.Reserve(address))
	}
}
