package cli

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/meta"
)

func newNodeCommand() *cobra.Command {
	return newGroupCommand("node", "Stop, remove or give up storage nodes", newCheckStopCommand(), newDecommissionCommand(), newDeclareLostCommand())
}

func newDecommissionCommand() *cobra.Command {
	var isCancel bool
	command := newMetaCommand(&cobra.Command{
		Use:   "decommission NODE_ADDRESS",
		Short: "Move every replica off a node",
		Long: `Move every replica off a node, running or not, and return once it holds none.

The cluster continues if the command is interrupted; repeat it to keep waiting.`,
		Example: "  jorvik node decommission db4:7402 --join db1:7402,db2:7402",
		Args:    cobra.ExactArgs(1),
	}, func(cmd *cobra.Command, metadata *meta.Client, args []string) error {
		address, call := keyspace.Address(args[0]), metadata.Decommission
		if isCancel {
			call = metadata.CancelDecommission
		}
		_, err := awaitResult(cmd.Context(), func(done func(struct{}, error)) { call(address, func(err error) { done(struct{}{}, err) }) })
		if err != nil {
			return err
		}
		if isCancel {
			fmt.Fprintf(cmd.OutOrStdout(), "%s takes replicas again\n", address)
			return nil
		}
		if err := waitUntilDrained(cmd, metadata, address); err != nil {
			return fmt.Errorf("the decommission continues in the background: %w", err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s holds no replicas and can be stopped\n", address)
		return nil
	})
	command.Flags().BoolVar(&isCancel, "cancel", false, "undo a decommission")
	return command
}

func waitUntilDrained(cmd *cobra.Command, metadata *meta.Client, address keyspace.Address) error {
	lastCount := 0
	for {
		status, err := awaitResult(cmd.Context(), metadata.GetStatus)
		switch count := status.CountMemberships(address); {
		case err != nil:
			return err
		case count == 0:
			return nil
		case count != lastCount:
			fmt.Fprintf(cmd.ErrOrStderr(), "%d replicas left on %s\n", count, address)
			lastCount = count
		}
		select {
		case <-cmd.Context().Done():
			return context.Cause(cmd.Context())
		case <-time.After(time.Second):
		}
	}
}

func validateNodeAddresses(_ *cobra.Command, addresses []string) error {
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return newUsageError("NODE_ADDRESS: %v", err)
		}
	}
	return nil
}
