package client

import (
	"context"
	"iter"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// LedgerFilter selects ledger entries. A zero field matches every entry, and every field is indexed.
type LedgerFilter struct {
	ShopperID string
	ItemID    string // It also matches the lines of a refund or a release.
	OrderID   string
	// ChangedAfterTS and ClusterID are as in an OrderFilter.
	ChangedAfterTS uint64
	ClusterID      string
}

// ListLedgerEntries iterates over the adjustments, refunds, releases, blocks and changes of availability
// of one snapshot, as ListOrders does.
func (c *Client) ListLedgerEntries(ctx context.Context, snapshotTS uint64, filter LedgerFilter) iter.Seq2[*jorvikv1.LedgerEntry, error] {
	partitionCount := c.config.ListConcurrency
	if filter.ShopperID != "" || filter.ItemID != "" || filter.OrderID != "" {
		partitionCount = 1
	}
	return iteratePages(ctx, snapshotTS, partitionCount, func(ctx context.Context, r pageRequest) ([]*jorvikv1.LedgerEntry, pageHeader, error) {
		page, err := c.orderService.ListLedgerEntries(ctx, &jorvikv1.ListLedgerEntriesRequest{
			SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count,
			ShopperId: filter.ShopperID, ItemId: filter.ItemID, OrderId: filter.OrderID,
			ChangedAfterTs: filter.ChangedAfterTS, ClusterId: getCursorClusterID(filter.ClusterID),
		})
		return page.GetEntries(), page, c.convertCursorError(err)
	})
}
