package order

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// inlineRowCount is the most rows that are decoded on a coordinator loop.
const inlineRowCount = 256

// ReadSnapshot implements OrderService.ReadSnapshot.
func (s *Service) ReadSnapshot(request *jorvikv1.ReadSnapshotRequest, done func(*jorvikv1.ReadSnapshotResponse, error)) {
	if err := validateRead(request); err != nil {
		done(nil, err)
		return
	}
	if request.SizeVT() > 0 {
		s.readValidSnapshot(request, done)
		return
	}
	// The caller only selects a snapshot, as an export does.
	s.readCursorSnapshot(func(fresh txn.ReadResult) {
		if fresh.Err != nil {
			done(nil, ConvertError(fresh.Err))
			return
		}
		done(decodeReadResult(request, fresh))
	})
}

func (s *Service) readValidSnapshot(request *jorvikv1.ReadSnapshotRequest, done func(*jorvikv1.ReadSnapshotResponse, error)) {
	s.Coordinator.Read(keyspace.Timestamp(request.SnapshotTs), buildReadKeys(request), func(result txn.ReadResult) {
		if result.Err != nil {
			done(nil, ConvertError(result.Err))
			return
		}
		if request.SnapshotTs != 0 && len(result.Rows) == 0 {
			// No shard has compared the snapshot with the safe point, so the hold does.
			s.Metadata.HoldSnapshot(result.SnapshotTS, func(err error) {
				if err != nil {
					done(nil, ConvertError(err))
					return
				}
				done(decodeReadResult(request, result))
			})
			return
		}
		if request.SnapshotTs != 0 {
			s.holdSnapshot(result.SnapshotTS)
		}
		var response *jorvikv1.ReadSnapshotResponse
		var err error
		s.runDecoder(len(result.Rows), func() { response, err = decodeReadResult(request, result) }, func() { done(response, err) })
	})
}

// runDecoder runs decode and then done, in the background if rowCount is large.
func (s *Service) runDecoder(rowCount int, decode, done func()) {
	if rowCount > inlineRowCount {
		s.loop.Background(decode, done)
		return
	}
	decode()
	done()
}

// GetOrder implements OrderService.GetOrder.
func (s *Service) GetOrder(request *jorvikv1.GetOrderRequest, done func(*jorvikv1.Order, error)) {
	read := &jorvikv1.ReadSnapshotRequest{SnapshotTs: request.SnapshotTs, OrderIds: []string{request.OrderId}}
	readOne(s, "order_id", request.OrderId, read, (*jorvikv1.ReadSnapshotResponse).GetOrders, done)
}

// GetItem implements CatalogService.GetItem.
func (s *Service) GetItem(request *jorvikv1.GetItemRequest, done func(*jorvikv1.Item, error)) {
	if err := validateItemRequest(request); err != nil {
		done(nil, err)
		return
	}
	read := &jorvikv1.ReadSnapshotRequest{SnapshotTs: request.SnapshotTs, ItemIds: []string{request.ItemId}}
	readOne(s, "item_id", request.ItemId, read, (*jorvikv1.ReadSnapshotResponse).GetItems, done)
}

func validateItemRequest(request *jorvikv1.GetItemRequest) error {
	if request.SnapshotTs != 0 && request.MaxStalenessMs != 0 {
		return newInvalidError("snapshot_ts %d and max_staleness_ms %d exclude each other", request.SnapshotTs, request.MaxStalenessMs)
	}
	return ValidateIdentifier("item_id", request.ItemId)
}

func readOne[T any](s *Service, field, identifier string, request *jorvikv1.ReadSnapshotRequest, getElements func(*jorvikv1.ReadSnapshotResponse) []*T, done func(*T, error)) {
	if err := ValidateIdentifier(field, identifier); err != nil {
		done(nil, err)
		return
	}
	s.ReadSnapshot(request, func(response *jorvikv1.ReadSnapshotResponse, err error) {
		switch elements := getElements(response); {
		case err != nil:
			done(nil, err)
		case len(elements) == 0:
			done(nil, status.Errorf(codes.NotFound, "%s %q does not exist at snapshot_ts %d", field, identifier, response.SnapshotTs))
		default:
			done(elements[0], nil)
		}
	})
}

