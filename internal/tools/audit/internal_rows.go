package audit

import (
	"context"
	"strconv"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// visitInternalRows is the pageFunc of the rows that only a backup shows.
func visitInternalRows(ctx context.Context, gateway *gatewaypool.Gateway, r pageRequest, v *visitor) (pageHeader, error) {
	page, err := gateway.GetAdminService().Backup(ctx, &jorvikv1.BackupRequest{SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count})
	for _, row := range page.GetRows() {
		if err := v.visitBackupRow(keyspace.Timestamp(r.snapshotTS), row); err != nil {
			return nil, err
		}
	}
	return page, err
}

func (v *visitor) visitBackupRow(snapshotTS keyspace.Timestamp, encoded []byte) error {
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

var ledgerNames = map[keyspace.Table]string{schema.TableStock: "item", schema.TableShopper: "account"}

func (v *visitor) VisitCounter(table keyspace.Table, identifier string) {
	v.addTerm(relationCounter, left, 1, ledgerNames[table], identifier)
}

func (v *visitor) VisitInitialValue(table keyspace.Table, identifier string) {
	v.addTerm(relationCounter, right, 1, ledgerNames[table], identifier)
}

func (v *visitor) VisitAdjustmentSum(table keyspace.Table, identifier string, sum int64) {
	v.addTerm(relationAdjustment, left, sum, ledgerNames[table], identifier)
}

func (v *visitor) VisitAdjustment(table keyspace.Table, identifier string, delta int64) {
	v.addTerm(relationAdjustment, right, delta, ledgerNames[table], identifier)
}

func (v *visitor) VisitPurchaseCount(shopperID, saleID, itemID string, count int64) {
	v.addTerm(relationPurchase, left, count, shopperID, saleID, itemID)
}

func (v *visitor) VisitRefund(commitTS keyspace.Timestamp, contentsHash []byte) {
	if v.bounds != nil {
		v.bounds.refunds.addEntry(strconv.FormatUint(uint64(commitTS), 10), refundEntry{ContentsHash: string(contentsHash)})
	}
}
