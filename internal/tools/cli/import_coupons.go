package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/csvimport"
)

// couponImporter never creates a coupon that the file marks as redeemed, because the store can create
// only unredeemed ones, and the coupon could then be spent twice.
type couponImporter struct{ skipRedeemed bool }

func (i *couponImporter) newCommand() *cobra.Command {
	cmd := newImportFileCommand("coupons", "Create coupons", i.importRows, csvimport.Coupons)
	cmd.Flags().BoolVar(&i.skipRedeemed, "skip-redeemed", false, "leave out the coupons that FILE marks as redeemed")
	return cmd
}

func (i *couponImporter) importRows(ctx context.Context, store *client.Client, staged *csvimport.StagedFile, report *importReport) error {
	if staged.HasRedeemedRows && !i.skipRedeemed {
		if err := checkCouponsAreRedeemed(ctx, store, staged); err != nil {
			return err
		}
	}
	return processBatches(ctx, staged, func(ctx context.Context, rows []csvimport.Row) error {
		unredeemedCodes, redeemedCodes := splitCouponCodes(rows)
		existingCodes, err := store.CreateCoupons(ctx, unredeemedCodes)
		if err != nil {
			return err
		}
		report.addRows(len(unredeemedCodes), existingCodes...)
		if i.skipRedeemed {
			report.addSkippedRows(len(redeemedCodes))
		} else {
			report.addRows(len(redeemedCodes), redeemedCodes...)
		}
		return nil
	})
}

// checkCouponsAreRedeemed requires that the store agrees with each row that is marked as redeemed.
func checkCouponsAreRedeemed(ctx context.Context, store *client.Client, staged *csvimport.StagedFile) error {
	problems := &csvimport.ValidationError{}
	err := processBatches(ctx, staged, func(ctx context.Context, rows []csvimport.Row) error {
		_, redeemedCodes := splitCouponCodes(rows)
		snapshot, err := store.ReadSnapshot(ctx, &jorvikv1.ReadSnapshotRequest{CouponCodes: redeemedCodes})
		if err != nil {
			return err
		}
		isRedeemed := make(map[string]bool, len(snapshot.Coupons))
		for _, coupon := range snapshot.Coupons {
			isRedeemed[coupon.CouponCode] = coupon.RedeemedByOrderId != ""
		}
		for _, row := range rows {
			if row.IsRedeemed && !isRedeemed[row.ID] {
				problems.Add(&csvimport.LineError{Line: row.Line, Cause: fmt.Errorf("coupon_code %q is redeemed in the file, but not in the cluster", row.ID)})
			}
		}
		return nil
	})
	if err == nil && problems.ProblemCount > 0 {
		return fmt.Errorf("nothing was imported, because the columns %q mark coupons as redeemed, and an import creates only unredeemed ones; "+
			"pass --skip-redeemed to leave them out:\n%w", staged.RedemptionColumns, problems)
	}
	return err
}

func splitCouponCodes(rows []csvimport.Row) (unredeemedCodes, redeemedCodes []string) {
	unredeemedCodes = make([]string, 0, len(rows))
	for _, row := range rows {
		if row.IsRedeemed {
			redeemedCodes = append(redeemedCodes, row.ID)
		} else {
			unredeemedCodes = append(unredeemedCodes, row.ID)
		}
	}
	return unredeemedCodes, redeemedCodes
}
