package cli

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

func newNodeCommand() *cobra.Command {
	return newGroupCommand("node", "Verify, stop, remove or give up storage nodes",
		newNodeVerifyCommand(), newCheckStopCommand(), newDecommissionCommand(), newDeclareLostCommand())
}

func newDecommissionCommand() *cobra.Command {
	var isCancel bool
	command := newMetaCommand(&cobra.Command{
		Use:   "decommission NODE_ADDRESS",
		Short: "Move every replica off a node",
		Long: `Move every replica off a node, running or not, and return once its disk can be erased.

That also needs an answer from every other node that is not decommissioned, since one of them may
hold obsolete replicas that only this disk contradicts. The command names the nodes that it waits for.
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
		return waitForDecommission(cmd, metadata, address)
	})
	command.Flags().BoolVar(&isCancel, "cancel", false, "undo a decommission")
	return command
}

func waitForDecommission(cmd *cobra.Command, metadata *meta.Client, address keyspace.Address) error {
	lastText := ""
	writeProgress := func(progress admin.DecommissionProgress) {
		if text := formatDecommissionProgress(address, progress); text != lastText {
			lastText = text
			fmt.Fprint(cmd.ErrOrStderr(), text)
		}
	}
	progress, err := awaitResult(cmd.Context(), func(done func(admin.DecommissionProgress, error)) {
		admin.WaitForDecommission(metadata, address, writeProgress, done)
	})
	if errors.Is(err, meta.ErrRefused) {
		return fmt.Errorf("repeat the command before you erase %s: %w", address, err)
	}
	if err != nil {
		return fmt.Errorf("the decommission continues in the background; repeat the command before you erase %s: %w", address, err)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%s holds no replicas and can be stopped and erased\n", address)
	if !progress.IsLive {
		fmt.Fprintf(cmd.OutOrStdout(), "Erase the data directory of %s before you start it again.\n", address)
	}
	return nil
}

// formatDecommissionProgress returns what the decommission of the node at address waits for.
func formatDecommissionProgress(address keyspace.Address, progress admin.DecommissionProgress) (text string) {
	if progress.ReplicaCount > 0 {
		text = fmt.Sprintf("%d replicas left on %s\n", progress.ReplicaCount, address)
	} else {
		text = fmt.Sprintf("%s holds no replicas, but do not erase it yet: other servers may hold obsolete replicas that list it\n", address)
	}
	for _, wait := range progress.Waits {
		text += fmt.Sprintf("  %s\n", wait)
	}
	if len(progress.Outdated) > 0 {
		text += fmt.Sprintf("  waiting for %s to catch up\n", formatAddresses(progress.Outdated))
	}
	if len(progress.Silent) > 0 {
		text += fmt.Sprintf("  no answer from %s\n  what helps: start each one or, if it is gone for good, decommission it too; "+
			"add a node first if fewer than three would remain\n", formatAddresses(progress.Silent))
	}
	return text
}

func validateNodeAddresses(_ *cobra.Command, addresses []string) error {
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return newUsageError("NODE_ADDRESS: %v", err)
		}
	}
	return nil
}
