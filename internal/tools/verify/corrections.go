package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// revokeCoupon races a revocation with an order for its coupon, and then orders with that coupon again.
func (s *session) revokeCoupon() {
	first := s.newOrder(s.random)
	code := cmp.Or(first.CouponCode, s.formatID("coupon", s.random.IntN(s.couponCount)))
	s.sendConcurrently(first, &jorvikv1.RevokeCouponsRequest{CouponCodes: []string{code}})
	s.send(s.addOrder(s.random, func(order *jorvikv1.PlaceOrderRequest) { order.CouponCode = code }))
}

// blockAccount races a block and its end with orders of the shopper, and then lists the shopper's ledger.
func (s *session) blockAccount() {
	shopperID := s.pickOrdinaryShopper()
	for _, isBlocked := range []bool{true, false} {
		newOrder := func() proto.Message {
			return s.addOrder(s.random, func(order *jorvikv1.PlaceOrderRequest) { order.ShopperId = shopperID })
		}
		s.sendConcurrently(newOrder(), &jorvikv1.SetAccountsBlockedRequest{
			RequestId: fmt.Sprintf("%s-block-%x", s.prefix, s.random.Uint64()), ShopperIds: []string{shopperID}, Blocked: isBlocked, Reason: "verify",
		})
		s.send(newOrder())
	}
	s.send(&jorvikv1.ListLedgerEntriesRequest{ShopperId: shopperID, PageSize: 1 + s.random.Int32N(20)})
}

// revocation bounds when a coupon was revoked, which the API does not report.
type revocation struct {
	// firstSend is the Start of the first request that was not refused.
	firstSend time.Duration
	// visibleTS is the lowest snapshot that has shown the revocation, or must show it.
	visibleTS uint64
}

// getRevocation returns the highest values for a coupon that no call has tried to revoke.
func (r *replay) getRevocation(code string) revocation {
	return cmp.Or(r.revocations[code], revocation{never, math.MaxUint64})
}

func (r *replay) addRevocations(calls []*Call, clock *logicalClock) {
	update := func(code string, firstSend time.Duration, visibleTS uint64) {
		known := r.getRevocation(code)
		r.revocations[code] = revocation{min(known.firstSend, firstSend), min(known.visibleTS, visibleTS)}
	}
	for _, call := range calls {
		if request, isRevocation := call.Request.(*jorvikv1.RevokeCouponsRequest); isRevocation && !call.isRefused() {
			visibleTS := uint64(math.MaxUint64)
			// A request has one coupon, so an empty response says that it is revoked.
			if call.Response != nil && proto.Size(call.Response) == 0 {
				_, visibleTS = clock.getBounds(call.Start, call.End)
			}
			update(request.CouponCodes[0], call.Start, visibleTS)
		}
		response, _ := call.Response.(*jorvikv1.ReadSnapshotResponse)
		for _, coupon := range response.GetCoupons() {
			if coupon.Revoked {
				update(coupon.CouponCode, never, response.SnapshotTs)
			}
		}
	}
}

// addBlock takes a committed SetAccountsBlocked.
func (r *replay) addBlock(request *jorvikv1.SetAccountsBlockedRequest, commitTS uint64) {
	change := point{ts: commitTS}
	if request.Blocked {
		change.value = 1
	}
	for _, shopperID := range request.ShopperIds {
		r.blocks[shopperID] = slices.Insert(r.blocks[shopperID], r.blocks[shopperID].countUpTo(commitTS), change)
	}
}

// checkCorrections checks that no order commits with a revoked coupon or for a blocked account, and
// that each revocation was requested and was answered truly.
func checkCorrections(a *analysis, result *Result) {
	for _, order := range a.orders {
		if record := order.record; record != nil {
			result.expect(a.blocks[record.ShopperId].getValue(record.CommitTs) == 0, "{%v} committed while its account was blocked", record)
			result.expect(a.getRevocation(record.CouponCode).visibleTS == math.MaxUint64, "{%v} has a revoked coupon", record)
		}
	}
	for code, revoked := range a.revocations {
		low, _ := a.clock.getBounds(revoked.firstSend, revoked.firstSend)
		result.expect(revoked.firstSend != never && low <= revoked.visibleTS, "coupon %s is revoked at timestamp %d, before any request", code, revoked.visibleTS)
	}
	for _, call := range a.calls {
		if response, isRevocation := call.Response.(*jorvikv1.RevokeCouponsResponse); isRevocation {
			_, high := a.clock.getBounds(call.Start, call.End)
			codes, expected := call.Request.(*jorvikv1.RevokeCouponsRequest).CouponCodes, new(jorvikv1.RevokeCouponsResponse)
			if coupon := a.getCoupon(codes[0], high); coupon == nil {
				expected.NotFound = codes
			} else if coupon.RedeemedByOrderId != "" {
				expected.AlreadyRedeemed = codes
			}
			result.expect(proto.Equal(expected, response), "expected {%v} in %v", expected, call)
		}
	}
}
