package cli

import (
	"cmp"
	"errors"
	"net"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/serving/node"
	"github.com/jorvik-market/jorvik/internal/serving/process"
	"github.com/jorvik-market/jorvik/internal/serving/server"
)

const minDeadNodeDelay = 5 * time.Second

const minScrubInterval = 10 * time.Second

type serverFlags struct {
	dataDirectory, zone, tokenFile               string
	listenAddress, httpAddress, advertiseAddress string
	joinAddresses                                []string
	clusterID                                    clusterIDFlag
	deadNodeDelay, scrubInterval                 time.Duration
	splitSize                                    process.ByteSize
	abandonRate                                  float64
	process                                      process.Options
	security                                     security.Options
}

func newServerCommand() *cobra.Command {
	flags := serverFlags{splitSize: meta.DefaultSplitSizeBytes}
	command := &cobra.Command{
		Use:   "server --data-dir DIR --join ADDRESS[,...]",
		Short: "Run a storage node",
		Long: `Run a storage node.

On an empty directory it joins the cluster of --cluster-id, or without that waits for 'jorvik init'.
It never creates a cluster by itself. On SIGTERM or SIGINT it hands over its leaderships and exits.`,
		Example: `  jorvik server --data-dir ./data --join 127.0.0.1:7402
  jorvik server --data-dir /var/lib/jorvik --listen :7402 --http-listen :7403 --advertise db1:7402 \
      --join db1:7402,db2:7402,db3:7402 --zone a --cert-dir /etc/jorvik/certs`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := flags.loadConfig()
			if err != nil {
				return err
			}
			config.Logger = startProcess(cmd, flags.process, config.Credentials, config.Authenticator)
			for {
				if config.Listener, config.HTTPListener, err = openListeners(flags.listenAddress, flags.httpAddress); err != nil {
					return err
				}
				if err := server.Run(cmd.Context(), config); !errors.Is(err, meta.ErrRestart) {
					return err
				}
				config.Logger.Info("restarting under the new cluster ID")
			}
		},
	}
	set := command.Flags()
	set.StringVar(&flags.dataDirectory, "data-dir", "", "`directory` of the node's identity and data")
	set.StringVar(&flags.listenAddress, "listen", defaultServerAddress, "`address` for other servers and gateways")
	set.StringVar(&flags.httpAddress, "http-listen", "127.0.0.1:7403", "`address` for health checks and metrics")
	set.StringVar(&flags.advertiseAddress, "advertise", "", "`address` that peers dial, fixed once the node has joined (default --listen)")
	set.StringSliceVar(&flags.joinAddresses, "join", nil, "`addresses` of some of the cluster's servers, which may include this one")
	set.StringVar(&flags.zone, "zone", "", "failure domain's `name`; a shard's replicas go to different zones")
	set.DurationVar(&flags.deadNodeDelay, "dead-node-delay", meta.DefaultDeadNodeDelay, "silence after which a node's replicas are rebuilt elsewhere")
	set.DurationVar(&flags.scrubInterval, "scrub-interval", replica.DefaultScrubInterval,
		"time within which every stored block is read and verified")
	set.Var(&flags.splitSize, "split-size", "size above which a shard splits")
	set.StringVar(&flags.tokenFile, "token-file", "", "`file` from 'jorvik token create'; profiles then need an admin token")
	set.Float64Var(&flags.abandonRate, "fault-abandon-rate", 0, "for fault tests: `share` of recoveries of order attempts that stop midway, and are repeated")
	flags.clusterID.addTo(set)
	flags.process.AddFlags(set, 65)
	flags.security.AddFlags(set)
	requireFlags(command, "data-dir", "join")
	return command
}

func (f *serverFlags) loadConfig() (config server.Config, err error) {
	advertised := cmp.Or(f.advertiseAddress, f.listenAddress)
	host, port, err := net.SplitHostPort(advertised)
	switch {
	case err != nil:
		return config, newUsageError("--listen or --advertise: %v", err)
	case host == "" || net.ParseIP(host).IsUnspecified() || port == "" || port == "0":
		return config, newUsageError("peers cannot dial %q; set --advertise to this machine's HOST:PORT", advertised)
	case !utf8.ValidString(advertised) || !utf8.ValidString(f.zone):
		return config, newUsageError("the address %q and --zone %q must be valid UTF-8", advertised, f.zone)
	case f.dataDirectory == "":
		return config, newUsageError("--data-dir is empty")
	case f.process.Memory < node.MinMemoryBudget:
		return config, newUsageError("--memory is %v, and must be at least %v", f.process.Memory, process.ByteSize(node.MinMemoryBudget))
	case f.scrubInterval < minScrubInterval:
		return config, newUsageError("--scrub-interval is %v, and must be at least %v", f.scrubInterval, minScrubInterval)
	case f.deadNodeDelay < minDeadNodeDelay:
		return config, newUsageError("--dead-node-delay is %v, and must be at least %v", f.deadNodeDelay, minDeadNodeDelay)
	case f.splitSize < process.MiB:
		return config, newUsageError("--split-size is %v, and must be at least %v", f.splitSize, process.MiB)
	case !(0 <= f.abandonRate && f.abandonRate < 1):
		return config, newUsageError("--fault-abandon-rate is %v; it must be at least 0 and below 1", f.abandonRate)
	}
	config = server.Config{
		DataDirectory: f.dataDirectory, Advertise: keyspace.Address(advertised), Zone: f.zone, MemoryBudget: f.process.Memory, AbandonRate: f.abandonRate,
		Meta:          meta.Config{DeadNodeDelay: f.deadNodeDelay, SplitSizeBytes: int64(f.splitSize)},
		ScrubInterval: f.scrubInterval,
	}
	if config.Seeds, err = parseJoinAddresses(f.joinAddresses); err != nil {
		return config, err
	}
	if config.ClusterID, err = f.clusterID.parse(); err != nil {
		return config, err
	}
	// A server has no API, so it may listen on any address without tokens.
	if config.Authenticator, err = f.security.LoadAuthenticator(f.tokenFile); err != nil {
		return config, err
	}
	config.Credentials, err = f.security.Load(f.listenAddress, f.httpAddress)
	return config, err
}
