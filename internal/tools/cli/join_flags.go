package cli

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

const (
	defaultServerAddress = "127.0.0.1:7402"
	metaPollInterval     = 100 * time.Millisecond
)

// parseJoinAddresses validates the value of --join.
func parseJoinAddresses(addresses []string) ([]keyspace.Address, error) {
	if len(addresses) == 0 {
		return nil, newUsageError("--join is required")
	}
	var seeds []keyspace.Address
	for _, address := range addresses {
		address = strings.TrimSpace(address)
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, newUsageError("--join: %v", err)
		}
		seeds = append(seeds, keyspace.Address(address))
	}
	return seeds, nil
}

// joinFlags are the flags of the commands that call servers directly, without a gateway.
type joinFlags struct {
	addresses []string
	clusterID clusterIDFlag
	security  security.Options
}

// newMetaCommand completes cmd with the join flags and a RunE that calls run with a metadata client.
// Only init may omit --cluster-id.
func newMetaCommand(cmd *cobra.Command, run func(cmd *cobra.Command, metadata *meta.Client, args []string) error) *cobra.Command {
	var flags joinFlags
	cmd.Flags().StringSliceVar(&flags.addresses, "join", []string{defaultServerAddress}, "`addresses` of some of the cluster's servers")
	flags.clusterID.addTo(cmd.Flags())
	flags.security.AddFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		seeds, err := parseJoinAddresses(flags.addresses)
		if err != nil {
			return err
		}
		parseClusterID := flags.clusterID.parseRequired
		if cmd.Name() == "init" {
			parseClusterID = flags.clusterID.parse
		}
		clusterID, err := parseClusterID()
		if err != nil {
			return err
		}
		credentials, err := flags.security.Load()
		if err != nil {
			return err
		}
		// The transport's warnings explain a failed TLS handshake.
		logger := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
		network := transport.NewTCP(transport.Config{TLS: credentials.Member, Logger: logger})
		defer network.Close()
		metadata := meta.NewClient(meta.ClientConfig{
			Runtime: loop.NewSystem(), Network: network, ClusterID: clusterID, Seeds: seeds, IsDirectoryLazy: true,
		})
		defer metadata.Close()
		return run(cmd, metadata, args)
	}
	return cmd
}

// awaitResult calls start and blocks until its callback runs or ctx ends.
func awaitResult[T any](ctx context.Context, start func(done func(T, error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	start(func(value T, err error) { results <- result{value, err} })
	select {
	case r := <-results:
		return r.value, r.err
	case <-ctx.Done():
		var zero T
		return zero, ctx.Err()
	}
}

// pollUntil calls attempt until it reports done. If ctx ends first, it returns the last
// error that attempt produced on its own, which says what was still awaited.
func pollUntil(ctx context.Context, attempt func() (isDone bool, err error)) error {
	var lastErr error
	for {
		isDone, err := attempt()
		if isDone {
			return err
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			return lastErr
		case <-time.After(metaPollInterval):
		}
	}
}
