package csvimport

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

const adjustmentConcurrency = 512

// importAdjustments applies the rows of each item or account in file order, and those of different
// ones concurrently. A row that the store rejects does not stop the others.
func (i *importer) importAdjustments(ctx context.Context) error {
	store, staged := i.store, i.staged
	if err := checkTargetsExist(ctx, store, staged); err != nil {
		return err
	}
	startTS, err := store.GetSnapshotTimestamp(ctx)
	if err != nil {
		return err
	}
	rejections := &ValidationError{}
	applyRow := func(ctx context.Context, row Row) error {
		commitTS, err := i.sendAdjustment(ctx, row)
		switch code := status.Code(err); {
		case code == codes.FailedPrecondition || code == codes.AlreadyExists || code == codes.NotFound:
			rejections.Add(&LineError{Line: row.Line, Cause: err})
		case err != nil:
			return &LineError{Line: row.Line, Cause: err}
		case commitTS <= startTS: // A repeated request returns its original commit timestamp.
			i.addRows(1, row.ID)
		default:
			i.addRows(1)
		}
		return nil
	}
	for rows, err := range staged.ReadBatches(batchRowCount) {
		if err != nil {
			return err
		}
		if err := applyRowsByTarget(ctx, rows, applyRow); err != nil {
			return err
		}
	}
	if rejections.ProblemCount > 0 {
		return fmt.Errorf("%d of %d rows failed, which is final for their request IDs; the others are applied:\n%w",
			rejections.ProblemCount, staged.RowCount, rejections)
	}
	return nil
}

func applyRowsByTarget(ctx context.Context, rows []Row, applyRow func(context.Context, Row) error) error {
	rowsByTarget := make(map[string][]Row)
	for _, row := range rows {
		rowsByTarget[row.Target] = append(rowsByTarget[row.Target], row)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(adjustmentConcurrency)
	for _, targetRows := range rowsByTarget {
		group.Go(func() error {
			for _, row := range targetRows {
				if err := applyRow(ctx, row); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// sendAdjustment applies row, whose schema is StockAdjustments or BalanceAdjustments.
func (i *importer) sendAdjustment(ctx context.Context, row Row) (commitTS uint64, err error) {
	if i.staged.Schema == StockAdjustments {
		return i.store.AdjustStock(ctx, &jorvikv1.AdjustStockRequest{RequestId: row.ID, ItemId: row.Target, Delta: row.Value, Reason: i.Reason})
	}
	return i.store.AdjustBalance(ctx, &jorvikv1.AdjustBalanceRequest{RequestId: row.ID, ShopperId: row.Target, Delta: row.Value, Reason: i.Reason})
}

// checkTargetsExist finds a mistyped item or shopper ID before any row is applied.
func checkTargetsExist(ctx context.Context, store *client.Client, staged *StagedFile) error {
	problems := &ValidationError{}
	for rows, err := range staged.ReadBatches(batchRowCount) {
		if err != nil {
			return err
		}
		targets := make([]string, len(rows))
		for index, row := range rows {
			targets[index] = row.Target
		}
		slices.Sort(targets)
		ledgers, err := readLedgers(ctx, store, staged.Schema.TargetColumn, slices.Compact(targets))
		if err != nil {
			return err
		}
		for _, row := range rows {
			if _, exists := ledgers[row.Target]; !exists {
				problems.Add(&LineError{Line: row.Line, Cause: fmt.Errorf("%s %q does not exist", staged.Schema.TargetColumn, row.Target)})
			}
		}
	}
	if problems.ProblemCount > 0 {
		return fmt.Errorf("nothing was imported:\n%w", problems)
	}
	return nil
}
