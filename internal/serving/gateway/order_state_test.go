package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/httpapi"
)

type outcomeResponse interface {
	GetOutcome() *jorvikv1.Outcome
	GetState() jorvikv1.OrderState
}

// requireState sends request through every interface, and then asks for its outcome.
func (f *fixture) requireState(request *jorvikv1.PlaceOrderRequest, expectedStatus jorvikv1.OutcomeStatus, expectedState jorvikv1.OrderState) {
	f.t.Helper()
	responses := []outcomeResponse{
		callOK(f, f.PlaceOrder, request),
		f.streamOrders([]*jorvikv1.PlaceOrderRequest{request})[0],
		callOK(f, f.ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: request.OrderId}),
		callOK(f, f.GetOutcome, &jorvikv1.GetOutcomeRequest{OrderId: request.OrderId}),
	}
	body := httpapi.ResponseFormat.Format(request)
	for _, body := range []string{body, body + strings.Repeat(" ", httpapi.MaxSmallBodySize)} {
		response, decoded := f.sendHTTP("POST", "/v1/orders", body), new(jorvikv1.PlaceOrderResponse)
		require.Equal(f.t, http.StatusOK, response.statusCode, response.body)
		require.NoError(f.t, protojson.Unmarshal([]byte(response.body), decoded))
		responses = append(responses, decoded)
	}
	for index, response := range responses {
		require.Equal(f.t, expectedStatus, response.GetOutcome().GetStatus(), "response %d", index)
		require.Equal(f.t, expectedState, response.GetState(), "response %d", index)
		requireEqualMessages(f.t, responses[0].GetOutcome(), response.GetOutcome())
	}
}

func TestStateAccompaniesTheOutcome(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1, 100)
	first, second := newOrder("first"), newOrder("second")
	f.requireState(first, committed, jorvikv1.OrderState_ORDER_STATE_HELD)
	callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: first.OrderId})
	f.requireState(second, committed, jorvikv1.OrderState_ORDER_STATE_HELD)
	f.requireState(first, committed, jorvikv1.OrderState_ORDER_STATE_CANCELLED)
	callOK(f, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: second.OrderId})
	f.requireState(second, committed, jorvikv1.OrderState_ORDER_STATE_CAPTURED)
	f.requireState(newOrder("sold out"), rejected, jorvikv1.OrderState_ORDER_STATE_UNSPECIFIED)
	callOK(f, f.ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: "resolved"})
	f.requireState(newOrder("resolved"), aborted, jorvikv1.OrderState_ORDER_STATE_UNSPECIFIED)
}
