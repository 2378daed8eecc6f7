package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

func newCheckStopCommand() *cobra.Command {
	var target admin.StopTarget
	command := newMetaCommand(&cobra.Command{
		Use:   "check-stop {NODE_ADDRESS | --zone NAME}",
		Short: "Check that a node or a zone may be stopped now",
		Long: `Check that a node, or all the nodes of a zone together, may be stopped now.

The command exits with 0 only if every shard stays available while they stop and restart. Otherwise it
names the shards and the nodes that are in the way. It changes and reserves nothing, so stop one node
or zone at a time, and check again before each.`,
		Example: `  jorvik node check-stop db3:7402 --join db1:7402,db2:7402
  jorvik node check-stop --zone a --join db1:7402,db2:7402`,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 1 || (len(args) == 1) == (target.Zone != "") {
				return newUsageError("give either one NODE_ADDRESS or --zone")
			}
			return validateNodeAddresses(cmd, args)
		},
	}, func(cmd *cobra.Command, metadata *meta.Client, args []string) error {
		if len(args) == 1 {
			target.Address = keyspace.Address(args[0])
		}
		report, err := awaitResult(cmd.Context(), func(done func(admin.StopReport, error)) { admin.CheckStop(metadata, target, done) })
		if err != nil {
			return err
		}
		if len(report.Blockers) == 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "every shard stays available without %s\n", formatAddresses(report.Servers))
			return nil
		}
		var reasons shardMessages
		for _, blocker := range report.Blockers {
			reasons.add(blocker.Shard, blocker.Reason)
		}
		reasons.write(cmd.OutOrStdout())
		return fmt.Errorf("do not stop %s now", target)
	})
	addFilterFlag(command, &target.Zone, "zone", "check the nodes of zone `NAME` together")
	return command
}
