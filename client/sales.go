package client

import (
	"context"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// GetSaleSummary returns the totals and all items of a sale at one snapshot. A snapshotTS of 0 takes a fresh one.
// The servers read every order of the sale, so a large one may need a longer Config.Timeout.
func (c *Client) GetSaleSummary(ctx context.Context, saleID string, snapshotTS uint64) (*jorvikv1.GetSaleSummaryResponse, error) {
	request := &jorvikv1.GetSaleSummaryRequest{SaleId: saleID, SnapshotTs: snapshotTS}
	var items []*jorvikv1.SaleFigures
	for {
		page, err := c.orderService.GetSaleSummary(ctx, request)
		if err != nil {
			return nil, err
		}
		if items, request.PageToken = append(items, page.Items...), page.NextPageToken; request.PageToken == "" {
			page.Items = items
			return page, nil
		}
	}
}
