package csvimport

import (
	"context"
	"fmt"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// importCoupons never creates a coupon that the file marks as redeemed or revoked, because the store can create
// only unredeemed ones, and the coupon could then be spent twice.
func (i *importer) importCoupons(ctx context.Context) error {
	if i.staged.HasRowsMarkedByExport && !i.SkipRedeemed {
		if err := i.checkCouponsAreRedeemed(ctx); err != nil {
			return err
		}
	}
	return i.processBatches(ctx, func(ctx context.Context, rows []Row) error {
		unredeemedCodes := selectCouponCodes(rows, NotRedeemed)
		existingCodes, err := i.store.CreateCoupons(ctx, unredeemedCodes)
		if err != nil {
			return err
		}
		i.addRows(len(unredeemedCodes), existingCodes...)
		skippedCount := len(rows) - len(unredeemedCodes)
		if !i.SkipRedeemed {
			checkedCodes := selectCouponCodes(rows, MarkedByExport)
			i.addRows(len(checkedCodes), checkedCodes...)
			skippedCount -= len(checkedCodes)
		}
		i.updateReport(skippedCount, func(r *Report) { r.SkippedCount += int64(skippedCount) })
		return nil
	})
}

// checkCouponsAreRedeemed requires that the store agrees with each row that is MarkedByExport.
func (i *importer) checkCouponsAreRedeemed(ctx context.Context) error {
	problems := &ValidationError{}
	err := i.processBatches(ctx, func(ctx context.Context, rows []Row) error {
		snapshot, err := i.store.ReadSnapshot(ctx, &jorvikv1.ReadSnapshotRequest{CouponCodes: selectCouponCodes(rows, MarkedByExport)})
		if err != nil {
			return err
		}
		isRedeemed := make(map[string]bool, len(snapshot.Coupons))
		for _, coupon := range snapshot.Coupons {
			isRedeemed[coupon.CouponCode] = coupon.RedeemedByOrderId != "" || coupon.Revoked
		}
		for _, row := range rows {
			if row.Redemption == MarkedByExport && !isRedeemed[row.ID] {
				cause := fmt.Errorf("coupon_code %q is redeemed or revoked in the file, but not in the cluster", row.ID)
				problems.Add(&LineError{Line: row.Line, Cause: cause})
			}
		}
		return nil
	})
	if err == nil && problems.ProblemCount > 0 {
		return fmt.Errorf("nothing was imported, because %s or %s marks coupons as unusable, and an import creates only unredeemed ones; "+
			"pass --skip-redeemed to leave them out:\n%w", Coupons.ExportColumn, revokedColumn, problems)
	}
	return err
}

func selectCouponCodes(rows []Row, redemption Redemption) (codes []string) {
	for _, row := range rows {
		if row.Redemption == redemption {
			codes = append(codes, row.ID)
		}
	}
	return codes
}
