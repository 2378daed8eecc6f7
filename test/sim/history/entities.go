package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

type entityKind string

const (
	kindItem    entityKind = "item"
	kindAccount entityKind = "account"
	kindCoupon  entityKind = "coupon"
	// kindPurchased counts a shopper's units of one item in one sale. It is never created.
	kindPurchased entityKind = "purchase count"
)

type entityKey struct {
	kind entityKind
	id   string
}

func (k entityKey) String() string { return fmt.Sprintf("%s %q", k.kind, k.id) }

// entity models an item, account, coupon or purchase count as a counter. A
// coupon starts at 1, and a redemption subtracts 1.
type entity struct {
	key            entityKey
	creations      []creation
	initial        int64
	changes        []change
	availabilities []availability
	revocation     revocation

	// presentTS is an upper bound on the creation's timestamp, which the API does not report.
	presentTS uint64
	// knownInstant is when the first answer showed that the entity exists.
	knownInstant Instant
	// lastTotal is total_supplied or total_funded at the newest snapshot read, lastTotalTS.
	lastTotal   int64
	lastTotalTS uint64
}

type creation struct {
	call    *Call
	initial int64
	// isWinner means that the call reported that it created the entity.
	isWinner bool
}

type change struct {
	timestamp uint64
	delta     int64
	// orderID is empty for an adjustment.
	orderID         string
	allowsShortfall bool
}

func (c *checker) getEntity(key entityKey) *entity {
	if c.entities[key] == nil {
		c.entities[key] = &entity{
			key: key, presentTS: math.MaxUint64, knownInstant: never, revocation: revocation{sendInstant: never, readTS: math.MaxUint64},
		}
	}
	return c.entities[key]
}

func (c *checker) getSortedEntities() []*entity {
	return slices.SortedFunc(maps.Values(c.entities), func(a, b *entity) int {
		return cmp.Or(cmp.Compare(a.key.kind, b.key.kind), cmp.Compare(a.key.id, b.key.id))
	})
}

func (e *entity) addChange(added change, knownInstant Instant) {
	e.changes = append(e.changes, added)
	e.markPresent(added.timestamp, knownInstant)
}

func (e *entity) markPresent(timestamp uint64, knownInstant Instant) {
	e.presentTS, e.knownInstant = min(e.presentTS, timestamp), min(e.knownInstant, knownInstant)
}

func (e *entity) isPresentAt(timestamp uint64) bool { return e.presentTS <= timestamp }

// getValues returns the counter, and its total without the effects of orders.
func (e *entity) getValues(timestamp uint64) (value, total int64) {
	value, total = e.initial, e.initial
	for _, each := range e.changes {
		if each.timestamp <= timestamp {
			value += each.delta
			if each.orderID == "" {
				total += each.delta
			}
		}
	}
	return value, total
}

// getValueRange returns the counter's extremes over the snapshots of interval.
func (e *entity) getValueRange(interval window) (lowest, highest int64) {
	lowest, _ = e.getValues(interval.first)
	highest = lowest
	for _, each := range e.changes {
		if interval.first < each.timestamp && each.timestamp <= interval.last {
			value, _ := e.getValues(each.timestamp)
			lowest, highest = min(lowest, value), max(highest, value)
		}
	}
	return lowest, highest
}

// getLowestTotal is the first result of getValueRange without the effects of orders.
func (e *entity) getLowestTotal(interval window) int64 {
	adjustments := slices.DeleteFunc(slices.Clone(e.changes), func(each change) bool { return each.orderID != "" })
	lowest, _ := (&entity{initial: e.initial, changes: adjustments}).getValueRange(interval)
	return lowest
}

func (c *checker) collectCreation(call *Call) {
	addCreation := func(key entityKey, initial int64, existingIDs []string) {
		created := c.getEntity(key)
		isWinner := call.Response != nil && !slices.Contains(existingIDs, key.id)
		created.creations = append(created.creations, creation{call, initial, isWinner})
		if call.Response != nil {
			created.knownInstant = min(created.knownInstant, call.End)
		}
	}
	switch request := call.Request.(type) {
	case *jorvikv1.CreateItemsRequest:
		response, _ := call.Response.(*jorvikv1.CreateItemsResponse)
		for _, item := range request.Items {
			addCreation(entityKey{kindItem, item.ItemId}, item.Stock, response.GetExistingItemIds())
		}
	case *jorvikv1.CreateAccountsRequest:
		response, _ := call.Response.(*jorvikv1.CreateAccountsResponse)
		for _, account := range request.Accounts {
			addCreation(entityKey{kindAccount, account.ShopperId}, account.Balance, response.GetExistingShopperIds())
		}
	case *jorvikv1.CreateCouponsRequest:
		response, _ := call.Response.(*jorvikv1.CreateCouponsResponse)
		for _, code := range request.CouponCodes {
			addCreation(entityKey{kindCoupon, code}, 1, response.GetExistingCouponCodes())
		}
	}
	if call.Err != nil && !call.isInconclusive() {
		c.report(DocumentedError, "%v", call)
	}
}

func (c *checker) checkEntity(e *entity) {
	if e.key.kind != kindPurchased && e.knownInstant != never && !c.checkCreation(e) {
		return
	}
	for _, each := range e.changes {
		lowest, total := e.getValues(each.timestamp)
		if each.allowsShortfall {
			lowest = total
		}
		if each.delta >= 0 || lowest >= 0 {
			continue
		}
		promise := NoOverselling
		if e.key.kind == kindCoupon {
			promise = SingleRedemption
		}
		c.report(promise, "%v starts at %d and falls to %d under the commits %v", e.key, e.initial, lowest, e.changes)
		return
	}
}

// checkCreation sets the initial value of an entity that exists, and reports whether it is valid.
func (c *checker) checkCreation(e *entity) bool {
	if len(e.creations) == 0 || e.creations[0].call.Start > e.knownInstant {
		c.report(RequestedEffect, "%v existed before any call created it", e.key)
		return false
	}
	candidates := slices.DeleteFunc(slices.Clone(e.creations), func(each creation) bool { return !each.isWinner })
	if len(candidates) > 1 {
		c.report(OneOutcome, "%v was created twice: %v and %v", e.key, candidates[0].call, candidates[1].call)
		return false
	}
	if len(candidates) == 0 {
		candidates = e.creations
	}
	// With several candidates, the newest total selects one. A wrong total fails later, in checkRead.
	_, adjustedTotal := e.getValues(e.lastTotalTS)
	index := slices.IndexFunc(candidates, func(each creation) bool { return each.initial+adjustedTotal == e.lastTotal })
	e.initial = candidates[max(index, 0)].initial
	return true
}
