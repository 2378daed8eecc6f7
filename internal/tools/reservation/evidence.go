// Package reservation tests a STOCK_RESERVED rejection against a recorded history.
//
// The reason means that fewer units were free than the order needed, and that unsettled transactions had locked
// others. No snapshot shows a lock, so the test bounds the free units from below. A fresh read waits for the locks that it
// finds. After it, at least the stock that it returned is free, less the units of every call that may still lock some.
package reservation

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// LateLockMargin is how long after its reply a call may still lock units, through a delayed prewrite.
const LateLockMargin = 5 * time.Second

// Call is a recorded call. Its Response is nil unless it succeeded.
type Call struct {
	Request, Response proto.Message
	Start, End        time.Duration
}

// Rejection is a line that got STOCK_RESERVED between its order's first send and its answer.
type Rejection struct {
	OrderID               string
	Line                  *jorvikv1.OrderLine
	FirstSend, AnsweredAt time.Duration
}

// claim is a call that may lock an item's counter from start to end. It takes no units if it is a restock.
type claim struct {
	orderID    string
	units      int64
	start, end time.Duration
}

type freshRead struct {
	stock      int64
	start, end time.Duration
}

// Evidence holds, by item ID, the claims in order of start, and the fresh reads in order of end.
type Evidence struct {
	claims map[string][]claim
	reads  map[string][]freshRead
}

// CollectEvidence takes all calls of a history, in any order.
func CollectEvidence(calls []Call) *Evidence {
	e := &Evidence{claims: map[string][]claim{}, reads: map[string][]freshRead{}}
	for _, call := range calls {
		switch request := call.Request.(type) {
		case *jorvikv1.PlaceOrderRequest:
			for _, line := range request.Lines {
				e.addClaim(call, line.ItemId, request.OrderId, line.Quantity)
			}
		case *jorvikv1.AdjustStockRequest:
			e.addClaim(call, request.ItemId, "", max(-request.Delta, 0))
		case interface{ GetSnapshotTs() uint64 }:
			if rows, hasItems := call.Response.(interface{ GetItems() []*jorvikv1.Item }); hasItems && request.GetSnapshotTs() == 0 {
				for _, item := range rows.GetItems() {
					e.reads[item.ItemId] = append(e.reads[item.ItemId], freshRead{item.Stock, call.Start, call.End})
				}
			}
		}
	}
	for _, claims := range e.claims {
		slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(a.start, b.start) })
	}
	for _, reads := range e.reads {
		slices.SortFunc(reads, func(a, b freshRead) int { return cmp.Compare(a.end, b.end) })
	}
	return e
}

func (e *Evidence) addClaim(call Call, itemID, orderID string, units int64) {
	end := time.Duration(math.MaxInt64) // A call without a result may still be running.
	if call.Response != nil {
		end = call.End + LateLockMargin
	}
	e.claims[itemID] = append(e.claims[itemID], claim{orderID, units, call.Start, end})
}

// IsPossible reports whether other transactions can have caused the rejection. initialStock is that of the item's creation.
func (e *Evidence) IsPossible(rejection Rejection, initialStock int64) bool {
	baseline, reads := freshRead{stock: initialStock}, e.reads[rejection.Line.ItemId]
	if count := sort.Search(len(reads), func(i int) bool { return reads[i].end >= rejection.FirstSend }); count > 0 {
		baseline = reads[count-1]
	}
	claims, freeUnits := e.claims[rejection.Line.ItemId], baseline.stock
	count := sort.Search(len(claims), func(i int) bool { return claims[i].start > rejection.AnsweredAt })
	for _, other := range slices.Backward(claims[:count]) {
		if other.orderID == rejection.OrderID {
			continue
		}
		if other.end >= baseline.start {
			freeUnits -= other.units
		}
		// An earlier order takes no more units, but its expiry may have locked an increment.
		if freeUnits < rejection.Line.Quantity {
			return true
		}
	}
	return false
}
