package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

func newDeclareLostCommand() *cobra.Command {
	var declaration admin.Declaration
	command := newMetaCommand(&cobra.Command{
		Use:   "declare-lost NODE_ADDRESS...",
		Short: "Recover the shards that wait for nodes that will not return",
		Long: `Recover the shards that wait for nodes that will not return.

Each shard without a leader continues from the newest log on the other nodes. The command prints what it
finds and does, asks nothing, and exits with 0 only if every shard then commits. It needs neither gateways
nor a metadata quorum, and has no effect on later faults.

It trusts the remaining disks: if one is an old copy, or has run in a copy of the cluster, an order that
only the declared nodes had is lost.
A shard that lacks a known commit, or a majority of its voters, stays unavailable until you pass
--accept-loss, which needs no address. Start a declared node again only on an empty data directory, and
keep its present one until you have checked the latest confirmed orders.

--accept-loss gives the cluster a new ID, which it prints first, even if nothing is lost. Every node must answer
or be named. It restarts the others, and no order commits until the gateways have that ID.`,
		Example: `  jorvik node declare-lost db3:7402 --join db1:7402,db2:7402
  jorvik node declare-lost db2:7402 db3:7402 --accept-loss --join db1:7402`,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 && !declaration.AcceptsLoss {
				return newUsageError("give a NODE_ADDRESS, or --accept-loss")
			}
			if declaration.Timeout <= 0 {
				return newUsageError("--timeout must be positive, not %v", declaration.Timeout)
			}
			return validateNodeAddresses(cmd, args)
		},
	}, func(cmd *cobra.Command, metadata *meta.Client, args []string) error {
		for _, address := range args {
			declaration.Addresses = append(declaration.Addresses, keyspace.Address(address))
		}
		printer := &declarationPrinter{writer: cmd.OutOrStdout()}
		declaration.OnRound, declaration.OnNewClusterID = printer.writeRound, newClusterIDPrinter(cmd.OutOrStdout())
		formerID := metadata.GetClusterID()
		progress, err := awaitResult(cmd.Context(), func(done func(recovery.Progress, error)) { admin.DeclareLost(metadata, declaration, done) })
		newID := metadata.GetClusterID()
		if errors.Is(err, context.Canceled) {
			return fmt.Errorf("some shards may not have been recovered; repeat the command with --cluster-id %s: %w", newID, err)
		}
		if err != nil {
			printer.writeFailures(progress)
			switch {
			case newID == formerID:
				return err
			case errors.Is(err, recovery.ErrIncomplete) && len(args) > 0:
				return fmt.Errorf("%w; the cluster's ID is now %s, so repeat the command with that --cluster-id, "+
					"and first without --accept-loss, which would draw another ID", err, newID)
			}
			return fmt.Errorf("%w; the cluster's ID is now %s, so repeat the command with that --cluster-id", err, newID)
		}
		printer.writeSuccess(progress, declaration.Addresses)
		if newID != formerID {
			fmt.Fprintf(cmd.OutOrStdout(), "The cluster's ID is now %s. Stop every gateway, store that ID in place of %s,\n"+
				"start the gateways, restart the clients, and run `jorvik audit`.\n"+
				"A continuous backup has halted until you run `jorvik backup start` again.\n", newID, formerID)
		}
		return nil
	})
	command.Flags().BoolVar(&declaration.AcceptsLoss, "accept-loss", false, "continue without commits that are known to be missing, or without a majority of the voters")
	command.Flags().DurationVar(&declaration.Timeout, "timeout", time.Minute, "how long to wait for every shard to commit")
	return command
}
