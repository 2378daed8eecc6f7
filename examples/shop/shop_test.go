package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

const saleReport = `
  10 lamps and 10 rugs are on sale.
  2 coupons leaked. 1 was already redeemed, and the other is revoked.
  The bot is blocked, and its 1 held order is cancelled.
  Only 3 lamps exist, and 8 are held. The last 5 orders are cancelled.
  A mispriced vase is removed from a cart, which keeps its rug and its coupon.
  4 orders are paid, one after an extension, and one is refunded.
  The sale is closed, with one order still held.
`

// Each sale cancels a rug and 5 lamps, and captures a rug and 3 lamps.
const booksReport = `sale    held  cancelled  released  captured  refunded  revenue
week-1  4500  14495      45        10497     1999      8498
week-2  4500  14495      45        10497     1999      8498
Of 300000 in deposits, the shop still owes its shoppers 274004.
The books balance.
`

func TestBooksBalanceAfterTwoSales(t *testing.T) {
	binary, err := localcluster.BuildBinary(t.TempDir())
	require.NoError(t, err)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Directory: t.TempDir(), Binary: binary, GatewayFlags: []string{"--drain-delay=0"}})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	store, err := client.New(client.Config{Addresses: cluster.GatewayAddresses()})
	require.NoError(t, err)
	t.Cleanup(store.Close)

	var output strings.Builder
	s := &shop{store: store, output: &output}
	require.NoError(t, s.runSales(t.Context()))
	require.Equal(t, "Sale week-1"+saleReport+"Sale week-2"+saleReport+booksReport, output.String())

	// An order of neither sale is in no summary, so the comparison must find its money and its unit.
	_, err = store.SetAvailability(t.Context(), &jorvikv1.SetAvailabilityRequest{RequestId: "other", ItemIds: []string{"rug"}, Paused: new(false)})
	require.NoError(t, err)
	other := &sale{shop: s, id: "other"}
	require.NoError(t, other.placeOrder(t.Context(), other.newOrder("1", "alice", "", newLine("rug", 4)), 0))
	computed, err := s.computeBooks(t.Context())
	require.NoError(t, err)
	require.EqualError(t, s.compareBooks(t.Context(), computed),
		"balances: the books have 274004, and the store 274000\nstock of rug: the books have 16, and the store 15")
}
