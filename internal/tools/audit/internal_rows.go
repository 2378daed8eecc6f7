package audit

import (
	"context"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/consistency"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// visitInternalRows is the pageFunc of the rows that only a backup shows.
func visitInternalRows(ctx context.Context, gateway *gatewaypool.Gateway, r pageRequest, v *consistency.Visitor) (pageHeader, error) {
	page, err := gateway.GetAdminService().Backup(ctx, &jorvikv1.BackupRequest{
		SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count,
	})
	for _, row := range page.GetRows() {
		if err := visitBackupRow(v, keyspace.Timestamp(r.snapshotTS), row); err != nil {
			return nil, err
		}
	}
	return page, err
}

func visitBackupRow(v *consistency.Visitor, snapshotTS keyspace.Timestamp, encoded []byte) error {
	encoded, hasData := restore.RemoveRowNumber(snapshotTS, encoded)
	if !hasData {
		return nil
	}
	row, err := restore.DecodeBackupRow(snapshotTS, encoded)
	if err != nil {
		return err
	}
	return schema.VisitInternalRow(row, v)
}
