package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
)

func TestStateOfCancelledOrderIsReturned(t *testing.T) {
	const (
		unspecified = jorvikv1.OrderState_ORDER_STATE_UNSPECIFIED
		cancelled   = jorvikv1.OrderState_ORDER_STATE_CANCELLED
	)
	address, _ := referencestore.New().Serve(t)
	store := newClient(t, client.Config{Addresses: []string{address}})
	order := &jorvikv1.PlaceOrderRequest{OrderId: "o", ShopperId: "alice", IsFree: true, Lines: []*jorvikv1.OrderLine{{ItemId: "rug", Quantity: 1}}}
	_, err := store.CreateItems(t.Context(), []*jorvikv1.Item{{ItemId: "rug", Stock: 1}})
	require.NoError(t, err)
	_, err = store.CreateAccounts(t.Context(), []*jorvikv1.Account{{ShopperId: "alice"}})
	require.NoError(t, err)
	require.Equal(t, client.StatusCommitted, store.PlaceOrder(t.Context(), order).Status)
	_, err = store.CancelOrder(t.Context(), "o")
	require.NoError(t, err)

	repeated := store.PlaceOrder(t.Context(), order)
	require.Equal(t, client.StatusCommitted, repeated.Status)
	require.Equal(t, cancelled, repeated.State)
	for _, call := range []func(context.Context, string) (*jorvikv1.Outcome, jorvikv1.OrderState, error){store.ResolveOrderWithState, store.GetOutcomeWithState} {
		outcome, state, err := call(t.Context(), "o")
		require.NoError(t, err)
		require.Equal(t, repeated.Outcome.CommitTs, outcome.CommitTs)
		require.Equal(t, cancelled, state)
	}
	outcome, state, err := store.ResolveOrderWithState(t.Context(), "never placed")
	require.NoError(t, err)
	require.Equal(t, client.StatusAborted, client.GetOutcomeStatus(outcome))
	require.Equal(t, unspecified, state)
}
