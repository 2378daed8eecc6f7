package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

const verifyProgressInterval = 5 * time.Second

func newNodeVerifyCommand() *cobra.Command {
	var request admin.VerifyRequest
	var isAll bool
	command := newMetaCommand(&cobra.Command{
		Use:   "verify {NODE_ADDRESS | --all}",
		Short: "Read every stored block now, and wait until damage is repaired",
		Long: `Make a node, or all nodes, read every block of their stores from the disk and verify its checksum.

The cluster rebuilds each damaged replica from the others, one replica of a shard at a time. The command
exits with 0 only if every block was read and no damage remains. Run it with --all before you erase a disk.
The nodes continue if the command is interrupted.`,
		Example: `  jorvik node verify --all --join db1:7402,db2:7402
  jorvik node verify db3:7402 --join db1:7402,db2:7402`,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 1 || (len(args) == 1) == isAll {
				return newUsageError("give either one NODE_ADDRESS or --all")
			}
			if request.RepairTimeout < 0 {
				return newUsageError("--repair-timeout is %v, and must not be negative", request.RepairTimeout)
			}
			return validateNodeAddresses(cmd, args)
		},
	}, func(cmd *cobra.Command, metadata *meta.Client, args []string) error {
		if len(args) == 1 {
			request.Address = keyspace.Address(args[0])
		}
		writeTime := time.Now()
		request.OnProgress = func(servers []admin.ServerVerification) {
			if time.Since(writeTime) >= verifyProgressInterval {
				writeTime = time.Now()
				fmt.Fprintln(cmd.ErrOrStderr(), formatVerifyProgress(servers))
			}
		}
		servers, err := awaitResult(cmd.Context(), func(done func([]admin.ServerVerification, error)) {
			admin.Verify(metadata, request, done)
		})
		if err != nil {
			return err
		}
		return writeVerifications(cmd.OutOrStdout(), servers)
	})
	command.Flags().BoolVar(&isAll, "all", false, "verify every node")
	command.Flags().DurationVar(&request.RepairTimeout, "repair-timeout", 10*time.Minute,
		"longest wait for the next repair; 0 does not wait")
	return command
}

func formatVerifyProgress(servers []admin.ServerVerification) string {
	var byteCount int64
	var pendingCount, unrepairedCount int
	for _, server := range servers {
		byteCount += server.ReadByteCount
		pendingCount += server.PendingCount
		unrepairedCount += len(server.Unrepaired)
	}
	return fmt.Sprintf("%.1f MB read, %d stores left, %d damaged replicas to rebuild",
		float64(byteCount)/1e6, pendingCount, unrepairedCount)
}

// writeVerifications returns an error unless every server has been read, and is intact or repaired.
func writeVerifications(output io.Writer, servers []admin.ServerVerification) error {
	var unverified []keyspace.Address
	unrepairedCount := 0
	for _, server := range servers {
		if server.Err != nil {
			unverified = append(unverified, server.Address)
			fmt.Fprintf(output, "%s: not verified: %v\n", server.Address, server.Err)
		} else {
			fmt.Fprintf(output, "%s: read %.1f MB of %d stores, %d damaged\n",
				server.Address, float64(server.ReadByteCount)/1e6, server.StoreCount, len(server.Damage))
		}
		for _, damage := range server.Damage {
			result := "repaired"
			if slices.Contains(server.Unrepaired, damage) {
				result = "NOT repaired"
			}
			fmt.Fprintf(output, "  shard %d, %s: %s\n", damage.Shard, result, damage.Cause)
		}
		unrepairedCount += len(server.Unrepaired)
	}
	switch {
	case unrepairedCount > 0:
		return fmt.Errorf("damage remains in %d replicas, so erase no disk; a repair needs three running voters, "+
			"of which one has an intact store", unrepairedCount)
	case len(unverified) > 0:
		return errors.New("not verified: " + formatAddresses(unverified))
	default:
		fmt.Fprintln(output, "no damage remains")
		return nil
	}
}
