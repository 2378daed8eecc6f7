package query

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// inlineRowCount is the most rows that are decoded on a coordinator loop.
const inlineRowCount = 256

// ReadSnapshot implements OrderService.ReadSnapshot.
func (r *Reader) ReadSnapshot(request *jorvikv1.ReadSnapshotRequest, done func(*jorvikv1.ReadSnapshotResponse, error)) {
	if err := validateRead(request); err != nil {
		done(nil, err)
		return
	}
	if request.SizeVT() > 0 {
		r.readValidSnapshot(request, done)
		return
	}
	// The caller only selects a snapshot, as an export does.
	r.ReadCursorSnapshot(func(fresh txn.ReadResult) {
		if fresh.Err != nil {
			done(nil, apierror.ConvertError(fresh.Err))
			return
		}
		done(r.decodeReadResult(request, nil, fresh))
	})
}

func (r *Reader) readValidSnapshot(request *jorvikv1.ReadSnapshotRequest, done func(*jorvikv1.ReadSnapshotResponse, error)) {
	initialStocks := r.initialStocks.findStocks(request.ItemIds)
	r.Coordinator.Read(keyspace.Timestamp(request.SnapshotTs), buildReadKeys(request, initialStocks), func(result txn.ReadResult) {
		if result.Err != nil {
			done(nil, apierror.ConvertError(result.Err))
			return
		}
		if request.SnapshotTs != 0 && len(result.Rows) == 0 {
			// No shard has compared the snapshot with the safe point, so the hold does.
			r.Metadata.HoldSnapshot(result.SnapshotTS, func(err error) {
				if err != nil {
					done(nil, apierror.ConvertError(err))
					return
				}
				done(r.decodeReadResult(request, initialStocks, result))
			})
			return
		}
		if request.SnapshotTs != 0 {
			r.holdSnapshot(result.SnapshotTS)
		}
		var response *jorvikv1.ReadSnapshotResponse
		var err error
		r.RunDecoder(len(result.Rows), func() {
			response, err = r.decodeReadResult(request, initialStocks, result)
		}, func() { done(response, err) })
	})
}

// RunDecoder runs decode and then done, in the background if rowCount is large.
func (r *Reader) RunDecoder(rowCount int, decode, done func()) {
	if rowCount > inlineRowCount {
		r.Loop.Background(decode, done)
		return
	}
	decode()
	done()
}

// GetOrder implements OrderService.GetOrder.
func (r *Reader) GetOrder(request *jorvikv1.GetOrderRequest, done func(*jorvikv1.Order, error)) {
	read := &jorvikv1.ReadSnapshotRequest{SnapshotTs: request.SnapshotTs, OrderIds: []string{request.OrderId}}
	readOne(r, "order_id", request.OrderId, read, (*jorvikv1.ReadSnapshotResponse).GetOrders, done)
}

// GetAccount implements CatalogService.GetAccount.
func (r *Reader) GetAccount(request *jorvikv1.GetAccountRequest, done func(*jorvikv1.Account, error)) {
	read := &jorvikv1.ReadSnapshotRequest{SnapshotTs: request.SnapshotTs, ShopperIds: []string{request.ShopperId}}
	readOne(r, "shopper_id", request.ShopperId, read, (*jorvikv1.ReadSnapshotResponse).GetAccounts, done)
}

// GetItem implements CatalogService.GetItem.
func (r *Reader) GetItem(request *jorvikv1.GetItemRequest, done func(*jorvikv1.Item, error)) {
	if err := validateItemRequest(request); err != nil {
		done(nil, err)
		return
	}
	read := &jorvikv1.ReadSnapshotRequest{SnapshotTs: request.SnapshotTs, ItemIds: []string{request.ItemId}}
	readOne(r, "item_id", request.ItemId, read, (*jorvikv1.ReadSnapshotResponse).GetItems, done)
}

func validateItemRequest(request *jorvikv1.GetItemRequest) error {
	if request.SnapshotTs != 0 && request.MaxStalenessMs != 0 {
		return apierror.NewInvalidError(
			"snapshot_ts %d and max_staleness_ms %d exclude each other",
			request.SnapshotTs,
			request.MaxStalenessMs,
		)
	}
	return schema.ValidateIdentifier("item_id", request.ItemId)
}

func readOne[T any](
	r *Reader,
	field, identifier string,
	request *jorvikv1.ReadSnapshotRequest,
	getElements func(*jorvikv1.ReadSnapshotResponse) []*T,
	done func(*T, error),
) {
	if err := schema.ValidateIdentifier(field, identifier); err != nil {
		done(nil, err)
		return
	}
	r.ReadSnapshot(request, func(response *jorvikv1.ReadSnapshotResponse, err error) {
		switch elements := getElements(response); {
		case err != nil:
			done(nil, err)
		case len(elements) == 0:
			done(nil, newAbsenceError(field, identifier, response.SnapshotTs))
		default:
			done(elements[0], nil)
		}
	})
}