func validateRead(request *jorvikv1.ReadSnapshotRequest) error {
	keyCount := len(request.ItemIds) + len(request.ShopperIds) + len(request.CouponCodes) + len(request.OrderIds) + len(request.HoldKeys)
	err := cmp.Or(
		validateBatchSize("keys", keyCount),
		validateIdentifiers("item_ids", request.ItemIds),
		validateIdentifiers("shopper_ids", request.ShopperIds),
		validateIdentifiers("coupon_codes", request.CouponCodes),
		validateIdentifiers("order_ids", request.OrderIds))
	for index := 0; err == nil && index < len(request.HoldKeys); index++ {
		err = cmp.Or(
			validateElement("hold_keys[%d].shopper_id", index, request.HoldKeys[index].GetShopperId()),
			validateElement("hold_keys[%d].order_id", index, request.HoldKeys[index].GetOrderId()))
	}
	return err
}

func buildReadKeys(request *jorvikv1.ReadSnapshotRequest) [][]byte {
	const typicalKeySize = 48
	keyCount := ledgerKeyCount*(len(request.ItemIds)+len(request.ShopperIds)) + len(request.CouponCodes) + len(request.OrderIds) + len(request.HoldKeys)
	keys := make([][]byte, 0, keyCount)
	a := arena{buffer: make([]byte, 0, keyCount*typicalKeySize)}
	for _, itemID := range request.ItemIds {
		keys = appendLedgerKeys(keys, &a, TableStock, itemID)
	}
	for _, shopperID := range request.ShopperIds {
		keys = appendLedgerKeys(keys, &a, TableShopper, shopperID)
	}
	for _, code := range request.CouponCodes {
		keys = append(keys, a.buildKey(TableCoupon, code))
	}
	for _, orderID := range request.OrderIds {
		keys = append(keys, a.buildKey(TableOrder, orderID))
	}
	for _, holdKey := range request.HoldKeys {
		keys = append(keys, a.buildHoldKey(holdKey.ShopperId, holdKey.OrderId))
	}
	return keys
}

// decodeReadResult decodes rows that are in the order of buildReadKeys.
func decodeReadResult(request *jorvikv1.ReadSnapshotRequest, result txn.ReadResult) (*jorvikv1.ReadSnapshotResponse, error) {
	takeRows := func(count int) (rows []kv.Row) {
		rows, result.Rows = result.Rows[:count], result.Rows[count:]
		return rows
	}
	response := &jorvikv1.ReadSnapshotResponse{SnapshotTs: uint64(result.SnapshotTS)}
	var errs [5]error
	response.Items, errs[0] = decodeLedgers(takeRows(ledgerKeyCount*len(request.ItemIds)), ledger.buildItem)
	response.Accounts, errs[1] = decodeLedgers(takeRows(ledgerKeyCount*len(request.ShopperIds)), ledger.buildAccount)
	response.Coupons, errs[2] = decodeValues(takeRows(len(request.CouponCodes)), decodeCouponRow)
	response.Orders, errs[3] = decodeValues(takeRows(len(request.OrderIds)), decodeOrderRow)
	response.Holds, errs[4] = decodeValues(takeRows(len(request.HoldKeys)), decodeHoldRow)
	if err := cmp.Or(errs[:]...); err != nil {
		return nil, err
	}
	return response, nil
}

func decodeLedgers[T any](rows []kv.Row, buildElement func(ledger) T) ([]T, error) {
	var elements []T
	for ledgerRows := range slices.Chunk(rows, ledgerKeyCount) {
		if ledgerRows[0].Kind == kv.RowAbsent {
			continue
		}
		decoded, err := decodeLedger(ledgerRows)
		if err != nil {
			return nil, err
		}
		elements = append(elements, buildElement(decoded))
	}
	return elements, nil
}

func decodeValues[T any](rows []kv.Row, decodeRow func(kv.Row) (T, error)) ([]T, error) {
	var elements []T
	for _, row := range rows {
		if row.Kind != kv.RowValue {
			continue
		}
		element, err := decodeRow(row)
		if err != nil {
			return nil, err
		}
		elements = append(elements, element)
	}
	return elements, nil
}
