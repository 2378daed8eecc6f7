package history

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// readRequest is a ReadSnapshot or List request.
type readRequest interface{ GetSnapshotTs() uint64 }

// getRows converts the response of any read to one form.
func getRows(response proto.Message) *jorvikv1.ReadSnapshotResponse {
	switch r := response.(type) {
	case *jorvikv1.ListItemsResponse:
		return &jorvikv1.ReadSnapshotResponse{SnapshotTs: r.SnapshotTs, Items: r.Items}
	case *jorvikv1.ListAccountsResponse:
		return &jorvikv1.ReadSnapshotResponse{SnapshotTs: r.SnapshotTs, Accounts: r.Accounts}
	case *jorvikv1.ListCouponsResponse:
		return &jorvikv1.ReadSnapshotResponse{SnapshotTs: r.SnapshotTs, Coupons: r.Coupons}
	case *jorvikv1.ListOrdersResponse:
		return &jorvikv1.ReadSnapshotResponse{SnapshotTs: r.SnapshotTs, Orders: r.Orders}
	case *jorvikv1.ListHoldsResponse:
		return &jorvikv1.ReadSnapshotResponse{SnapshotTs: r.SnapshotTs, Holds: r.Holds}
	case *jorvikv1.GetSaleSummaryResponse:
		return &jorvikv1.ReadSnapshotResponse{SnapshotTs: r.SnapshotTs}
	case *jorvikv1.ListLedgerEntriesResponse:
		return &jorvikv1.ReadSnapshotResponse{SnapshotTs: r.SnapshotTs}
	default:
		return response.(*jorvikv1.ReadSnapshotResponse)
	}
}

func (c *checker) collectRead(call *Call, request readRequest) {
	if call.Response == nil {
		return
	}
	rows := getRows(call.Response)
	timestamp := rows.SnapshotTs
	c.timeline.addObservation(call, timestamp)
	if request.GetSnapshotTs() == 0 {
		c.timeline.addIssue(call, call.Start, timestamp)
	} else if request.GetSnapshotTs() != timestamp {
		c.report(ConsistentSnapshot, "snapshot_ts differs from the request's in %v", call)
	}
	markPresent := func(key entityKey, total int64) {
		present := c.getEntity(key)
		present.markPresent(timestamp, call.End)
		if timestamp > present.lastTotalTS {
			present.lastTotal, present.lastTotalTS = total, timestamp
		}
	}
	for _, item := range rows.Items {
		markPresent(entityKey{kindItem, item.ItemId}, item.TotalSupplied)
	}
	for _, account := range rows.Accounts {
		markPresent(entityKey{kindAccount, account.ShopperId}, account.TotalFunded)
	}
	for _, coupon := range rows.Coupons {
		markPresent(entityKey{kindCoupon, coupon.CouponCode}, 1)
		if revoked := c.getEntity(entityKey{kindCoupon, coupon.CouponCode}); coupon.Revoked {
			revoked.markRevoked(call)
			revoked.revocation.readTS = min(revoked.revocation.readTS, timestamp)
		}
	}
	for _, record := range rows.Orders {
		c.collectRecord(c.getOrder(record.OrderId), call, record)
	}
}

func (c *checker) checkRead(call *Call, request readRequest) {
	switch {
	case call.isInconclusive():
	case call.hasCode(codes.OutOfRange):
		isFuture := max(request.GetSnapshotTs(), getCursor(request)) > c.timeline.findFloor(call.Start).timestamp
		if !isFuture && !c.history.SnapshotsMayExpire {
			c.report(DocumentedError, "the snapshot was reached and is retained: %v", call)
		}
	case call.Err != nil:
		c.report(DocumentedError, "%v", call)
	default:
		if entries, isLedger := call.Response.(*jorvikv1.ListLedgerEntriesResponse); isLedger {
			c.checkLedger(call, request.(*jorvikv1.ListLedgerEntriesRequest), entries)
		}
		if summary, isSummary := request.(*jorvikv1.GetSaleSummaryRequest); isSummary {
			c.checkSummary(call, summary.SaleId)
		}
		actual := getRows(call.Response)
		expected := c.computeRows(call, c.getRequestedKeys(request, actual.SnapshotTs))
		if missing, unexpected := compareRows(expected, actual); len(missing)+len(unexpected) > 0 {
			c.report(ConsistentSnapshot, "at snapshot %d, expected the rows %v instead of %v in [%s] %T",
				actual.SnapshotTs, missing, unexpected, call.Label, request)
		}
	}
}

// getRequestedKeys returns the keys that a read must return if they exist.
func (c *checker) getRequestedKeys(request readRequest, timestamp uint64) *jorvikv1.ReadSnapshotRequest {
	keys := &jorvikv1.ReadSnapshotRequest{}
	switch r := request.(type) {
	case *jorvikv1.ReadSnapshotRequest:
		keys = proto.CloneOf(r)
	case *jorvikv1.ListItemsRequest:
		keys.ItemIds = c.getEntityIDs(kindItem)
	case *jorvikv1.ListAccountsRequest:
		keys.ShopperIds = c.getEntityIDs(kindAccount)
	case *jorvikv1.ListCouponsRequest:
		keys.CouponCodes = c.getEntityIDs(kindCoupon)
	case *jorvikv1.ListHoldsRequest:
		for _, o := range getSortedValues(c.orders) {
			keys.HoldKeys = append(keys.HoldKeys, &jorvikv1.HoldKey{ShopperId: o.record.GetShopperId(), OrderId: o.id})
		}
	case *jorvikv1.ListOrdersRequest:
		for _, o := range getSortedValues(c.orders) {
			if record := o.getRecordAt(timestamp); record != nil && matchesFilters(record, r) {
				keys.OrderIds = append(keys.OrderIds, o.id)
			}
		}
	}
	keys.SnapshotTs = timestamp
	return keys
}

