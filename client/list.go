package client

import (
	"context"
	"iter"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// OrderFilter selects orders. A zero field matches every order, so check that an ID from a session or a request
// is not empty.
type OrderFilter struct {
	ShopperID string // Served from the shopper's holds. The other filters scan all orders.
	ItemID    string
	SaleID    string
	State     jorvikv1.OrderState
	// ChangedAfterTS selects the orders that were placed or changed after an earlier snapshot, at a cost
	// that follows their number. The listing's snapshotTS is the next such cursor.
	ChangedAfterTS uint64
	// ClusterID is the cluster that issued ChangedAfterTS. A cursor without its tag, such as a commit timestamp, needs it.
	ClusterID string
	// NewestFirst sorts by descending commit timestamp. It needs ShopperID, and may fail beyond 10,000 orders of that shopper.
	NewestFirst bool
}

// ListOrders iterates over the committed orders of one snapshot, in no particular order unless filter.NewestFirst
// is set. A snapshotTS of 0 takes a fresh snapshot. An error ends the iteration.
func (c *Client) ListOrders(ctx context.Context, snapshotTS uint64, filter OrderFilter) iter.Seq2[*jorvikv1.Order, error] {
	partitionCount := c.config.ListConcurrency
	if filter.ShopperID != "" {
		partitionCount = 1
	}
	return iteratePages(ctx, snapshotTS, partitionCount, func(ctx context.Context, r pageRequest) ([]*jorvikv1.Order, pageHeader, error) {
		page, err := c.orderService.ListOrders(ctx, &jorvikv1.ListOrdersRequest{
			SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count,
			ShopperId: filter.ShopperID, ItemId: filter.ItemID, SaleId: filter.SaleID, State: filter.State, ChangedAfterTs: filter.ChangedAfterTS,
			ClusterId: getCursorClusterID(filter.ClusterID), NewestFirst: filter.NewestFirst,
		})
		return page.GetOrders(), page, c.convertCursorError(err)
	})
}

// ListHolds iterates over the payment holds of one snapshot, as ListOrders does.
func (c *Client) ListHolds(ctx context.Context, snapshotTS uint64) iter.Seq2[*jorvikv1.Hold, error] {
	return iteratePages(ctx, snapshotTS, c.config.ListConcurrency, func(ctx context.Context, r pageRequest) ([]*jorvikv1.Hold, pageHeader, error) {
		page, err := c.orderService.ListHolds(ctx, &jorvikv1.ListHoldsRequest{
			SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count,
		})
		return page.GetHolds(), page, err
	})
}

// ListItems iterates over the items of one snapshot, as ListOrders does.
func (c *Client) ListItems(ctx context.Context, snapshotTS uint64) iter.Seq2[*jorvikv1.Item, error] {
	return iteratePages(ctx, snapshotTS, c.config.ListConcurrency, func(ctx context.Context, r pageRequest) ([]*jorvikv1.Item, pageHeader, error) {
		page, err := c.catalogService.ListItems(ctx, &jorvikv1.ListItemsRequest{
			SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count,
		})
		return page.GetItems(), page, err
	})
}

// ListAccounts iterates over the accounts of one snapshot, as ListOrders does.
func (c *Client) ListAccounts(ctx context.Context, snapshotTS uint64) iter.Seq2[*jorvikv1.Account, error] {
	return iteratePages(ctx, snapshotTS, c.config.ListConcurrency, func(ctx context.Context, r pageRequest) ([]*jorvikv1.Account, pageHeader, error) {
		page, err := c.catalogService.ListAccounts(ctx, &jorvikv1.ListAccountsRequest{
			SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count,
		})
		return page.GetAccounts(), page, err
	})
}

// ListCoupons iterates over the coupons of one snapshot, as ListOrders does.
func (c *Client) ListCoupons(ctx context.Context, snapshotTS uint64) iter.Seq2[*jorvikv1.Coupon, error] {
	return iteratePages(ctx, snapshotTS, c.config.ListConcurrency, func(ctx context.Context, r pageRequest) ([]*jorvikv1.Coupon, pageHeader, error) {
		page, err := c.catalogService.ListCoupons(ctx, &jorvikv1.ListCouponsRequest{
			SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count,
		})
		return page.GetCoupons(), page, err
	})
}
