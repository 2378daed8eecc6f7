package gateway

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

var rolledBackGauge = metrics.Gateway.NewGauge(prometheus.GaugeOpts{
	Name: "jorvik_gateway_rolled_back", Help: "One once the gateway has found the cluster in an earlier state than it has seen.",
})

// WaitForFailure returns the reason for which the gateway must be closed, or nil if ctx ends without one. After a rollback of
// the cluster it first waits until the servers have stored the gateway's last commits, which its next process would not know.
func (g *Gateway) WaitForFailure(ctx context.Context) error {
	select {
	case <-g.failure.Done():
		rolledBackGauge.Set(1)
		g.storeRollbackEvidence(ctx)
	case <-ctx.Done():
	}
	return context.Cause(g.failure)
}

// storeRollbackEvidence has its own connections, because the failure has closed those that could answer a call.
func (g *Gateway) storeRollbackEvidence(ctx context.Context) {
	network := transport.NewTCP(transport.Config{TLS: g.config.Credentials.Member, Logger: g.config.Logger})
	defer func() { _ = network.Close() }() // Without a listener, Close has no error.
	reporter := meta.NewClient(meta.ClientConfig{
		Runtime: loop.NewSystem(), Network: network, ClusterID: g.config.ClusterID, Seeds: g.config.Seeds, Logger: g.config.Logger,
	})
	defer reporter.Close()
	g.config.Logger.Warn("reporting the last confirmed commits to their shards; do not stop this gateway before it exits")
	stored := make(chan struct{})
	g.metadata.StoreRollbackEvidence(reporter, func() { close(stored) })
	select {
	case <-stored:
		g.config.Logger.Warn("the reports are complete; a shard that has stored one waits for an operator, with COMMITS_MISSING")
	case <-ctx.Done():
		g.config.Logger.Error("stopping before every shard has its report; a restarted gateway may serve the earlier state")
	}
}
