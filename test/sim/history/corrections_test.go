package history

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func newReduction(units int64) *jorvikv1.AdjustStockRequest {
	return &jorvikv1.AdjustStockRequest{RequestId: "count", ItemId: "item", Delta: -units, AllowShortfall: true}
}

func (f *fixture) revokeCoupon(response *jorvikv1.RevokeCouponsResponse) {
	f.addCall(&jorvikv1.RevokeCouponsRequest{CouponCodes: []string{"coupon"}}, response)
}

func (f *fixture) readCoupon(snapshotTS uint64, isRevoked bool) {
	f.addCall(new(jorvikv1.ListCouponsRequest),
		&jorvikv1.ListCouponsResponse{SnapshotTs: snapshotTS, Coupons: []*jorvikv1.Coupon{{CouponCode: "coupon", Revoked: isRevoked}}})
}

func (f *fixture) blockShopper(commitTS uint64) {
	f.addCall(&jorvikv1.SetAccountsBlockedRequest{RequestId: "block", ShopperIds: []string{"shopper"}, Blocked: true},
		&jorvikv1.SetAccountsBlockedResponse{CommitTs: commitTS})
}

func TestCheckJudgesCorrections(t *testing.T) {
	const (
		asRevoked = jorvikv1.RejectReason_REJECT_REASON_COUPON_REVOKED
		asBlocked = jorvikv1.RejectReason_REJECT_REASON_ACCOUNT_BLOCKED
	)
	revoked := new(jorvikv1.RevokeCouponsResponse)
	for name, test := range map[string]struct {
		expected Promise
		build    func(f *fixture)
	}{
		"valid": {"", func(f *fixture) {
			f.revokeCoupon(revoked)
			f.rejectOrder("b", asRevoked)
			f.blockShopper(20)
			f.rejectOrder("c", asBlocked)
			f.addCall(newReduction(2), &jorvikv1.AdjustStockResponse{CommitTs: 30})
			f.readCoupon(40, true)
		}},
		"revoked coupon redeemed": {SingleRedemption, func(f *fixture) {
			f.revokeCoupon(revoked)
			record := newOrder("b", 20)
			record.CouponCode = "coupon"
			f.commitOrder(record)
		}},
		"lost revocation":             {ConsistentSnapshot, func(f *fixture) { f.revokeCoupon(revoked); f.readCoupon(20, false) }},
		"revoked without a request":   {RequestedEffect, func(f *fixture) { f.readCoupon(20, true) }},
		"rejected before revocation":  {TrueRejection, func(f *fixture) { f.rejectOrder("b", asRevoked); f.revokeCoupon(revoked) }},
		"unredeemed coupon left":      {TrueRejection, func(f *fixture) { f.revokeCoupon(&jorvikv1.RevokeCouponsResponse{AlreadyRedeemed: []string{"coupon"}}) }},
		"existing coupon not found":   {TrueRejection, func(f *fixture) { f.revokeCoupon(&jorvikv1.RevokeCouponsResponse{NotFound: []string{"coupon"}}) }},
		"commit of a blocked account": {OnSale, func(f *fixture) { f.blockShopper(15); f.commitOrder(newOrder("b", 20)) }},
		"unblocked account rejected":  {TrueRejection, func(f *fixture) { f.rejectOrder("b", asBlocked) }},
		"commit under a shortfall": {NoOverselling, func(f *fixture) {
			f.addCall(newReduction(1), &jorvikv1.AdjustStockResponse{CommitTs: 15})
			f.commitOrder(newOrder("b", 20))
		}},
		"negative total":            {NoOverselling, func(f *fixture) { f.addCall(newReduction(3), &jorvikv1.AdjustStockResponse{CommitTs: 15}) }},
		"allowed shortfall refused": {TrueRejection, func(f *fixture) { f.addError(newReduction(2), codes.FailedPrecondition) }},
		"missing ledger entry": {ConsistentSnapshot, func(f *fixture) {
			f.blockShopper(15)
			f.addCall(&jorvikv1.ListLedgerEntriesRequest{ShopperId: "shopper"}, &jorvikv1.ListLedgerEntriesResponse{SnapshotTs: 20})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.commitOrder(newOrder("a", 10))
			test.build(f)
			first := append(f.Check(), Violation{})[0]
			require.Equal(t, test.expected, first.Promise, first.Detail)
		})
	}
}
