package verify

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// checkBounds checks that no balance or total is negative at any timestamp, that only an adjustment
// with allow_shortfall takes stock below zero, and that each order keeps its purchase limits.
func checkBounds(a *analysis, result *Result) {
	expectNotNegative := func(key counterKey, ts uint64) {
		value := a.counters[key].getValue(ts)
		result.expect(value >= 0, "the commits make the %v %d at timestamp %d", key, value, ts)
	}
	for key, values := range a.counters {
		for _, p := range values {
			if key.kind != counterStock {
				expectNotNegative(key, p.ts)
			}
		}
	}
	for _, adjustment := range a.adjustments {
		if delta, bounded := adjustment.getBoundedChange(); delta < 0 && adjustment.getCommitTS() != 0 {
			expectNotNegative(bounded, adjustment.getCommitTS())
		}
	}
	for _, order := range a.orders {
		for _, line := range order.record.GetLines() {
			expectNotNegative(counterKey{kind: counterStock, id: line.ItemId}, order.record.CommitTs)
			if line.PerShopperLimit > 0 {
				key := newPurchaseKey(order.record.ShopperId, order.record.SaleId, line.ItemId)
				units := a.counters[key].getValue(order.record.CommitTs)
				result.expect(units <= line.PerShopperLimit, "order %s makes the %v %d, above its limit %d", order.id, key, units, line.PerShopperLimit)
			}
		}
	}
}

// checkCoupons checks that each coupon exists and is in at most one committed order.
func checkCoupons(a *analysis, result *Result) {
	for code, records := range a.redeemers {
		result.expect(len(records) == 1 && a.catalog.Coupons[code], "coupon %s (created: %t) is in the orders %v", code, a.catalog.Coupons[code], records)
	}
}

// checkSnapshots checks that each read returned exactly the commits at or before its snapshot_ts.
// That implies atomicity and repeatable reads.
func checkSnapshots(a *analysis, result *Result) {
	for _, call := range a.calls {
		var differences []string
		switch response := call.Response.(type) {
		case *jorvikv1.ReadSnapshotResponse:
			request, ts := call.Request.(*jorvikv1.ReadSnapshotRequest), response.SnapshotTs
			compareRows(&differences, response.Items, request.ItemIds, ts, a.getItem, (*jorvikv1.Item).GetItemId)
			compareRows(&differences, response.Accounts, request.ShopperIds, ts, a.getAccount, (*jorvikv1.Account).GetShopperId)
			compareRows(&differences, response.Coupons, request.CouponCodes, ts, a.getCoupon, (*jorvikv1.Coupon).GetCouponCode)
			compareRows(&differences, response.Orders, request.OrderIds, ts, a.getRecord, (*jorvikv1.Order).GetOrderId)
			compareRows(&differences, response.Holds, request.HoldKeys, ts, a.getHold, func(hold *jorvikv1.Hold) string { return hold.ShopperId + "/" + hold.OrderId })
		case *jorvikv1.ListOrdersResponse:
			var orderIDs []string
			for _, record := range a.ordersByShopper[call.Request.(*jorvikv1.ListOrdersRequest).ShopperId] {
				orderIDs = append(orderIDs, record.OrderId)
			}
			compareRows(&differences, response.Orders, orderIDs, response.SnapshotTs, a.getRecord, (*jorvikv1.Order).GetOrderId)
		case *jorvikv1.GetSaleSummaryResponse:
			if expected := a.computeSummary(call.Request.(*jorvikv1.GetSaleSummaryRequest).SaleId, response.SnapshotTs); !proto.Equal(response, expected) {
				differences = append(differences, fmt.Sprintf("actual {%v}, expected {%v}", response, expected))
			}
		case *jorvikv1.ListLedgerEntriesResponse:
			a.compareEntries(&differences, call.Request.(*jorvikv1.ListLedgerEntriesRequest), response)
		case *jorvikv1.ListItemsResponse:
			compareRows(&differences, response.Items, slices.Collect(maps.Keys(a.catalog.Stock)), response.SnapshotTs, a.getItem, (*jorvikv1.Item).GetItemId)
		default:
			continue
		}
		result.expect(len(differences) == 0, "%s in [%v, %v] at snapshot_ts %d (requested %d) has %d wrong rows: %v",
			call.getMethod(), call.Start, call.End, call.getSnapshotTS(), call.getRequestedTS(), len(differences), differences[:min(len(differences), 3)])
	}
}

// compareRows appends the differences between actual and the rows that keys have at ts.
func compareRows[Row proto.Message, Key any](differences *[]string, actual []Row, keys []Key, ts uint64, getRow func(Key, uint64) Row, getID func(Row) string) {
	expected := make(map[string]Row, len(keys))
	for _, key := range keys {
		if row := getRow(key, ts); row.ProtoReflect().IsValid() {
			expected[getID(row)] = row
		}
	}
	for _, row := range actual {
		id := getID(row)
		if !proto.Equal(row, expected[id]) {
			*differences = append(*differences, fmt.Sprintf("actual {%v}, expected {%v}", row, expected[id]))
		}
		delete(expected, id)
	}
	for _, row := range expected {
		*differences = append(*differences, fmt.Sprintf("missing {%v}", row))
	}
}
