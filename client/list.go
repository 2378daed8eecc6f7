package client

import (
	"context"
	"iter"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

const pageSize = 5000

// OrderFilter selects orders. A zero field matches every order.
type OrderFilter struct {
	ShopperID string // Served from the shopper's holds. The other filters scan all orders.
	ItemID    string
	SaleID    string
	State     jorvikv1.OrderState
}

// ListOrders iterates over the committed orders of one snapshot, in no particular order. A snapshotTS
// of 0 takes a fresh snapshot. An error ends the iteration.
func (c *Client) ListOrders(ctx context.Context, snapshotTS uint64, filter OrderFilter) iter.Seq2[*jorvikv1.Order, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*jorvikv1.Order, string, error) {
		page, err := c.orderService.ListOrders(ctx, &jorvikv1.ListOrdersRequest{
			SnapshotTs: snapshotTS, PageSize: pageSize, PageToken: pageToken,
			ShopperId: filter.ShopperID, ItemId: filter.ItemID, SaleId: filter.SaleID, State: filter.State,
		})
		return page.GetOrders(), page.GetNextPageToken(), err
	})
}

// ListHolds iterates over the payment holds of one snapshot, as ListOrders does.
func (c *Client) ListHolds(ctx context.Context, snapshotTS uint64) iter.Seq2[*jorvikv1.Hold, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*jorvikv1.Hold, string, error) {
		page, err := c.orderService.ListHolds(ctx, &jorvikv1.ListHoldsRequest{SnapshotTs: snapshotTS, PageSize: pageSize, PageToken: pageToken})
		return page.GetHolds(), page.GetNextPageToken(), err
	})
}

// ListItems iterates over the items of one snapshot, as ListOrders does.
func (c *Client) ListItems(ctx context.Context, snapshotTS uint64) iter.Seq2[*jorvikv1.Item, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*jorvikv1.Item, string, error) {
		page, err := c.catalogService.ListItems(ctx, &jorvikv1.ListItemsRequest{SnapshotTs: snapshotTS, PageSize: pageSize, PageToken: pageToken})
		return page.GetItems(), page.GetNextPageToken(), err
	})
}

// ListAccounts iterates over the accounts of one snapshot, as ListOrders does.
func (c *Client) ListAccounts(ctx context.Context, snapshotTS uint64) iter.Seq2[*jorvikv1.Account, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*jorvikv1.Account, string, error) {
		page, err := c.catalogService.ListAccounts(ctx, &jorvikv1.ListAccountsRequest{SnapshotTs: snapshotTS, PageSize: pageSize, PageToken: pageToken})
		return page.GetAccounts(), page.GetNextPageToken(), err
	})
}

// ListCoupons iterates over the coupons of one snapshot, as ListOrders does.
func (c *Client) ListCoupons(ctx context.Context, snapshotTS uint64) iter.Seq2[*jorvikv1.Coupon, error] {
	return iteratePages(ctx, func(ctx context.Context, pageToken string) ([]*jorvikv1.Coupon, string, error) {
		page, err := c.catalogService.ListCoupons(ctx, &jorvikv1.ListCouponsRequest{SnapshotTs: snapshotTS, PageSize: pageSize, PageToken: pageToken})
		return page.GetCoupons(), page.GetNextPageToken(), err
	})
}

type pageFetcher[Row any] func(ctx context.Context, pageToken string) (rows []Row, nextPageToken string, err error)

// iteratePages yields the rows of all pages. It fetches the next page while the caller consumes the
// current one.
func iteratePages[Row any](ctx context.Context, fetchPage pageFetcher[Row]) iter.Seq2[Row, error] {
	type page struct {
		rows      []Row
		nextToken string
		err       error
	}
	return func(yield func(Row, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages := make(chan page, 1)
		prefetchPage := func(pageToken string) {
			rows, nextToken, err := fetchPage(ctx, pageToken)
			pages <- page{rows, nextToken, err}
		}
		prefetchPage("")
		for hasMore := true; hasMore; {
			current := <-pages
			if current.err != nil {
				var zero Row
				yield(zero, current.err)
				return
			}
			if hasMore = current.nextToken != ""; hasMore {
				go prefetchPage(current.nextToken)
			}
			for _, row := range current.rows {
				if !yield(row, nil) {
					return
				}
			}
		}
	}
}
