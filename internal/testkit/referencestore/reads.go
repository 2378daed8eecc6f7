package referencestore

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func (s *Store) selectSnapshot(requestedTS uint64) (uint64, error) {
	if requestedTS > s.clock {
		return 0, status.Errorf(codes.OutOfRange, "snapshot_ts %d is in the future", requestedTS)
	}
	return cmp.Or(requestedTS, s.clock), nil
}

func (t table[Row]) getAll(keys []string, snapshotTS uint64) (rows []*Row) {
	for _, key := range keys {
		if row := t.get(key, snapshotTS); row != nil {
			rows = append(rows, row)
		}
	}
	return rows
}

func newHold(order *jorvikv1.Order) *jorvikv1.Hold {
	return &jorvikv1.Hold{ShopperId: order.ShopperId, OrderId: order.OrderId, Amount: order.GetUnreleasedAmount(), State: order.State}
}

// ReadSnapshot implements OrderService.
func (s *Store) ReadSnapshot(_ context.Context, request *jorvikv1.ReadSnapshotRequest) (*jorvikv1.ReadSnapshotResponse, error) {
	defer s.lock()()
	ts, err := s.selectSnapshot(request.SnapshotTs)
	response := &jorvikv1.ReadSnapshotResponse{
		SnapshotTs: ts, Items: s.items.getAll(request.ItemIds, ts), Accounts: s.accounts.getAll(request.ShopperIds, ts),
		Coupons: s.coupons.getAll(request.CouponCodes, ts), Orders: s.orders.getAll(request.OrderIds, ts),
	}
	for _, key := range request.HoldKeys {
		if order := s.orders.get(key.OrderId, ts); order != nil && order.ShopperId == key.ShopperId {
			response.Holds = append(response.Holds, newHold(order))
		}
	}
	return response, err
}

// GetOrder implements OrderService.
func (s *Store) GetOrder(_ context.Context, request *jorvikv1.GetOrderRequest) (*jorvikv1.Order, error) {
	return getRow(s, s.orders, request.OrderId, request.SnapshotTs)
}

// GetAccount implements CatalogService.
func (s *Store) GetAccount(_ context.Context, request *jorvikv1.GetAccountRequest) (*jorvikv1.Account, error) {
	return getRow(s, s.accounts, request.ShopperId, request.SnapshotTs)
}

// GetItem implements CatalogService.
func (s *Store) GetItem(_ context.Context, request *jorvikv1.GetItemRequest) (*jorvikv1.Item, error) {
	return getRow(s, s.items, request.ItemId, request.SnapshotTs)
}

// BatchGetItems implements CatalogService. Its items are always fresh.
func (s *Store) BatchGetItems(ctx context.Context, request *jorvikv1.BatchGetItemsRequest) (*jorvikv1.BatchGetItemsResponse, error) {
	snapshot, err := s.ReadSnapshot(ctx, &jorvikv1.ReadSnapshotRequest{ItemIds: request.ItemIds})
	return &jorvikv1.BatchGetItemsResponse{Items: snapshot.GetItems()}, err
}

func getRow[Row any](s *Store, t table[Row], key string, requestedTS uint64) (*Row, error) {
	defer s.lock()()
	ts, err := s.selectSnapshot(requestedTS)
	row := t.get(key, ts)
	if err == nil && row == nil {
		err = status.Errorf(codes.NotFound, "%q does not exist", key)
	}
	return row, err
}

type listRequest interface {
	GetSnapshotTs() uint64
	GetPageSize() int32
	GetPageToken() string
	GetPartitionIndex() uint32
	GetPartitionCount() uint32
}

type page[Row any] struct {
	snapshotTS uint64
	rows       []*Row
	nextToken  string // The snapshot and the last key.
}

// listRows returns a page of the rows that filter accepts. A nil filter accepts all.
func listRows[Row any](s *Store, t table[Row], request listRequest, filter func(*Row) bool) (result page[Row], err error) {
	defer s.lock()()
	tokenTS, lastKey, _ := strings.Cut(request.GetPageToken(), " ")
	requestedTS, _ := strconv.ParseUint(tokenTS, 10, 64) // 0 without a token.
	if result.snapshotTS, err = s.selectSnapshot(cmp.Or(requestedTS, request.GetSnapshotTs())); err != nil {
		return result, err
	}
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(t)), func(key string) bool {
		row := t.get(key, result.snapshotTS)
		return key <= lastKey || row == nil || filter != nil && !filter(row) ||
			crc32.ChecksumIEEE([]byte(key))%max(request.GetPartitionCount(), 1) != request.GetPartitionIndex()
	})
	slices.Sort(keys)
	if size := int(cmp.Or(request.GetPageSize(), 100)); len(keys) > size {
		keys = keys[:size]
		result.nextToken = fmt.Sprint(result.snapshotTS, " ", keys[size-1])
	}
	result.rows = t.getAll(keys, result.snapshotTS)
	return result, nil
}

// ListOrders implements OrderService. Of the filters, it supports only shopper_id.
func (s *Store) ListOrders(_ context.Context, request *jorvikv1.ListOrdersRequest) (*jorvikv1.ListOrdersResponse, error) {
	p, err := listRows(s, s.orders, request, func(order *jorvikv1.Order) bool {
		return request.ShopperId == "" || order.ShopperId == request.ShopperId
	})
	return &jorvikv1.ListOrdersResponse{SnapshotTs: p.snapshotTS, Orders: p.rows, NextPageToken: p.nextToken}, err
}

// ListHolds implements OrderService.
func (s *Store) ListHolds(_ context.Context, request *jorvikv1.ListHoldsRequest) (*jorvikv1.ListHoldsResponse, error) {
	p, err := listRows(s, s.orders, request, nil)
	response := &jorvikv1.ListHoldsResponse{SnapshotTs: p.snapshotTS, NextPageToken: p.nextToken}
	for _, order := range p.rows {
		response.Holds = append(response.Holds, newHold(order))
	}
	return response, err
}

// ListItems implements CatalogService.
func (s *Store) ListItems(_ context.Context, request *jorvikv1.ListItemsRequest) (*jorvikv1.ListItemsResponse, error) {
	p, err := listRows(s, s.items, request, nil)
	return &jorvikv1.ListItemsResponse{SnapshotTs: p.snapshotTS, Items: p.rows, NextPageToken: p.nextToken}, err
}

// ListAccounts implements CatalogService.
func (s *Store) ListAccounts(_ context.Context, request *jorvikv1.ListAccountsRequest) (*jorvikv1.ListAccountsResponse, error) {
	p, err := listRows(s, s.accounts, request, nil)
	return &jorvikv1.ListAccountsResponse{SnapshotTs: p.snapshotTS, Accounts: p.rows, NextPageToken: p.nextToken}, err
}

// ListCoupons implements CatalogService.
func (s *Store) ListCoupons(_ context.Context, request *jorvikv1.ListCouponsRequest) (*jorvikv1.ListCouponsResponse, error) {
	p, err := listRows(s, s.coupons, request, nil)
	return &jorvikv1.ListCouponsResponse{SnapshotTs: p.snapshotTS, Coupons: p.rows, NextPageToken: p.nextToken}, err
}
