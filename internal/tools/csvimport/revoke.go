package csvimport

import (
	"context"
	"slices"

	"github.com/jorvik-market/jorvik/client"
)

// RevocationReport is the result of [Revoke]. Its lists are sorted.
type RevocationReport struct {
	RowCount int64 `json:"row_count"`
	// RevokedCount includes the coupons that were revoked before.
	RevokedCount    int      `json:"revoked_count"`
	AlreadyRedeemed []string `json:"already_redeemed"`
	NotFound        []string `json:"not_found"`
}

// Revoke revokes the coupons of staged, whose schema is Revocations. Repeating it is safe, and the report counts the
// confirmed rows after an error too. reportProgress is as in ImportOptions.
func Revoke(ctx context.Context, store *client.Client, staged *StagedFile, reportProgress func(rowCount int)) (RevocationReport, error) {
	report := RevocationReport{RowCount: staged.RowCount, AlreadyRedeemed: []string{}, NotFound: []string{}}
	i := &importer{ImportOptions: ImportOptions{ReportProgress: reportProgress}, store: store, staged: staged}
	err := i.processBatches(ctx, func(ctx context.Context, rows []Row) error {
		response, err := store.RevokeCoupons(ctx, selectCouponCodes(rows, NotRedeemed))
		if err != nil {
			return err
		}
		i.updateReport(len(rows), func(*Report) {
			report.RevokedCount += len(rows) - len(response.AlreadyRedeemed) - len(response.NotFound)
			report.AlreadyRedeemed = append(report.AlreadyRedeemed, response.AlreadyRedeemed...)
			report.NotFound = append(report.NotFound, response.NotFound...)
		})
		return nil
	})
	slices.Sort(report.AlreadyRedeemed)
	slices.Sort(report.NotFound)
	return report, err
}
