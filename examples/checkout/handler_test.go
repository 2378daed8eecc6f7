package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

func TestCheckout(t *testing.T) {
	binary, err := localcluster.BuildBinary(t.TempDir())
	require.NoError(t, err)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Directory: t.TempDir(), Binary: binary, GatewayFlags: []string{"--drain-delay=0"}})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	newClient := func(timeout time.Duration) *client.Client {
		store, err := client.New(client.Config{Addresses: cluster.GatewayAddresses(), Timeout: timeout})
		require.NoError(t, err)
		t.Cleanup(store.Close)
		return store
	}
	store := newClient(time.Minute)
	_, err = store.CreateItems(t.Context(), []*jorvikv1.Item{{ItemId: "lamp", Stock: 10}, {ItemId: "rug", Stock: 10}, {ItemId: "last rug", Stock: 1}})
	require.NoError(t, err)
	_, err = store.CreateAccounts(t.Context(), []*jorvikv1.Account{{ShopperId: "alice", Balance: 100_000}, {ShopperId: "bob", Balance: 100_000}})
	require.NoError(t, err)

	paymentTimeout := time.Hour
	send := func(store *client.Client, method, path, body string) string {
		recorder := httptest.NewRecorder()
		newHandler(store, paymentTimeout).ServeHTTP(recorder, httptest.NewRequest(method, path, strings.NewReader(body)))
		var response checkoutResponse
		require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &response))
		return response.State
	}
	checkOut := func(store *client.Client, checkoutID, itemID string, quantity int) string {
		return send(store, http.MethodPut, "/checkouts/"+checkoutID, fmt.Sprintf(`{"shopper_id": "alice", "item_id": %q, "quantity": %d}`, itemID, quantity))
	}
	resolve := func(checkoutID string) string {
		return send(store, http.MethodPost, "/checkouts/"+checkoutID+"/resolve", "")
	}

	assert.Equal(t, "confirmed", checkOut(store, "cart-1", "lamp", 2))
	assert.Equal(t, "confirmed", checkOut(store, "cart-1", "lamp", 2), "a repeated request")
	assert.Equal(t, "confirmed", resolve("cart-1"))
	assert.Equal(t, "invalid", checkOut(store, "cart-1", "lamp", 1), "the same ID with other contents")
	assert.Equal(t, "invalid", checkOut(store, "cart-2", "lamp", 0))
	assert.Equal(t, "declined", checkOut(store, "cart-3", "lamp", 1), "over the limit")
	assert.Equal(t, "aborted", resolve("cart-4"))
	assert.Equal(t, "aborted", checkOut(store, "cart-4", "rug", 1), "a request that arrives after it was resolved")

	assert.Equal(t, "confirmed", checkOut(store, "cart-6", "last rug", 1))
	_, err = store.CancelOrder(t.Context(), "cart-6")
	require.NoError(t, err)
	assert.Equal(t, "confirmed", send(store, http.MethodPut, "/checkouts/cart-7", `{"shopper_id": "bob", "item_id": "last rug", "quantity": 1}`))
	assert.Equal(t, "cancelled", checkOut(store, "cart-6", "last rug", 1), "a repeated request for a unit that was sold again")
	assert.Equal(t, "cancelled", resolve("cart-6"))
	pay := func(checkoutID string) string {
		return send(store, http.MethodPost, "/checkouts/"+checkoutID+"/pay", "")
	}
	assert.Equal(t, "paid", pay("cart-7"))
	assert.Equal(t, "confirmed", resolve("cart-7"))

	paymentTimeout = time.Millisecond
	assert.Contains(t, []string{"confirmed", "expired"}, checkOut(store, "cart-8", "rug", 2))
	require.Eventually(t, func() bool { return resolve("cart-8") == "expired" }, time.Minute, 10*time.Millisecond)
	assert.Equal(t, "expired", pay("cart-8"))
	paymentTimeout = time.Hour

	// Each run of fulfilment ends once the saved cursor covers a shipment. The feed may send an order before that cursor.
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	shipNext := func() (orderIDs []string) {
		ctx, cancel := context.WithCancel(t.Context())
		var captureTS atomic.Uint64
		var cursorWait sync.WaitGroup
		defer cursorWait.Wait()
		cursorWait.Go(func() {
			defer cancel()
			assert.Eventually(t, func() bool {
				cursor, err := readCursor(cursorPath)
				return err == nil && captureTS.Load() != 0 && cursor >= captureTS.Load()
			}, time.Minute, time.Millisecond)
		})
		require.ErrorIs(t, fulfilOrders(ctx, store, cursorPath, func(order *jorvikv1.Order) error {
			orderIDs = append(orderIDs, order.OrderId)
			captureTS.Store(order.StateCommitTs)
			return nil
		}), context.Canceled)
		return orderIDs
	}
	assert.Equal(t, []string{"cart-7"}, shipNext())
	assert.Equal(t, "paid", pay("cart-1"))
	assert.Equal(t, []string{"cart-1"}, shipNext())

	// The gateway pauses with the order in its socket, and executes it after the caller's timeout.
	shortTimeoutStore := newClient(2 * time.Second)
	require.Eventually(t, func() bool { return shortTimeoutStore.Ping(t.Context()) == nil }, time.Minute, time.Millisecond)
	gateway := cluster.Gateways()[0].Name
	require.NoError(t, cluster.Pause(gateway))
	require.Eventually(t, func() bool { return shortTimeoutStore.Ping(t.Context()) != nil }, time.Minute, time.Millisecond)
	assert.Equal(t, "pending", checkOut(shortTimeoutStore, "cart-5", "rug", 1))
	require.NoError(t, cluster.Resume(gateway))
	assert.Equal(t, "confirmed", checkOut(store, "cart-5", "rug", 1))

	snapshot, err := store.ReadSnapshot(t.Context(), &jorvikv1.ReadSnapshotRequest{ShopperIds: []string{"alice"}})
	require.NoError(t, err)
	assert.EqualValues(t, 100_000-3*unitPrice, snapshot.Accounts[0].Balance)
}
