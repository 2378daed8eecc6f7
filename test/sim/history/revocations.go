package history

import (
	"slices"

	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// revocation bounds when a coupon was revoked, which the API does not report.
type revocation struct {
	// sendInstant is the start of the first call that names the coupon and was not refused.
	sendInstant Instant
	// firstAnswer is the first call to end with an answer that shows the coupon as revoked, or nil.
	firstAnswer *Call
	// readTS is the lowest snapshot at which a read has shown that.
	readTS uint64
}

func (c *checker) collectRevocation(call *Call, request *jorvikv1.RevokeCouponsRequest) {
	if call.Err != nil && !call.isInconclusive() {
		c.report(DocumentedError, "%v", call)
	}
	response, isAnswered := call.Response.(*jorvikv1.RevokeCouponsResponse)
	for _, code := range request.CouponCodes {
		coupon := c.getEntity(entityKey{kindCoupon, code})
		if !call.hasCode(codes.ResourceExhausted) {
			coupon.revocation.sendInstant = min(coupon.revocation.sendInstant, call.Start)
		}
		if isAnswered && !slices.Contains(response.AlreadyRedeemed, code) && !slices.Contains(response.NotFound, code) {
			coupon.markRevoked(call)
		}
	}
}

func (e *entity) markRevoked(call *Call) {
	if e.knownInstant = min(e.knownInstant, call.End); e.revocation.firstAnswer == nil || call.End < e.revocation.firstAnswer.End {
		e.revocation.firstAnswer = call
	}
}

func (c *checker) checkRevocation(e *entity) {
	switch r := e.revocation; {
	case r.firstAnswer == nil:
	case r.firstAnswer.End < r.sendInstant:
		c.report(RequestedEffect, "%v shows %v as revoked before any call requested that", r.firstAnswer, e.key)
	case len(e.changes) > 0:
		c.report(SingleRedemption, "%v shows %v as revoked, but it is redeemed by %v", r.firstAnswer, e.key, e.changes)
	case r.readTS < c.timeline.findFloor(r.sendInstant).timestamp:
		c.report(RealTimeOrder, "%v is revoked at snapshot %d, which preceded the request", e.key, r.readTS)
	}
}

// checkUnrevokedCoupons checks the lists in the answer to a revocation.
func (c *checker) checkUnrevokedCoupons(call *Call) {
	response, _ := call.Response.(*jorvikv1.RevokeCouponsResponse)
	for _, code := range response.GetAlreadyRedeemed() {
		if value, _ := c.getEntity(entityKey{kindCoupon, code}).getValues(c.timeline.findCeiling(call.End)); value != 0 {
			c.report(TrueRejection, "%v, but no order had redeemed %q", call, code)
		}
	}
	for _, code := range response.GetNotFound() {
		if c.getEntity(entityKey{kindCoupon, code}).knownInstant < call.Start {
			c.report(TrueRejection, "%v, but %q existed before it was sent", call, code)
		}
	}
}

// isRevokedAt reports whether a read at timestamp must show the coupon as revoked.
func (c *checker) isRevokedAt(e *entity, timestamp uint64) bool {
	return e.revocation.firstAnswer != nil && timestamp >= min(e.revocation.readTS, c.timeline.findCeiling(e.revocation.firstAnswer.End))
}

// wasRevoked reports whether the coupon can have been revoked by the end of call. The history ends with a read of every coupon.
func (e *entity) wasRevoked(call *Call) bool {
	return e.revocation.firstAnswer != nil && e.revocation.sendInstant < call.End
}
