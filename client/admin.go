package client

import (
	"context"
	"iter"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// GetStatus lists the cluster's nodes, shards, leaders and locks.
func (c *Client) GetStatus(ctx context.Context, request *jorvikv1.GetStatusRequest) (*jorvikv1.GetStatusResponse, error) {
	return c.adminService.GetStatus(ctx, request)
}

// Backup iterates over the opaque rows of one snapshot, as ListOrders does. They include the outcomes
// of rejected and aborted orders.
func (c *Client) Backup(ctx context.Context, snapshotTS uint64) iter.Seq2[[]byte, error] {
	return iteratePages(ctx, snapshotTS, c.config.ListConcurrency, func(ctx context.Context, r pageRequest) ([][]byte, pageHeader, error) {
		page, err := c.adminService.Backup(ctx, &jorvikv1.BackupRequest{
			SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count,
		})
		return page.GetRows(), page, err
	})
}

// Restore writes up to 10,000 rows of the backup taken at snapshotTS. The first call needs an empty
// cluster, which then serves no other calls until FinishRestore. Calls may run concurrently.
func (c *Client) Restore(ctx context.Context, snapshotTS uint64, rows [][]byte) error {
	_, err := c.adminService.Restore(ctx, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Rows: rows}, writeCall{})
	return err
}

// FinishRestore opens the cluster. Call it once Restore has succeeded for every row. It gives
// codes.FailedPrecondition, and the cluster stays closed, if a row is missing.
func (c *Client) FinishRestore(ctx context.Context, snapshotTS uint64) error {
	_, err := c.adminService.Restore(ctx, &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Finish: true}, writeCall{})
	return err
}

// RestoreIndexedRows is Restore for rows that do not carry their indexes: those of a backup file, or from a release
// before 09c3f79. They are the backup's rows from firstRowIndex on.
func (c *Client) RestoreIndexedRows(ctx context.Context, snapshotTS, firstRowIndex uint64, rows [][]byte) error {
	request := &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Rows: rows, FirstRowIndex: &firstRowIndex}
	_, err := c.adminService.Restore(ctx, request, writeCall{})
	return err
}

// FinishIndexedRestore is FinishRestore after RestoreIndexedRows, for a backup of rowCount rows.
func (c *Client) FinishIndexedRestore(ctx context.Context, snapshotTS, rowCount uint64) error {
	request := &jorvikv1.RestoreRequest{SnapshotTs: snapshotTS, Finish: true, RowCount: &rowCount}
	_, err := c.adminService.Restore(ctx, request, writeCall{})
	return err
}

// ResumeExpiry lets the restored holds expire, and ends their late captures. It returns the timestamp of its
// first call, or 0 if the restore suspended no hold.
func (c *Client) ResumeExpiry(ctx context.Context) (commitTS uint64, err error) {
	response, err := c.adminService.ResumeExpiry(ctx, &jorvikv1.ResumeExpiryRequest{}, writeCall{})
	return response.GetCommitTs(), err
}
