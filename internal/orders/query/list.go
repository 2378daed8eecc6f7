package query

import (
	"cmp"
	"fmt"
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// ListItems implements CatalogService.ListItems.
func (r *Reader) ListItems(request *jorvikv1.ListItemsRequest, done func(*jorvikv1.ListItemsResponse, error)) {
	respondWithPage(
		r,
		request,
		newLedgerListing("items", schema.TableStock, schema.Ledger.BuildItem),
		done,
		func(p page[*jorvikv1.Item]) *jorvikv1.ListItemsResponse {
			return &jorvikv1.ListItemsResponse{SnapshotTs: p.snapshotTS, Items: p.elements, NextPageToken: p.nextPageToken}
		},
	)
}

// ListAccounts implements CatalogService.ListAccounts.
func (r *Reader) ListAccounts(request *jorvikv1.ListAccountsRequest, done func(*jorvikv1.ListAccountsResponse, error)) {
	respondWithPage(
		r,
		request,
		newLedgerListing("accounts", schema.TableShopper, schema.Ledger.BuildAccount),
		done,
		func(p page[*jorvikv1.Account]) *jorvikv1.ListAccountsResponse {
			return &jorvikv1.ListAccountsResponse{SnapshotTs: p.snapshotTS, Accounts: p.elements, NextPageToken: p.nextPageToken}
		},
	)
}

// ListCoupons implements CatalogService.ListCoupons.
func (r *Reader) ListCoupons(request *jorvikv1.ListCouponsRequest, done func(*jorvikv1.ListCouponsResponse, error)) {
	coupons := newValueListing(
		newTableRange("coupons", schema.TableCoupon, schema.TableCoupon),
		schema.TagNone,
		schema.DecodeCouponRow,
		nil,
	)
	respondWithPage(r, request, coupons, done, func(p page[*jorvikv1.Coupon]) *jorvikv1.ListCouponsResponse {
		return &jorvikv1.ListCouponsResponse{SnapshotTs: p.snapshotTS, Coupons: p.elements, NextPageToken: p.nextPageToken}
	})
}

// ListHolds implements OrderService.ListHolds.
func (r *Reader) ListHolds(request *jorvikv1.ListHoldsRequest, done func(*jorvikv1.ListHoldsResponse, error)) {
	holds := newValueListing(newTableRange("holds", schema.TableShopper, schema.TableShopper), schema.TagHold, schema.DecodeHoldRow, nil)
	respondWithPage(r, request, holds, done, func(p page[*jorvikv1.Hold]) *jorvikv1.ListHoldsResponse {
		return &jorvikv1.ListHoldsResponse{SnapshotTs: p.snapshotTS, Holds: p.elements, NextPageToken: p.nextPageToken}
	})
}

// ListOrders implements OrderService.ListOrders.
func (r *Reader) ListOrders(request *jorvikv1.ListOrdersRequest, done func(*jorvikv1.ListOrdersResponse, error)) {
	if err := ValidateOrderFilters(request); err != nil {
		done(nil, err)
		return
	}
	scope := fmt.Sprintf("orders %q %d %q %q", request.ShopperId, request.State, request.ItemId, request.SaleId)
	changedAfter := keyspace.Timestamp(request.ChangedAfterTs)
	if changedAfter != 0 {
		scope, done = fmt.Sprint(scope, " after ", changedAfter), refuseFutureCursor(changedAfter, done)
	}
	if request.NewestFirst {
		r.listNewestOrders(request, scope, done)
		return
	}
	if request.ShopperId != "" {
		r.listShopperOrders(request, scope, done)
		return
	}
	orders := newValueListing(
		newTableRange(scope, schema.TableOrder, schema.TableOrder),
		schema.TagNone,
		schema.DecodeOrderRow,
		func(order *jorvikv1.Order) bool {
			return MatchesFilters(order, request)
		},
	)
	orders.changedAfter = changedAfter
	respondWithPage(r, request, orders, done, func(p page[*jorvikv1.Order]) *jorvikv1.ListOrdersResponse {
		return &jorvikv1.ListOrdersResponse{SnapshotTs: p.snapshotTS, Orders: p.elements, NextPageToken: p.nextPageToken}
	})
}

// refuseFutureCursor keeps a listing from skipping the changes between its snapshot and cursor.
func refuseFutureCursor[Response interface{ GetSnapshotTs() uint64 }](
	cursor keyspace.Timestamp,
	done func(Response, error),
) func(Response, error) {
	return func(response Response, err error) {
		if snapshotTS := keyspace.Timestamp(response.GetSnapshotTs()); err == nil && snapshotTS < cursor {
			response, err = *new(Response), NewFutureCursorError("changed_after_ts", cursor, snapshotTS)
		}
		done(response, err)
	}
}

// ValidateOrderFilters returns an INVALID_ARGUMENT error unless the filters of request are well formed.
func ValidateOrderFilters(request *jorvikv1.ListOrdersRequest) error {
	if _, isKnown := jorvikv1.OrderState_name[int32(request.State)]; !isKnown {
		return apierror.NewInvalidError("state %d is not an OrderState", request.State)
	}
	if request.NewestFirst && request.ShopperId == "" {
		return apierror.NewInvalidError("newest_first needs shopper_id")
	}
	if request.ShopperId != "" && request.PartitionCount > 1 {
		return apierror.NewInvalidError("partition_count cannot be combined with shopper_id")
	}
	return cmp.Or(
		schema.ValidateOptionalIdentifier("shopper_id", request.ShopperId),
		schema.ValidateOptionalIdentifier("item_id", request.ItemId),
		schema.ValidateOptionalIdentifier("sale_id", request.SaleId))
}

func matchesState(state jorvikv1.OrderState, request *jorvikv1.ListOrdersRequest) bool {
	return request.State == jorvikv1.OrderState_ORDER_STATE_UNSPECIFIED || request.State == state
}

// MatchesFilters applies the filters of request on an order's contents and state.
func MatchesFilters(order *jorvikv1.Order, request *jorvikv1.ListOrdersRequest) bool {
	return matchesState(order.State, request) &&
		(request.ShopperId == "" || request.ShopperId == order.ShopperId) &&
		(request.SaleId == "" || request.SaleId == order.SaleId) &&
		(request.ItemId == "" || slices.ContainsFunc(order.Lines, func(line *jorvikv1.OrderLine) bool { return line.ItemId == request.ItemId }))
}

// newValueListing lists the rows with tag, one element each. The filter may be nil.
func newValueListing[T any](keys keyRange, tag schema.KeyTag, decodeRow func(kv.Row) (*T, error), filter func(*T) bool) listing[*T] {
	return listing[*T]{keyRange: keys, decodeElement: func(_ keyspace.Timestamp, rows []kv.Row) (*T, int, bool, error) {
		if _, rowTag, _ := schema.SplitKey(rows[0].Key); rowTag != tag {
			return nil, 1, false, nil
		}
		element, err := decodeRow(rows[0])
		return element, 1, err == nil && (filter == nil || filter(element)), err
	}}
}

func newLedgerListing[T any](scope string, table keyspace.Table, buildElement func(schema.Ledger) *T) listing[*T] {
	return listing[*T]{
		keyRange: newTableRange(scope, table, table),
		decodeElement: func(_ keyspace.Timestamp, rows []kv.Row) (*T, int, bool, error) {
			if _, tag, _ := schema.SplitKey(rows[0].Key); tag != schema.TagNone {
				return nil, 1, false, nil
			}
			rowCount := schema.LedgerKeyCount
			if len(rows) > 1 && rows[1].Kind != kv.RowCounter {
				rowCount-- // The ledger has never been adjusted.
			}
			if len(rows) < rowCount {
				return nil, 0, false, nil
			}
			decoded, err := schema.DecodeLedger(rows[:rowCount])
			return buildElement(decoded), rowCount, true, err
		},
	}
}

// ListEncodedRows lists every row of every table, with the fences and without the markers, as encodeRow returns it.
func (r *Reader) ListEncodedRows(
	request *jorvikv1.BackupRequest,
	encodeRow func(keyspace.Timestamp, kv.Row) []byte,
	done func(*jorvikv1.BackupResponse, error),
) {
	rows := listing[[]byte]{
		keyRange:      newTableRange("backup", schema.Tables[0].ID, schema.Tables[len(schema.Tables)-1].ID),
		includeFences: true,
		decodeElement: func(snapshotTS keyspace.Timestamp, rows []kv.Row) ([]byte, int, bool, error) {
			return encodeRow(snapshotTS, rows[0]), 1, !schema.IsMarkerKey(rows[0].Key), nil
		},
	}
	respondWithPage(r, request, rows, done, func(p page[[]byte]) *jorvikv1.BackupResponse {
		return &jorvikv1.BackupResponse{SnapshotTs: p.snapshotTS, Rows: p.elements, NextPageToken: p.nextPageToken}
	})
}
