package audit

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/orders/consistency"
	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
)

// newStore returns a store with orderCount orders, of which order-1 is captured and order-2 cancelled.
func newStore(t *testing.T, orderCount int) *referencestore.Store {
	store, ctx := referencestore.New(), t.Context()
	check := func(_ proto.Message, err error) { require.NoError(t, err) }
	check(store.CreateItems(ctx, &jorvikv1.CreateItemsRequest{Items: []*jorvikv1.Item{{ItemId: "lamp", Stock: 100_000}}}))
	check(store.CreateAccounts(ctx, &jorvikv1.CreateAccountsRequest{Accounts: []*jorvikv1.Account{{ShopperId: "alice", Balance: 1_000_000}}}))
	for index := range orderCount {
		code := fmt.Sprint("coupon-", index)
		check(store.CreateCoupons(ctx, &jorvikv1.CreateCouponsRequest{CouponCodes: []string{code}}))
		check(store.PlaceOrder(ctx, &jorvikv1.PlaceOrderRequest{
			OrderId: fmt.Sprint("order-", index), ShopperId: "alice", CouponCode: code, Amount: 10,
			Lines: []*jorvikv1.OrderLine{{ItemId: "lamp", Quantity: 2}},
		}))
	}
	check(store.CaptureOrder(ctx, &jorvikv1.CaptureOrderRequest{OrderId: "order-1"}))
	check(store.CancelOrder(ctx, &jorvikv1.CancelOrderRequest{OrderId: "order-2"}))
	return store
}

// auditEdited audits store with edit applied to every response of type Page.
func auditEdited[Page proto.Message](t *testing.T, store *referencestore.Store, edit func(Page)) *Report {
	address, _ := store.Serve(t, referencestore.EditResponses(func(response proto.Message) error {
		if page, ok := response.(Page); ok {
			edit(page)
		}
		return nil
	})...)
	report, err := Run(t.Context(), Config{Connection: client.Config{Addresses: []string{address}}, Concurrency: 2})
	require.NoError(t, err)
	return report
}

func TestAuditFindsAnUntimelyCaptureOrExpiry(t *testing.T) {
	report := auditEdited(t, newStore(t, 3), func(page *jorvikv1.ListOrdersResponse) {
		for _, order := range page.Orders {
			if order.ExpiresAt = order.PlacedAt; order.State.IsReleased() {
				order.State, order.ExpiresAt = jorvikv1.OrderState_ORDER_STATE_EXPIRED, nil
			}
		}
	})
	assert.Equal(t, 2, strings.Count(strings.Join(report.Violations, "\n"), "expires_at"))
}

func TestAuditAcceptsALateCaptureOnlyWithItsMark(t *testing.T) {
	for _, test := range []struct{ isLate, isMarked bool }{{true, true}, {true, false}, {false, true}} {
		report := auditEdited(t, newStore(t, 3), func(page *jorvikv1.ListOrdersResponse) {
			for _, order := range page.Orders {
				if order.State != jorvikv1.OrderState_ORDER_STATE_CAPTURED {
					continue
				}
				if order.IsCapturedLate = test.isMarked; test.isLate {
					order.ExpiresAt = order.PlacedAt
				}
			}
		})
		assert.Equal(t, test.isLate == test.isMarked, len(report.Violations) == 0, test)
	}
}

func TestAuditFindsReleasesAndRefundsThatTogetherExceedTheOrder(t *testing.T) {
	report := auditEdited(t, newStore(t, 3), func(page *jorvikv1.ListOrdersResponse) {
		for _, order := range page.Orders {
			if order.OrderId == "order-1" {
				order.ReleasedAmount, order.RefundedAmount = 5, 6
			}
		}
	})
	assert.Contains(t, report.Violations, `the releases and refunds of order "order-1" exceed it`)
}

func TestAuditFindsRefundsThatReturnedNothing(t *testing.T) {
	report := auditEdited(t, newStore(t, 2), func(page *jorvikv1.ListOrdersResponse) {
		for _, order := range page.Orders {
			order.RefundedAmount, order.ReturnedLines = 1, []*jorvikv1.ReturnedLine{{ItemId: "lamp", Quantity: 1}}
		}
	})
	assert.Regexp(t, `^account "alice".* are 18\nitem "lamp".* have 2 units\norder "order-0" is not captured.*\nrefunds .* 2 records are missing.*$`, strings.Join(report.Violations, "\n"))
}

