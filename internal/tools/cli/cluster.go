package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Run a cluster on this machine", newClusterUpCommand())
}

func newClusterUpCommand() *cobra.Command {
	var config localcluster.Config
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Run a local cluster of real processes until interrupted",
		Long: `Run a local cluster of real processes until interrupted, with three replicas and fsync.
A cluster that is already in DIR is reopened. DIR/cluster.json lists each process with its
addresses and the command that restarts it, and DIR/NAME.log has its log.`,
		Example: `  jorvik cluster up --dir ./data
  jorvik cluster up --dir ./large --nodes 6 --gateways 2 --base-port 7500 --gateway-flag=--log-level=debug`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Directory == "" {
				return newUsageError("--dir is required")
			}
			if (cmd.Flags().Changed("nodes") && config.NodeCount < 1) || config.GatewayCount < 1 {
				return newUsageError("--nodes and --gateways must be at least 1")
			}
			config.ServerFlags, config.GatewayFlags = splitFlagValues(config.ServerFlags), splitFlagValues(config.GatewayFlags)
			return runCluster(cmd, config, timeout)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Directory, "dir", "", "`directory` for the data, the logs and cluster.json")
	flags.IntVar(&config.NodeCount, "nodes", 0, "`count` of servers (default 3, or as many as the directory holds)")
	flags.IntVar(&config.GatewayCount, "gateways", 1, "`count` of gateways")
	flags.IntVar(&config.BasePort, "base-port", 7400, "gRPC `port` of the first gateway; each process takes two; 0 selects free ports")
	flags.StringVar(&config.CertDirectory, "cert-dir", "", "`directory` from 'jorvik cert create'; enables TLS on every process")
	flags.BoolVar(&config.IsForRestore, "for-restore", false, "refuse all reads and writes until a backup has been restored")
	flags.DurationVar(&timeout, "timeout", 5*time.Minute, "timeout for every process to become ready")
	flags.StringArrayVar(&config.GatewayFlags, "gateway-flag", nil, "`flag` to pass to each gateway; repeatable")
	flags.StringArrayVar(&config.ServerFlags, "server-flag", nil, "`flag` to pass to each server; repeatable")
	return command
}

func runCluster(cmd *cobra.Command, config localcluster.Config, timeout time.Duration) error {
	config.Progress = cmd.ErrOrStderr()
	ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	fmt.Fprintf(cmd.OutOrStdout(), "ready: %d servers, gRPC at %s, status page at %s\n",
		len(cluster.Servers()), strings.Join(cluster.GatewayAddresses(), ","), cluster.GetURL(cluster.Gateways()[0], "/"))
	<-cmd.Context().Done()
	fmt.Fprintln(cmd.ErrOrStderr(), "stopping")
	return nil
}

// splitFlagValues turns the single argument "--name value" into two.
func splitFlagValues(flags []string) (arguments []string) {
	for _, flag := range flags {
		if name, value, hasSpace := strings.Cut(flag, " "); hasSpace && strings.HasPrefix(name, "--") && !strings.Contains(name, "=") {
			arguments = append(arguments, name, value)
		} else {
			arguments = append(arguments, flag)
		}
	}
	return arguments
}
