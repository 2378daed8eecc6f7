package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/bootstrap"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// initReportDelay omits the reasons for the waits that ordinarily follow the start of a server.
const initReportDelay = 5 * time.Second

func newInitCommand() *cobra.Command {
	var nodeCount int
	var timeout time.Duration
	var isForRestore bool
	command := newMetaCommand(&cobra.Command{
		Use:   "init --join ADDRESS[,...]",
		Short: "Create a cluster from started servers",
		Long: `Create a cluster from the servers in --join and every server that has contacted them.

It prints the new cluster's ID before it changes anything, and returns once each shard has a leader.
Gateways, node commands and the servers that you add later need that ID.

Without --cluster-id it exits with 1 if a server already has an ID. With --cluster-id it creates
nothing: it completes an interrupted run, and changes nothing in an existing cluster.
Either way it exits with 0 only once each shard has a leader.

With --for-restore, the cluster refuses every call but status until 'jorvik restore' has succeeded.
Without it, the first write, such as a retried checkout, rules out a restore.`,
		Example: `  jorvik init --join db1:7402,db2:7402,db3:7402 --nodes 90 --cert-dir /etc/jorvik/certs
  jorvik init --join db1:7402,db2:7402,db3:7402 --for-restore`,
		Args: cobra.NoArgs,
	}, func(cmd *cobra.Command, metadata *meta.Client, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
		defer cancel()
		if err := waitForServers(ctx, metadata, nodeCount); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		initializer := &bootstrap.Initializer{
			Client: metadata, Tables: getTableSpecs(), IsForRestore: isForRestore, OnNewClusterID: newClusterIDPrinter(cmd.OutOrStdout()),
		}
		result, err := initializeCluster(ctx, initializer, cmd.ErrOrStderr())
		switch id := metadata.GetClusterID(); {
		case err == nil:
		case id == 0:
			return fmt.Errorf("nothing was changed: %w", err)
		case errors.Is(err, meta.ErrRefused) || errors.Is(err, meta.ErrWrongCluster):
			return err
		default:
			return fmt.Errorf("the initialization did not finish; repeat it with --cluster-id %s: %w", id, err)
		}
		if isForRestore && !result.IsForRestore {
			return fmt.Errorf("cluster %s accepts writes: it was created without --for-restore", result.ClusterID)
		}
		verb := "initialized"
		if result.AlreadyInitialized {
			verb = "already initialized"
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s: cluster %s, %d nodes, %d shards\n", verb, result.ClusterID, result.NodeCount, result.ShardCount)
		if result.NodeCount < placement.ReplicationFactor {
			fmt.Fprintf(cmd.ErrOrStderr(), "warning: the cluster survives no failure until it has %d nodes\n", placement.ReplicationFactor)
		}
		return nil
	})
	command.Flags().IntVar(&nodeCount, "nodes", 0, "wait until at least this `count` of servers is running")
	command.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "timeout of the whole command")
	command.Flags().BoolVar(&isForRestore, "for-restore", false, "refuse all reads and writes until a backup has been restored")
	return command
}

func waitForServers(ctx context.Context, metadata *meta.Client, expectedCount int) error {
	if expectedCount <= 0 {
		return nil
	}
	return pollUntil(ctx, func() (bool, error) {
		count, err := awaitResult(ctx, func(done func(int, error)) { bootstrap.CountServers(metadata, func(count int) { done(count, nil) }) })
		if err == nil && count < expectedCount {
			err = fmt.Errorf("%d servers are running, but --nodes is %d", count, expectedCount)
		}
		return err == nil, err
	})
}

// initializeCluster writes each new reason for a wait to progress.
func initializeCluster(ctx context.Context, initializer *bootstrap.Initializer, progress io.Writer) (result bootstrap.Result, err error) {
	lastReason, startedAt := "", time.Now()
	err = pollUntil(ctx, func() (bool, error) {
		result, err = awaitResult(ctx, initializer.Run)
		isWaiting := errors.Is(err, meta.ErrUnavailable)
		if isWaiting && time.Since(startedAt) > initReportDelay && err.Error() != lastReason {
			lastReason = err.Error()
			fmt.Fprintf(progress, "waiting: %s\n", lastReason)
		}
		return ctx.Err() == nil && !isWaiting, err
	})
	if err != nil {
		return result, err
	}
	return result, pollUntil(ctx, func() (bool, error) {
		status, err := awaitResult(ctx, initializer.Client.GetStatus)
		err = cmp.Or(err, checkShardLeaders(status))
		return err == nil, err
	})
}

// checkShardLeaders returns nil if every key has a shard with a leader.
func checkShardLeaders(status meta.Status) error {
	if len(status.MissingRanges) > 0 {
		return fmt.Errorf("the ranges %v have no shard", status.MissingRanges)
	}
	index := slices.IndexFunc(status.Shards, func(shard meta.ShardStatus) bool { return !shard.IsLeading })
	if index < 0 {
		return nil
	}
	shard := status.Shards[index]
	return fmt.Errorf("shard %d has no leader: %s", shard.ID, cmp.Or(shard.BlockingError, fmt.Sprintf("see /readyz of the servers at %v", keyspace.ListAddresses(shard.Replicas))))
}

// getTableSpecs gives every table that an order touches one shard per node.
func getTableSpecs() []meta.TableSpec {
	var specs []meta.TableSpec
	for _, table := range schema.Tables {
		spec := meta.TableSpec{Table: table.ID, ShardsPerNode: 1}
		if table.ID == schema.TableAdjustment {
			spec.ShardsPerNode = 0.05
		}
		specs = append(specs, spec)
	}
	return specs
}
