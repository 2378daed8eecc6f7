package cli

import (
	"fmt"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/tools/csvimport"
)

const maxShownCodeCount = 10

func newRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke FILE",
		Short: "Permanently stop the unredeemed coupons of a file",
		Long: `Revoke the coupons in FILE, or in standard input if FILE is "-". It has one code a line, or is a CSV
file with the column coupon_code. The whole file is validated first, and repeating the command is safe.
Coupons that are redeemed or do not exist are reported. --json lists them all.
The exit status is 1 if none exists.`,
		Example: "  jorvik coupon revoke leaked.csv",
		Args:    cobra.ExactArgs(1),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		staged, err := stageFile(cmd, args[0], csvimport.CouponColumns{}, []csvimport.Schema{csvimport.Revocations})
		if err != nil {
			return fmt.Errorf("%s: nothing was revoked:\n%w", args[0], err)
		}
		defer staged.Close()
		if staged.RowCount == 0 {
			return fmt.Errorf("%s has no coupon code", args[0])
		}
		store, err := flags.connect(cmd)
		if err != nil {
			return err
		}
		defer store.Close()
		bar := newProgressBar(cmd, "revoking", staged.RowCount, progressbar.OptionShowIts())
		report, err := csvimport.Revoke(cmd.Context(), store, staged, func(rowCount int) { _ = bar.Add(rowCount) })
		_ = bar.Finish()
		if err != nil {
			return fmt.Errorf("%s: %d of %d coupons are confirmed as revoked, and repeating the command is safe:\n%w",
				args[0], report.RevokedCount, report.RowCount, err)
		}
		err = flags.writeEffect(cmd, report, fmt.Sprintf("revoked %d of %d coupons", report.RevokedCount, report.RowCount)+
			formatCodes(report.AlreadyRedeemed, "were already redeemed")+formatCodes(report.NotFound, "do not exist"))
		if err == nil && int64(len(report.NotFound)) == report.RowCount {
			err = fmt.Errorf("%s: none of its codes exists; expected one code a line, or a header with the column coupon_code", args[0])
		}
		return err
	}
	return cmd
}

func formatCodes(codes []string, predicate string) (line string) {
	if len(codes) > 0 {
		line = fmt.Sprintf("\n%d %s: %q", len(codes), predicate, codes[:min(len(codes), maxShownCodeCount)])
	}
	if len(codes) > maxShownCodeCount {
		line += " and others"
	}
	return line
}
