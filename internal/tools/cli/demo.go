package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/audit"
	"github.com/jorvik-market/jorvik/internal/tools/bench"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

const (
	demoDuration     = 10 * time.Second
	demoKillDelay    = 4 * time.Second
	demoAccountCount = 20_000
	demoItemCount    = 100
)

func newDemoCommand() *cobra.Command {
	var rate float64
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a short sale on a temporary cluster, and kill a leader during it",
		Long: `Start three servers and a gateway, and run a ten-second sale with half as many units as orders.
Kill the leader of the most popular item's shard during it, check every answer, audit, and clean up.`,
		Args:    cobra.NoArgs,
		Example: "  jorvik demo\n  jorvik demo --rate 50000",
		RunE:    func(cmd *cobra.Command, _ []string) error { return runDemo(cmd, rate) },
	}
	cmd.Flags().Float64Var(&rate, "rate", 2000, "`ORDERS` per second")
	return cmd
}

func runDemo(cmd *cobra.Command, rate float64) error {
	if !(rate >= 1 && rate <= 1e6) {
		return newUsageError("--rate is %v, expected 1 to 1000000", rate)
	}
	directory, err := os.MkdirTemp("", "jorvik-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := localcluster.Start(cmd.Context(), localcluster.Config{Directory: directory, NodeCount: 3, Progress: cmd.ErrOrStderr()})
	if err != nil {
		return err
	}
	defer cluster.Stop()

	connection := client.Config{Addresses: cluster.GatewayAddresses()}
	report, err := runDemoSale(cmd, cluster, connection, rate)
	if err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout())
	if err := report.WriteSeconds(cmd.OutOrStdout()); err != nil {
		return err
	}
	summary := report.Summary
	fmt.Fprintf(cmd.OutOrStdout(), "\n%d orders: %d committed, %d sold out, %d refused\nlatency, including the failover: %v\n",
		summary.Counts.Scheduled, summary.Counts.Committed, summary.Counts.SoldOut, summary.Counts.Refused, summary.Orders)
	if report.ViolationCount > 0 {
		return fmt.Errorf("the sale had %d wrong answers: %q", report.ViolationCount, report.Violations)
	}
	fmt.Fprint(cmd.OutOrStdout(), "every answer was correct, and nothing was oversold\naudit: ")
	return runAudit(cmd, audit.Config{Connection: connection}, false)
}

func runDemoSale(cmd *cobra.Command, cluster *localcluster.Cluster, connection client.Config, rate float64) (report *bench.Report, err error) {
	spec, err := bench.LoadSpec("sellout")
	if err != nil {
		return nil, err
	}
	spec.Accounts, spec.Items = demoAccountCount, demoItemCount
	// Restocks keep the most popular items committing after the failover.
	spec.RestockRate, spec.RestockUnits = 20, max(1, int64(rate/100))
	config := bench.Config{
		Spec: spec.Scale(rate, demoDuration), Interface: bench.InterfaceStream, Connection: connection,
		Prefix: "demo", WorkerCount: 1, Logf: newProgressLogger(cmd),
	}
	group, ctx := errgroup.WithContext(cmd.Context())
	group.Go(func() (err error) {
		report, err = bench.Run(ctx, config, func(hotItemID string) {
			group.Go(func() error {
				if !gatewaypool.Sleep(ctx, demoKillDelay) {
					return nil
				}
				return killStockLeader(ctx, cluster, config, hotItemID)
			})
		})
		return err
	})
	err = group.Wait()
	return report, err
}

func killStockLeader(ctx context.Context, cluster *localcluster.Cluster, config bench.Config, itemID string) error {
	store, err := client.New(config.Connection)
	if err != nil {
		return err
	}
	defer store.Close()
	for {
		status, err := store.GetStatus(ctx, &jorvikv1.GetStatusRequest{ItemId: itemID})
		if err != nil {
			return err
		}
		for _, shard := range status.Shards {
			if leader, isKnown := cluster.FindProcess(shard.Leader); isKnown {
				config.Logf("killing %s with SIGKILL: it leads the shard of the most popular item", leader.Name)
				return cluster.Kill(leader.Name)
			}
		}
		if !gatewaypool.Sleep(ctx, 50*time.Millisecond) {
			return errors.Join(ctx.Err(), fmt.Errorf("the shard of item %s has no leader", itemID))
		}
	}
}
