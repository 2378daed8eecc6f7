package cli

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/tools/bench"
)

// windowList is a repeatable flag.
type windowList []bench.Window

func (w *windowList) String() string { return "" }
func (w *windowList) Type() string   { return "ranges" }

func (w *windowList) Set(text string) error {
	window, err := bench.ParseWindow(text)
	*w = append(*w, window)
	return err
}

// reportOptions select what is printed of a benchmark report.
type reportOptions struct {
	windows     windowList
	showSeconds bool
}

func addReportFlags(cmd *cobra.Command) *reportOptions {
	o := &reportOptions{}
	cmd.Flags().Var(&o.windows, "window", "also summarize the seconds `START-END[,...]`, END excluded; repeatable")
	cmd.Flags().BoolVar(&o.showSeconds, "per-second", false, "also print one row for each second")
	return o
}

// writeReport returns an error if the report has a violation.
func (o *reportOptions) writeReport(cmd *cobra.Command, report *bench.Report, outputJSON bool) (err error) {
	for _, window := range o.windows {
		report.AddWindow(window)
	}
	if outputJSON {
		err = writeJSON(cmd.OutOrStdout(), report)
	} else if err = report.WriteText(cmd.OutOrStdout()); err == nil && o.showSeconds {
		err = report.WriteSeconds(cmd.OutOrStdout())
	}
	if report.ViolationCount > 0 {
		return fmt.Errorf("the run had %d wrong answers", report.ViolationCount)
	}
	return err
}

func newBenchMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Combine the JSON reports of the workers of one run",
		Args:    cobra.MinimumNArgs(1),
		Example: "  jorvik bench merge worker-*.json --window 0-100,103-600 --window 100-103",
	}
	output := addReportFlags(cmd)
	outputJSON := cmd.Flags().Bool("json", false, "print the result as JSON")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		reports := make([]*bench.Report, len(paths))
		for index, path := range paths {
			data, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			reports[index] = &bench.Report{}
			if err := json.Unmarshal(data, reports[index]); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		merged, err := bench.Merge(reports)
		if err != nil {
			return err
		}
		return output.writeReport(cmd, merged, *outputJSON)
	}
	return cmd
}
