package cli

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/csvimport"
)

const adjustmentConcurrency = 512

// importAdjustments applies the rows of each item or account in file order, and those of different
// ones concurrently. A row that the store rejects does not stop the others.
func importAdjustments(ctx context.Context, store *client.Client, staged *csvimport.StagedFile, report *importReport) error {
	if err := checkTargetsExist(ctx, store, staged); err != nil {
		return err
	}
	startTS, err := store.GetSnapshotTimestamp(ctx)
	if err != nil {
		return err
	}
	rejections := &csvimport.ValidationError{}
	applyRow := func(ctx context.Context, row csvimport.Row) error {
		commitTS, err := sendAdjustment(ctx, store, staged.Schema, row)
		switch code := status.Code(err); {
		case code == codes.FailedPrecondition || code == codes.AlreadyExists || code == codes.NotFound:
			rejections.Add(&csvimport.LineError{Line: row.Line, Cause: err})
		case err != nil:
			return &csvimport.LineError{Line: row.Line, Cause: err}
		case commitTS <= startTS: // A repeated request returns its original commit timestamp.
			report.addRows(1, row.ID)
		default:
			report.addRows(1)
		}
		return nil
	}
	for rows, err := range staged.ReadBatches(bulkBatchSize) {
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

func applyRowsByTarget(ctx context.Context, rows []csvimport.Row, applyRow func(context.Context, csvimport.Row) error) error {
	rowsByTarget := make(map[string][]csvimport.Row)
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

func sendAdjustment(ctx context.Context, store *client.Client, schema csvimport.Schema, row csvimport.Row) (commitTS uint64, err error) {
	if schema == csvimport.StockAdjustments {
		return store.AdjustStock(ctx, &jorvikv1.AdjustStockRequest{RequestId: row.ID, ItemId: row.Target, Delta: row.Value})
	}
	return store.AdjustBalance(ctx, &jorvikv1.AdjustBalanceRequest{RequestId: row.ID, ShopperId: row.Target, Delta: row.Value})
}

// checkTargetsExist finds a mistyped item or shopper ID before any row is applied.
func checkTargetsExist(ctx context.Context, store *client.Client, staged *csvimport.StagedFile) error {
	problems := &csvimport.ValidationError{}
	for rows, err := range staged.ReadBatches(bulkBatchSize) {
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
				problems.Add(&csvimport.LineError{Line: row.Line, Cause: fmt.Errorf("%s %q does not exist", staged.Schema.TargetColumn, row.Target)})
			}
		}
	}
	if problems.ProblemCount > 0 {
		return fmt.Errorf("nothing was imported:\n%w", problems)
	}
	return nil
}