func newAbsenceError(field, identifier string, snapshotTS uint64) error {
	return status.Errorf(codes.NotFound, "%s %q does not exist at snapshot_ts %d", field, identifier, snapshotTS)
}

func validateRead(request *jorvikv1.ReadSnapshotRequest) error {
	keyCount := len(request.ItemIds) + len(request.ShopperIds) + len(request.CouponCodes) + len(request.OrderIds) + len(request.HoldKeys)
	err := cmp.Or(
		schema.ValidateBatchSize("keys", keyCount),
		schema.ValidateIdentifiers("item_ids", request.ItemIds),
		schema.ValidateIdentifiers("shopper_ids", request.ShopperIds),
		schema.ValidateIdentifiers("coupon_codes", request.CouponCodes),
		schema.ValidateIdentifiers("order_ids", request.OrderIds))
	for index := 0; err == nil && index < len(request.HoldKeys); index++ {
		err = cmp.Or(
			schema.ValidateElement("hold_keys[%d].shopper_id", index, request.HoldKeys[index].GetShopperId()),
			schema.ValidateElement("hold_keys[%d].order_id", index, request.HoldKeys[index].GetOrderId()))
	}
	return err
}

// buildReadKeys leaves out the initial row of each item whose starting stock is known.
func buildReadKeys(request *jorvikv1.ReadSnapshotRequest, initialStocks []int64) [][]byte {
	const typicalKeySize = 48
	keyCount := schema.LedgerKeyCount*(len(request.ItemIds)+len(request.ShopperIds)) + len(
		request.CouponCodes,
	) + len(
		request.OrderIds,
	) + len(
		request.HoldKeys,
	)
	keys := make([][]byte, 0, keyCount)
	a := schema.Arena{Buffer: make([]byte, 0, keyCount*typicalKeySize)}
	for index, itemID := range request.ItemIds {
		if keys = schema.AppendLedgerKeys(keys, &a, schema.TableStock, itemID); initialStocks[index] != unknownStock {
			keys = keys[:len(keys)-1]
		}
	}
	for _, shopperID := range request.ShopperIds {
		keys = schema.AppendLedgerKeys(keys, &a, schema.TableShopper, shopperID)
	}
	for _, code := range request.CouponCodes {
		keys = append(keys, a.BuildKey(schema.TableCoupon, code))
	}
	for _, orderID := range request.OrderIds {
		keys = append(keys, a.BuildKey(schema.TableOrder, orderID))
	}
	for _, holdKey := range request.HoldKeys {
		keys = append(keys, a.BuildHoldKey(holdKey.ShopperId, holdKey.OrderId))
	}
	return keys
}

// decodeReadResult decodes rows that are in the order of buildReadKeys.
func (r *Reader) decodeReadResult(
	request *jorvikv1.ReadSnapshotRequest,
	initialStocks []int64,
	result txn.ReadResult,
) (*jorvikv1.ReadSnapshotResponse, error) {
	takeRows := func(count int) (rows []kv.Row) {
		rows, result.Rows = result.Rows[:count], result.Rows[count:]
		return rows
	}
	response := &jorvikv1.ReadSnapshotResponse{SnapshotTs: uint64(result.SnapshotTS)}
	var errs [5]error
	if response.Items, result.Rows, errs[0] = r.initialStocks.decodeItems(request.ItemIds, initialStocks, result.Rows); errs[0] != nil {
		return nil, errs[0]
	}
	response.Accounts, errs[1] = decodeAccounts(takeRows(schema.LedgerKeyCount * len(request.ShopperIds)))
	response.Coupons, errs[2] = schema.DecodeValues(takeRows(len(request.CouponCodes)), schema.DecodeCouponRow)
	response.Orders, errs[3] = schema.DecodeValues(takeRows(len(request.OrderIds)), schema.DecodeOrderRow)
	response.Holds, errs[4] = schema.DecodeValues(takeRows(len(request.HoldKeys)), schema.DecodeHoldRow)
	if err := cmp.Or(errs[:]...); err != nil {
		return nil, err
	}
	return response, nil
}

func decodeAccounts(rows []kv.Row) (accounts []*jorvikv1.Account, err error) {
	for ledgerRows := range slices.Chunk(rows, schema.LedgerKeyCount) {
		if ledgerRows[0].Kind == kv.RowAbsent {
			continue
		}
		decoded, err := schema.DecodeLedger(ledgerRows)
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, decoded.BuildAccount())
	}
	return accounts, nil
}
