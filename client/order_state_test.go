package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
)

func TestStateOfCancelledOrderIsReturned(t *testing.T) {
	const (
		unspecified = jorvikv1.OrderState_ORDER_STATE_UNSPECIFIED
		cancelled   = jorvikv1.OrderState_ORDER_STATE_CANCELLED
	)
	for _, test := range []struct {
		gatewayHasState     bool
		expectedResultState jorvikv1.OrderState
		expectedReadCount   int64
	}{{true, cancelled, 0}, {false, unspecified, 2}} {
		t.Run(fmt.Sprint("gateway has state: ", test.gatewayHasState), func(t *testing.T) {
			var readCount atomic.Int64
			address, _ := referencestore.New().Serve(t, referencestore.EditResponses(func(response proto.Message) error {
				if _, isRead := response.(*jorvikv1.Order); isRead {
					readCount.Add(1)
				} else if !test.gatewayHasState {
					clearState(response)
				}
				return nil
			})...)
			store := newClient(t, client.Config{Addresses: []string{address}})
			order := &jorvikv1.PlaceOrderRequest{OrderId: "o", ShopperId: "alice", Lines: []*jorvikv1.OrderLine{{ItemId: "rug", Quantity: 1}}}
			_, err := store.CreateItems(t.Context(), []*jorvikv1.Item{{ItemId: "rug", Stock: 1}})
			require.NoError(t, err)
			_, err = store.CreateAccounts(t.Context(), []*jorvikv1.Account{{ShopperId: "alice"}})
			require.NoError(t, err)
			require.Equal(t, client.StatusCommitted, store.PlaceOrder(t.Context(), order).Status)
			_, err = store.CancelOrder(t.Context(), "o")
			require.NoError(t, err)

			repeated := store.PlaceOrder(t.Context(), order)
			require.Equal(t, client.StatusCommitted, repeated.Status)
			require.Equal(t, test.expectedResultState, repeated.State)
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
			require.Equal(t, test.expectedReadCount, readCount.Load())
		})
	}
}

// clearState turns response into that of a gateway that predates the state field.
func clearState(response proto.Message) {
	switch response := response.(type) {
	case *jorvikv1.ResolveOrderResponse:
		response.State = 0
	case *jorvikv1.GetOutcomeResponse:
		response.State = 0
	case *jorvikv1.PlaceOrdersResponse:
		for _, result := range response.Results {
			result.State = 0
		}
	}
}