func (c *checker) getEntityIDs(kind entityKind) []string {
	var ids []string
	for _, each := range c.getSortedEntities() {
		if each.key.kind == kind {
			ids = append(ids, each.key.id)
		}
	}
	return ids
}

func matchesFilters(record *jorvikv1.Order, filters *jorvikv1.ListOrdersRequest) bool {
	hasItem := func(line *jorvikv1.OrderLine) bool { return line.ItemId == filters.ItemId }
	return record.GetChangeTS() > filters.ChangedAfterTs &&
		(filters.ShopperId == "" || filters.ShopperId == record.ShopperId) &&
		(filters.SaleId == "" || filters.SaleId == record.SaleId) &&
		(filters.State == 0 || filters.State == record.State) &&
		(filters.ItemId == "" || slices.ContainsFunc(record.Lines, hasItem))
}

// computeRows returns the replay's answer to a read of keys. An entity is
// expected if it was present at or below the snapshot, or if a fresh read began
// after its creation was known.
func (c *checker) computeRows(call *Call, keys *jorvikv1.ReadSnapshotRequest) *jorvikv1.ReadSnapshotResponse {
	timestamp, isFresh := keys.SnapshotTs, call.Request.(readRequest).GetSnapshotTs() == 0
	visitEntities := func(kind entityKind, ids []string, visit func(e *entity, value, total int64)) {
		for _, id := range ids {
			if e := c.getEntity(entityKey{kind, id}); e.isPresentAt(timestamp) || isFresh && e.knownInstant < call.Start {
				value, total := e.getValues(timestamp)
				visit(e, value, total)
			}
		}
	}
	rows := &jorvikv1.ReadSnapshotResponse{}
	visitEntities(kindItem, keys.ItemIds, func(e *entity, value, total int64) {
		state := e.getAvailability(timestamp)
		rows.Items = append(rows.Items, &jorvikv1.Item{
			ItemId: e.key.id, Stock: max(value, 0), Shortfall: max(-value, 0), TotalSupplied: total,
			OpensAt: state.GetOpensAt(), ClosesAt: state.GetClosesAt(), Paused: state.GetPaused(),
		})
	})
	visitEntities(kindAccount, keys.ShopperIds, func(e *entity, value, total int64) {
		rows.Accounts = append(rows.Accounts, &jorvikv1.Account{
			ShopperId: e.key.id, Balance: value, TotalFunded: total, Blocked: e.getAvailability(timestamp).GetPaused(),
		})
	})
	visitEntities(kindCoupon, keys.CouponCodes, func(e *entity, value, _ int64) {
		coupon := &jorvikv1.Coupon{CouponCode: e.key.id, Revoked: c.isRevokedAt(e, timestamp)}
		if value == 0 {
			coupon.RedeemedByOrderId = e.changes[0].orderID
		}
		rows.Coupons = append(rows.Coupons, coupon)
	})
	for _, id := range keys.OrderIds {
		if record := c.findRecordAt(id, timestamp); record != nil {
			rows.Orders = append(rows.Orders, record)
		}
	}
	for _, key := range keys.HoldKeys {
		if record := c.findRecordAt(key.OrderId, timestamp); record != nil && record.ShopperId == key.ShopperId {
			rows.Holds = append(rows.Holds, &jorvikv1.Hold{ShopperId: key.ShopperId, OrderId: key.OrderId, Amount: record.Amount - record.ReleasedAmount, State: record.State})
		}
	}
	return rows
}

func (c *checker) findRecordAt(id string, timestamp uint64) *jorvikv1.Order {
	if o := c.orders[id]; o != nil {
		return o.getRecordAt(timestamp)
	}
	return nil
}

// compareRows compares two responses as multisets of rows.
func compareRows(expected, actual *jorvikv1.ReadSnapshotResponse) (missing, unexpected []proto.Message) {
	return compareMessages(flattenRows(expected), flattenRows(actual))
}

func compareMessages(expectedRows, actualRows []proto.Message) (missing, unexpected []proto.Message) {
	unmatchedCounts := make(map[string]int)
	for _, row := range actualRows {
		unmatchedCounts[encodeRow(row)]++
	}
	for _, row := range expectedRows {
		encoded := encodeRow(row)
		if unmatchedCounts[encoded]--; unmatchedCounts[encoded] < 0 {
			missing = append(missing, row)
		}
	}
	return missing, slices.DeleteFunc(actualRows, func(row proto.Message) bool { return unmatchedCounts[encodeRow(row)] <= 0 })
}

func encodeRow(row proto.Message) string {
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte(proto.MessageName(row)), row)
	if err != nil {
		panic(err)
	}
	return string(encoded)
}

func flattenRows(rows *jorvikv1.ReadSnapshotResponse) []proto.Message {
	return slices.Concat(toMessages(rows.Items), toMessages(rows.Accounts), toMessages(rows.Coupons), toMessages(rows.Orders), toMessages(rows.Holds))
}

func toMessages[M proto.Message](rows []M) []proto.Message {
	messages := make([]proto.Message, len(rows))
	for i, row := range rows {
		messages[i] = row
	}
	return messages
}
