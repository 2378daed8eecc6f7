package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
	"github.com/jorvik-market/jorvik/internal/tools/verify"
)

func newVerifyCommand() *cobra.Command {
	var config verify.Config
	var historyPath string
	cmd := newClientCommand(&cobra.Command{
		Use:   "verify",
		Short: "Record contended traffic and check every answer in it",
		Long: `Record every call and reply of conflicting orders, duplicates, resolves, captures, cancellations,
adjustments and snapshot reads. Then resolve every unknown result and check the record against each
guarantee. Inject faults while it runs; the cluster must recover within two minutes of the end.
The exit status is 1 for a violation. The rows that it creates are permanent.`,
		Args:    cobra.NoArgs,
		Example: "  jorvik verify --address 10.0.0.1:7400,10.0.0.2:7400 --duration 2m --history failed.jsonl",
	}, func(cmd *cobra.Command, _ *client.Client, flags *clientFlags) (err error) {
		if config.Rate < 1 || config.Rate > 100_000 || config.ExpectedDuration <= 0 {
			return newUsageError("--rate is %d and --duration %v, expected 1 to 100000 and a positive duration", config.Rate, config.ExpectedDuration)
		}
		if config.Connection, err = flags.getConfig(); err != nil {
			return err
		}
		recorded, err := recordHistory(cmd, config)
		if err == nil {
			err = checkHistory(cmd, recorded, flags.outputJSON)
		}
		if err != nil && recorded != nil && historyPath != "" {
			err = errors.Join(err, saveHistory(recorded, historyPath))
		}
		return err
	})
	flags := cmd.Flags()
	flags.DurationVar(&config.ExpectedDuration, "duration", 30*time.Second, "duration of the traffic")
	flags.IntVar(&config.Rate, "rate", 1000, "`COUNT` of simulated clients started each second; each makes about two calls")
	flags.Uint64Var(&config.Seed, "seed", 0, "`SEED` of the clients' choices")
	flags.StringVar(&historyPath, "history", "", "write every call to `FILE` if the check fails")
	return cmd
}

func recordHistory(cmd *cobra.Command, config verify.Config) (*verify.History, error) {
	logf := newProgressLogger(cmd)
	recording, err := verify.Start(cmd.Context(), config)
	if err != nil {
		return nil, err
	}
	defer recording.Close()
	logf("recording for %v; the hot item is %s", config.ExpectedDuration, recording.GetHotItemID())
	if !gatewaypool.Sleep(cmd.Context(), config.ExpectedDuration) {
		return nil, cmd.Context().Err()
	}
	logf("resolving unknown results and reading the final snapshot")
	return recording.Finish(cmd.Context())
}

func checkHistory(cmd *cobra.Command, recorded *verify.History, outputJSON bool) (err error) {
	report := verify.Check(recorded)
	if outputJSON {
		err = writeJSON(cmd.OutOrStdout(), report)
	} else {
		err = report.WriteText(cmd.OutOrStdout())
	}
	if !report.Passed {
		return fmt.Errorf("the history of %d calls failed the check", len(recorded.Calls))
	}
	return err
}

func saveHistory(recorded *verify.History, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(recorded.WriteJSONLines(file), file.Close())
}
