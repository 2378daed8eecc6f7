package rules

import (
	"math"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// AppendPlacementMutations appends, in this order: the record, each line's
// stock, the coupon if any, the balance with the hold, and the purchased counter of
// each line with a limit. classifyRejection depends on the order.
func AppendPlacementMutations(mutations []kv.Mutation, a *schema.Arena, request *jorvikv1.PlaceOrderRequest) []kv.Mutation {
	// Each is filled in place, because copying the structures would take as long as building their keys.
	add := func(kind kv.MutationKind, key []byte) *kv.Mutation {
		mutations = append(mutations, kv.Mutation{})
		added := &mutations[len(mutations)-1]
		added.Kind, added.Key = kind, key
		return added
	}
	orderKey := a.BuildKey(schema.TableOrder, request.OrderId)
	record := a.Commit(schema.AppendHeldRecord(a.Buffer, request))
	add(kv.Insert, orderKey).Value = record
	for _, line := range request.Lines {
		stock := add(kv.Add, a.BuildKey(schema.TableStock, line.ItemId))
		stock.Delta, stock.Bound, stock.MayExhaust = -line.Quantity, getBound(-line.Quantity), true
	}
	if request.CouponCode != "" {
		add(kv.CompareAndPut, a.BuildKey(schema.TableCoupon, request.CouponCode)).Value = orderKey[keyspace.PrefixSize:]
	}
	balance := add(kv.Add, a.BuildKey(schema.TableShopper, request.ShopperId))
	balance.Delta, balance.Bound, balance.ObeysGate = -request.Amount, getBound(-request.Amount), request.Amount == 0
	balance.Value = a.Commit(schema.AppendHold(a.Buffer, request.ShopperId, request.Amount, record))
	for _, line := range request.Lines {
		if line.PerShopperLimit > 0 {
			purchased := add(kv.AddOrCreate, a.BuildPurchasedKey(request.ShopperId, request.SaleId, line.ItemId))
			purchased.Delta, purchased.Bound = line.Quantity, line.PerShopperLimit
		}
	}
	return mutations
}

// getBound returns the Bound that keeps a counter within [0, MaxInt64].
func getBound(delta int64) int64 {
	if delta < 0 {
		return 0
	}
	return math.MaxInt64
}

// newAddition returns an Add that keeps its counter within [0, MaxInt64].
func newAddition(key []byte, delta int64) kv.Mutation {
	return kv.Mutation{Kind: kv.Add, Key: key, Delta: delta, Bound: getBound(delta)}
}

// BuildRejectionFence returns the fence for the failure of a placement's mutation, or nil if no business rule has failed.
func BuildRejectionFence(request *jorvikv1.PlaceOrderRequest, mutationIndex int, failure kv.Status) []byte {
	reason, itemID := classifyRejection(request, mutationIndex, failure)
	if reason == jorvikv1.RejectReason_REJECT_REASON_UNSPECIFIED {
		return nil
	}
	return schema.EncodeRejectionFence(reason, request, itemID)
}

// classifyRejection returns the business rule behind a failed mutation, or
// UNSPECIFIED for the record, which has none.
func classifyRejection(
	request *jorvikv1.PlaceOrderRequest,
	mutationIndex int,
	failure kv.Status,
) (reason jorvikv1.RejectReason, itemID string) {
	selectReason := func(ifAbsent, ifClosed, otherwise jorvikv1.RejectReason) jorvikv1.RejectReason {
		switch failure {
		case kv.StatusNotFound:
			return ifAbsent
		case kv.StatusReserved:
			return jorvikv1.RejectReason_REJECT_REASON_STOCK_RESERVED
		case kv.StatusClosed:
			return ifClosed
		default:
			return otherwise
		}
	}
	balanceIndex := 1 + len(request.Lines)
	if request.CouponCode != "" {
		balanceIndex++
	}
	switch {
	case mutationIndex == 0:
		return jorvikv1.RejectReason_REJECT_REASON_UNSPECIFIED, ""
	case mutationIndex <= len(request.Lines):
		return selectReason(
			jorvikv1.RejectReason_REJECT_REASON_ITEM_NOT_FOUND,
			jorvikv1.RejectReason_REJECT_REASON_NOT_ON_SALE,
			jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT,
		), request.Lines[mutationIndex-1].ItemId
	case mutationIndex < balanceIndex:
		return selectReason(
			jorvikv1.RejectReason_REJECT_REASON_COUPON_NOT_FOUND,
			jorvikv1.RejectReason_REJECT_REASON_COUPON_REVOKED,
			jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED,
		), ""
	case mutationIndex == balanceIndex:
		return selectReason(
			jorvikv1.RejectReason_REJECT_REASON_ACCOUNT_NOT_FOUND,
			jorvikv1.RejectReason_REJECT_REASON_ACCOUNT_BLOCKED,
			jorvikv1.RejectReason_REJECT_REASON_INSUFFICIENT_FUNDS,
		), ""
	}
	purchasedIndex := balanceIndex
	for _, line := range request.Lines {
		if line.PerShopperLimit > 0 {
			if purchasedIndex++; purchasedIndex == mutationIndex {
				return jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED, line.ItemId
			}
		}
	}
	return jorvikv1.RejectReason_REJECT_REASON_UNSPECIFIED, ""
}