func TestAuditPagesThroughConsistentStore(t *testing.T) {
	const orderCount = 2*pageSize + 500
	store := newStore(t, orderCount)
	report := auditEdited(t, store, func(proto.Message) {})
	assert.Empty(t, report.Violations)
	assert.Equal(t, RowCounts{Orders: orderCount, Holds: orderCount, Coupons: orderCount, Items: 1, Accounts: 1}, report.Rows)

	report = auditEdited(t, store, func(page *jorvikv1.ListHoldsResponse) { page.Holds = nil })
	assert.Len(t, report.Violations, consistency.MaxNamedViolations)
	assert.True(t, report.IsTruncated)
}

func TestAuditShrinksAPageThatTimesOut(t *testing.T) {
	const orderCount, maxTimelyCount = 1000, 400
	var timeoutCount atomic.Int32
	address, _ := newStore(t, orderCount).Serve(t, referencestore.EditResponses(func(response proto.Message) error {
		if page, ok := response.(*jorvikv1.ListOrdersResponse); !ok || len(page.Orders) <= maxTimelyCount {
			return nil
		}
		if timeoutCount.Add(1) > 5 {
			return status.Error(codes.Internal, "the page that timed out was requested again")
		}
		return status.FromContextError(context.DeadlineExceeded).Err()
	})...)
	report, err := Run(t.Context(), Config{Connection: client.Config{Addresses: []string{address}}, Concurrency: 1})
	require.NoError(t, err)
	assert.Positive(t, timeoutCount.Load())
	assert.Empty(t, report.Violations)
	assert.EqualValues(t, orderCount, report.Rows.Orders)
}

func TestAuditNamesEachViolation(t *testing.T) {
	store := newStore(t, 5)
	assert.Equal(t, []string{
		`item "lamp" has negative stock -1`,
		`item "lamp": total_supplied minus stock is 100001, but uncancelled orders have 8 units`,
	}, auditEdited(t, store, func(page *jorvikv1.ListItemsResponse) {
		visitRows(page.Items, func(item *jorvikv1.Item) { item.Stock = -1 })
	}).Violations)

	assert.Equal(t, []string{
		`account "alice": total_funded minus balance is 39, but its held and captured amounts are 40`,
	}, auditEdited(t, store, func(page *jorvikv1.ListAccountsResponse) {
		visitRows(page.Accounts, func(account *jorvikv1.Account) { account.Balance++ })
	}).Violations)

	assert.Equal(t, []string{
		`coupon "coupon-3" is redeemed by order "order-4", which does not exist or does not have it`,
		`order "order-3" has coupon "coupon-3", which it did not redeem`,
	}, auditEdited(t, store, func(page *jorvikv1.ListCouponsResponse) {
		visitRows(page.Coupons, func(coupon *jorvikv1.Coupon) {
			if coupon.CouponCode == "coupon-3" {
				coupon.RedeemedByOrderId = "order-4"
			}
		})
	}).Violations)

	assert.Equal(t, []string{
		`order "order-1" has no matching hold (shopper "alice", amount 10, ORDER_STATE_CAPTURED)`,
		`the hold of order "order-1" has no matching order (shopper "alice", amount 10, ORDER_STATE_HELD)`,
	}, auditEdited(t, store, func(page *jorvikv1.ListHoldsResponse) {
		visitRows(page.Holds, func(hold *jorvikv1.Hold) {
			if hold.OrderId == "order-1" {
				hold.State = jorvikv1.OrderState_ORDER_STATE_HELD
			}
		})
	}).Violations)

	assert.Equal(t, []string{
		`coupon "coupon-0" is redeemed by order "order-0", which does not exist or does not have it`,
		`item "lamp": total_supplied minus stock is 8, but uncancelled orders have 6 units`,
		`the hold of order "order-0" has no matching order (shopper "alice", amount 10, ORDER_STATE_HELD)`,
	}, auditEdited(t, store, func(page *jorvikv1.ListOrdersResponse) {
		page.Orders = slices.DeleteFunc(page.Orders, func(order *jorvikv1.Order) bool { return order.OrderId == "order-0" })
	}).Violations)
}

func TestAuditFindsAnExceededPurchaseLimit(t *testing.T) {
	store := newStore(t, 4)
	for limit, isExceeded := range map[int64]bool{5: true, 6: false} {
		report := auditEdited(t, store, func(page *jorvikv1.ListOrdersResponse) {
			visitRows(page.Orders, func(order *jorvikv1.Order) { order.Lines[0].PerShopperLimit = limit })
		})
		assert.Equal(t, isExceeded, strings.Contains(strings.Join(report.Violations, "\n"), "have 6 units, but their highest per_shopper_limit"), report.Violations)
	}
}
