package format

import (
	"fmt"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// The stored directories hold these requests, so they must not change.
const (
	itemID, shopperID            = "lamp", "alice"
	initialStock, initialBalance = 100, 1000
	orderAmount                  = 7
	restockDelta                 = 5

	// currentLockCount is two sales of an undecided order with five keys, and of a
	// half-committed one with five secondaries.
	currentLockCount = 2 * (5 + 4)
	// In formats 1 to 3, each of those orders also has a lock on its hold.
	releasedLockCount = 2 * (6 + 5)
)

// sale is one set of orders, with one order per role.
type sale int

const (
	// checkpointedSale is in the stores, and has UUIDs as order IDs.
	checkpointedSale sale = iota
	// loggedSale is only in the Raft log.
	loggedSale
)

var sales = []sale{checkpointedSale, loggedSale}

// orderRole is the state in which an order is stored.
type orderRole int

const (
	roleHeld orderRole = iota
	roleCaptured
	roleCancelled
	// roleHalfCommitted has a committed primary and locked secondaries.
	roleHalfCommitted
	// roleUndecided has only locks.
	roleUndecided
	// roleSoldOut and roleAborted are fences.
	roleSoldOut
	roleAborted
	roleCount
)

func (s sale) getOrderID(role orderRole) string {
	if s == checkpointedSale {
		return fmt.Sprintf("0a1b2c3d-0000-4000-8000-%012d", role)
	}
	return fmt.Sprint("order-", role)
}

func (s sale) newOrder(role orderRole) *jorvikv1.PlaceOrderRequest {
	line := &jorvikv1.OrderLine{ItemId: itemID, Quantity: 1, PerShopperLimit: 10 * initialStock}
	if role == roleSoldOut {
		line.Quantity = 2 * initialStock
	}
	return &jorvikv1.PlaceOrderRequest{
		OrderId: s.getOrderID(role), ShopperId: shopperID, SaleId: "sale", Amount: orderAmount,
		CouponCode: fmt.Sprint("coupon-", int(s)*int(roleCount)+int(role)), Lines: []*jorvikv1.OrderLine{line},
	}
}

// sendAdjustments stores a record and a fence, or finds them.
func (c *cluster) sendAdjustments(s sale) {
	callOK(c, c.service.AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: fmt.Sprint("restock-", s), ItemId: itemID, Delta: restockDelta})
	_, err := call(c, c.service.AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: fmt.Sprint("refused-", s), ItemId: itemID, Delta: -2 * initialStock})
	require.Equal(c.t, codes.FailedPrecondition, status.Code(err), err)
}
