package main

import (
	"encoding/json"
	"errors"
	"log"
	"net/http"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

const (
	saleID          = "midnight"
	unitPrice       = 1999 // In minor units. Every item of this sale has one price.
	perShopperLimit = 2
)

// checkoutRequest is the body of a PUT. A real service takes the shopper from its session.
type checkoutRequest struct {
	ShopperID  string `json:"shopper_id"`
	ItemID     string `json:"item_id"`
	Quantity   int32  `json:"quantity"`
	CouponCode string `json:"coupon_code"`
}

type checkoutResponse struct {
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
}

// checkoutService keeps no state. The browser creates the checkout ID before its first request and
// that ID is the order ID, so a double click, a reload or a crash of this service repeats one order.
type checkoutService struct {
	store *client.Client
	// paymentTimeout is how long an unpaid order keeps its stock.
	paymentTimeout time.Duration
}

func newHandler(store *client.Client, paymentTimeout time.Duration) http.Handler {
	service := checkoutService{store, paymentTimeout}
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /checkouts/{id}", service.placeOrder)
	mux.HandleFunc("POST /checkouts/{id}/resolve", service.resolveOrder)
	mux.HandleFunc("POST /checkouts/{id}/pay", service.payOrder)
	return mux
}

func (s checkoutService) placeOrder(writer http.ResponseWriter, request *http.Request) {
	var checkout checkoutRequest
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, 4096))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&checkout); err != nil {
		writeResponse(writer, http.StatusBadRequest, checkoutResponse{State: "invalid", Reason: err.Error()})
		return
	}
	// Every field is a function of the request: a repeated order must have the same contents.
	result := s.store.PlaceOrder(request.Context(), &jorvikv1.PlaceOrderRequest{
		OrderId:       request.PathValue("id"),
		ShopperId:     checkout.ShopperID,
		Lines:         []*jorvikv1.OrderLine{{ItemId: checkout.ItemID, Quantity: int64(checkout.Quantity), PerShopperLimit: perShopperLimit}},
		CouponCode:    checkout.CouponCode,
		Amount:        unitPrice * int64(checkout.Quantity),
		SaleId:        saleID,
		HoldTimeoutMs: uint32(s.paymentTimeout.Milliseconds()),
	})
	if result.Err != nil {
		writeFailure(writer, result.Err)
		return
	}
	writeOutcome(writer, result.Outcome, result.State)
}

// resolveOrder is for a shopper who stops waiting. The order has either committed or never will, so
// after "declined", "aborted", "cancelled" or "expired" it is safe to check out again under a new ID.
func (s checkoutService) resolveOrder(writer http.ResponseWriter, request *http.Request) {
	outcome, state, err := s.store.ResolveOrderWithState(request.Context(), request.PathValue("id"))
	if err != nil {
		writeFailure(writer, err)
		return
	}
	writeOutcome(writer, outcome, state)
}

// payOrder is called once the payment provider has authorized the amount. Collect it after "paid", and void it after "expired".
func (s checkoutService) payOrder(writer http.ResponseWriter, request *http.Request) {
	_, err := s.store.CaptureOrder(request.Context(), request.PathValue("id"))
	switch getKnownCode(err) {
	case codes.OK:
		writeResponse(writer, http.StatusOK, checkoutResponse{State: "paid"})
	case codes.FailedPrecondition: // The hold has timed out, or the order was cancelled. Neither can be undone.
		writeResponse(writer, http.StatusGone, checkoutResponse{State: "expired"})
	case codes.NotFound:
		writeResponse(writer, http.StatusNotFound, checkoutResponse{State: "invalid", Reason: "the checkout has not been confirmed"})
	default:
		writeFailure(writer, err)
	}
}

// writeOutcome confirms by state: a cancelled or expired order stays committed, but its stock may have been sold again.
func writeOutcome(writer http.ResponseWriter, outcome *jorvikv1.Outcome, state jorvikv1.OrderState) {
	switch outcomeStatus := client.GetOutcomeStatus(outcome); {
	case state == jorvikv1.OrderState_ORDER_STATE_HELD, state == jorvikv1.OrderState_ORDER_STATE_CAPTURED:
		writeResponse(writer, http.StatusOK, checkoutResponse{State: "confirmed"})
	case state == jorvikv1.OrderState_ORDER_STATE_EXPIRED:
		writeResponse(writer, http.StatusGone, checkoutResponse{State: "expired"})
	case outcomeStatus == client.StatusCommitted:
		writeResponse(writer, http.StatusGone, checkoutResponse{State: "cancelled"})
	case outcomeStatus == client.StatusRejected:
		writeResponse(writer, http.StatusConflict, checkoutResponse{State: "declined", Reason: outcome.RejectReason.String()})
	default:
		writeResponse(writer, http.StatusGone, checkoutResponse{State: "aborted"})
	}
}

// writeFailure never tells the shopper that the order failed: an unknown order may have committed, and
// a refusal says nothing about an earlier request with the same ID. The browser repeats its request.
func writeFailure(writer http.ResponseWriter, err error) {
	if code := getKnownCode(err); code == codes.InvalidArgument || code == codes.AlreadyExists {
		writeResponse(writer, http.StatusBadRequest, checkoutResponse{State: "invalid", Reason: status.Convert(err).Message()})
		return
	}
	log.Printf("checkout is pending: %v", err)
	writer.Header().Set("Retry-After", "1")
	writeResponse(writer, http.StatusServiceUnavailable, checkoutResponse{State: "pending"})
}

// getKnownCode ignores the code of the last send if an earlier one may take effect.
func getKnownCode(err error) codes.Code {
	if errors.Is(err, client.ErrUnknown) {
		return codes.Unknown
	}
	return status.Code(err)
}

func writeResponse(writer http.ResponseWriter, statusCode int, response checkoutResponse) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	if err := json.NewEncoder(writer).Encode(response); err != nil {
		log.Printf("write response: %v", err)
	}
}
