package cli

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/gateway"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

type gatewayFlags struct {
	listenAddress, httpAddress   string
	joinAddresses                []string
	clusterID                    clusterIDFlag
	tokenFile                    string
	usesFastCommit               bool
	abandonRate                  float64
	drainDelay, maxConnectionAge time.Duration
	slowOrderThreshold           time.Duration
	process                      process.Options
	security                     security.Options
}

func newGatewayCommand() *cobra.Command {
	var flags gatewayFlags
	command := &cobra.Command{
		Use:   "gateway --cluster-id ID --join ADDRESS[,...]",
		Short: "Run a stateless gateway that serves gRPC, HTTP/JSON and the status page",
		Long: `Run a stateless gateway that serves gRPC, HTTP/JSON and the status page.

On SIGTERM or SIGINT it fails its readiness checks, but serves calls, for --drain-delay.
Then it closes its listeners, answers the calls in progress, and exits.`,
		Example: `  jorvik gateway --cluster-id ea6cd0025f4cd021 --join 127.0.0.1:7402
  jorvik gateway --listen :7400 --http-listen :7401 --join db1:7402,db2:7402,db3:7402 \
      --cluster-id ea6cd0025f4cd021 --cert-dir /etc/jorvik/certs --token-file /etc/jorvik/tokens`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := flags.loadConfig()
			if err != nil {
				return err
			}
			config.Logger = startProcess(cmd, flags.process, config.Credentials, config.Authenticator)
			if config.Listener, config.HTTPListener, err = openListeners(flags.listenAddress, flags.httpAddress); err != nil {
				return err
			}
			running := gateway.Start(config)
			config.Logger.Info("serving", "grpc", config.Listener.Addr().String(), "http", config.HTTPListener.Addr().String())
			err = running.WaitForFailure(cmd.Context())
			config.Logger.Info("draining")
			return errors.Join(err, running.Close())
		},
	}
	set := command.Flags()
	set.StringVar(&flags.listenAddress, "listen", "127.0.0.1:7400", "`address` for gRPC")
	set.StringVar(&flags.httpAddress, "http-listen", "127.0.0.1:7401", "`address` for HTTP/JSON, the status page, health and metrics")
	set.StringSliceVar(&flags.joinAddresses, "join", nil, "`addresses` of some of the cluster's servers")
	set.StringVar(&flags.tokenFile, "token-file", "", "`file` from 'jorvik token create'; callers then need a token")
	set.BoolVar(&flags.usesFastCommit, "fast-commit", true, "answer an order once its locks are durable; with false, once its record is")
	set.DurationVar(&flags.drainDelay, "drain-delay", 5*time.Second, "how long to serve calls after SIGTERM while /readyz and the gRPC health check fail")
	set.DurationVar(&flags.maxConnectionAge, "max-connection-age", 0, "end older connections gracefully, so that a load balancer spreads them again; 0 keeps them")
	set.DurationVar(&flags.slowOrderThreshold, "slow-order-threshold", 250*time.Millisecond,
		"log the slowest orders of each second that take at least this long; 0 logs none")
	set.Float64Var(&flags.abandonRate, "fault-abandon-rate", 0, "for fault tests: `share` of order attempts that stop mid-protocol, as in a crash")
	flags.clusterID.addTo(set)
	flags.process.AddFlags(set, 25)
	flags.security.AddFlags(set)
	requireFlags(command, "join")
	return command
}

func (f *gatewayFlags) loadConfig() (config gateway.Config, err error) {
	if config.Seeds, err = parseJoinAddresses(f.joinAddresses); err != nil {
		return config, err
	}
	if config.DrainDelay = f.drainDelay; f.drainDelay < 0 {
		return config, newUsageError("--drain-delay is %v; it must not be negative", f.drainDelay)
	}
	if config.MaxConnectionAge = f.maxConnectionAge; f.maxConnectionAge != 0 && f.maxConnectionAge < time.Second {
		return config, newUsageError("--max-connection-age is %v; it must be 0 or at least 1s", f.maxConnectionAge)
	}
	if config.SlowOrderThreshold = f.slowOrderThreshold; f.slowOrderThreshold != 0 && f.slowOrderThreshold < txn.MinSlowThreshold {
		return config, newUsageError("--slow-order-threshold is %v; it must be 0 or at least %v", f.slowOrderThreshold, txn.MinSlowThreshold)
	}
	config.IsFastCommitDisabled = !f.usesFastCommit
	if config.AbandonRate = f.abandonRate; !(0 <= f.abandonRate && f.abandonRate <= 1) {
		return config, newUsageError("--fault-abandon-rate is %v; it must be between 0 and 1", f.abandonRate)
	}
	if config.Credentials, err = f.security.Load(f.listenAddress, f.httpAddress); err != nil {
		return config, err
	}
	config.MemoryBudget = f.process.Memory
	if config.Authenticator, err = f.security.LoadAuthenticator(f.tokenFile, f.listenAddress, f.httpAddress); err != nil {
		return config, err
	}
	config.ClusterID, err = f.clusterID.parseRequired()
	return config, err
}

func openListeners(address, httpAddress string) (listener, httpListener net.Listener, err error) {
	if listener, err = net.Listen("tcp", address); err != nil {
		return nil, nil, fmt.Errorf("--listen: %w", err)
	}
	if httpListener, err = net.Listen("tcp", httpAddress); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("--http-listen: %w", err), listener.Close())
	}
	return listener, httpListener, nil
}
