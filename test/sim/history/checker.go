package history

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/reservation"
)

// Promise names what a Violation breaks.
type Promise string

// The promises that Check verifies.
const (
	OneOutcome         Promise = "one outcome per ID"
	NoOverselling      Promise = "no overselling, overdraft or exceeded limit"
	SingleRedemption   Promise = "a coupon is redeemed at most once, and never if it is revoked"
	ConsistentSnapshot Promise = "a snapshot holds exactly the commits at or below it"
	CompleteFeed       Promise = "a feed has every change up to its cursor, and no state goes backward"
	HoldDeadline       Promise = "a capture or an extension precedes expires_at, and an expiry does not"
	ReturnsWithinOrder Promise = "releases precede a capture, refunds follow it, and together they do not exceed the order"
	RealTimeOrder      Promise = "timestamps and answers follow real time"
	TrueRejection      Promise = "a rejection's reason was true"
	OnSale             Promise = "an order commits only while its items are on sale and its account is not blocked"
	RequestedEffect    Promise = "every effect was requested"
	DocumentedError    Promise = "errors are the documented ones"
	CompleteHistory    Promise = "the history ends with every result"
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise
	Detail  string
}

func (v Violation) String() string { return fmt.Sprintf("violated %q: %s", v.Promise, v.Detail) }

type checker struct {
	history     *History
	orders      map[string]*order
	adjustments map[string]*adjustment
	entities    map[entityKey]*entity
	timeline    timeline
	evidence    *reservation.Evidence
	violations  []Violation
}

// Check returns the violations in the history. It stops after the first stage
// that finds any, since later stages build on the results of earlier ones.
func (h *History) Check() []Violation {
	c := &checker{
		history:     h,
		orders:      make(map[string]*order),
		adjustments: make(map[string]*adjustment),
		entities:    make(map[entityKey]*entity),
	}
	for _, stage := range []func(){c.collectCalls, c.collectCommits, c.checkReplay, c.checkAnswers} {
		if stage(); len(c.violations) > 0 {
			break
		}
	}
	return c.violations
}

func (c *checker) report(promise Promise, format string, arguments ...any) {
	c.violations = append(c.violations, Violation{promise, fmt.Sprintf(format, arguments...)})
}

func (c *checker) collectCalls() {
	for _, call := range c.history.Calls {
		switch request := call.Request.(type) {
		case *jorvikv1.AdjustStockRequest:
			c.collectAdjustment(call, request.RequestId, entityKey{kindItem, request.ItemId}, request.Delta)
			c.adjustments[request.RequestId].allowsShortfall = request.AllowShortfall
		case *jorvikv1.AdjustBalanceRequest:
			c.collectAdjustment(call, request.RequestId, entityKey{kindAccount, request.ShopperId}, request.Delta)
		case *jorvikv1.SetAvailabilityRequest:
			c.collectGateChange(call, kindItem, request)
		case *jorvikv1.SetAccountsBlockedRequest:
			// The model of a blocked account is that of a paused item.
			c.collectGateChange(call, kindAccount,
				&jorvikv1.SetAvailabilityRequest{RequestId: request.RequestId, ItemIds: request.ShopperIds, Paused: &request.Blocked})
		case *jorvikv1.RevokeCouponsRequest:
			c.collectRevocation(call, request)
		case jorvikv1.ReturnRequest:
			c.collectReturn(call, request)
		case *jorvikv1.CreateItemsRequest, *jorvikv1.CreateAccountsRequest, *jorvikv1.CreateCouponsRequest:
			c.collectCreation(call)
		case *jorvikv1.WatchOrdersRequest:
			c.collectWatch(call, request)
		case readRequest:
			c.collectRead(call, request)
		case orderRequest:
			c.collectOrderCall(call, request.GetOrderId())
		default:
			panic(fmt.Sprintf("history: unsupported request type %T", request))
		}
	}
}

func (c *checker) collectCommits() {
	for _, each := range getSortedValues(c.orders) {
		c.collectOrderCommits(each)
	}
	for _, each := range getSortedValues(c.adjustments) {
		c.collectAdjustmentCommit(each)
	}
	for _, each := range getSortedValues(c.orders) {
		c.collectRemainder(each)
	}
}

func (c *checker) checkReplay() {
	c.checkTimeline()
	for _, each := range c.getSortedEntities() {
		c.checkEntity(each)
		c.checkRevocation(each)
	}
	for _, each := range getSortedValues(c.orders) {
		c.checkLimits(each)
		c.checkReturnTotals(each)
		c.checkAvailability(each)
	}
}

func (c *checker) checkAnswers() {
	c.collectReservationEvidence()
	for _, call := range c.history.Calls {
		switch request := call.Request.(type) {
		case *jorvikv1.WatchOrdersRequest:
			c.checkWatch(call, request)
		case *jorvikv1.RevokeCouponsRequest:
			c.checkUnrevokedCoupons(call)
		case readRequest:
			c.checkRead(call, request)
		default:
			c.checkAnsweredOrder(call)
		}
	}
	for _, each := range getSortedValues(c.orders) {
		c.checkOrderErrors(each)
		c.checkOrderRejection(each)
	}
	for _, each := range getSortedValues(c.adjustments) {
		c.checkAdjustmentRejection(each)
	}
}

func getSortedValues[V any](values map[string]V) []V {
	sorted := make([]V, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		sorted = append(sorted, values[key])
	}
	return sorted
}

// findFirstStart returns the start of the first call whose request has type R, or never.
func findFirstStart[R proto.Message](calls []*Call) Instant {
	for _, call := range calls {
		if _, matches := call.Request.(R); matches {
			return call.Start
		}
	}
	return never
}
