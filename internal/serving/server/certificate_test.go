package server

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/monitor"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// createMemberConfigs returns a TLS configuration, and one whose clock is past the expiry of that certificate.
func createMemberConfigs(t *testing.T) (current, afterExpiry *tls.Config) {
	options := security.Options{CertDirectory: t.TempDir()}
	require.NoError(t, security.CreateCertificate(security.CertificateRequest{CADirectory: t.TempDir(), Directory: options.CertDirectory, Lifetime: 24 * time.Hour}))
	credentials, err := options.Load()
	require.NoError(t, err)
	afterExpiry = credentials.Member.Clone()
	afterExpiry.Time = func() time.Time { return credentials.ExpiresAt.Add(time.Hour) }
	return credentials.Member, afterExpiry
}

func TestReadinessNamesExpiredCertificatesOfPeers(t *testing.T) {
	const advice = "renew their certificates and restart them"
	current, afterExpiry := createMemberConfigs(t)
	addresses := reserveAddresses(t)
	var configs []Config
	for _, address := range addresses {
		config := newConfig(t, t.TempDir(), string(address))
		config.Credentials.Member = current
		configs = append(configs, config)
	}
	c := initializeCluster(t, configs, addresses)
	c.stops[0]()

	restarted, empty := newConfig(t, configs[0].DataDirectory, string(addresses[0])), newConfig(t, t.TempDir(), anyPort)
	for _, config := range []Config{restarted, empty} {
		config.Seeds, config.Credentials.Member = addresses, afterExpiry
		startServer(t, config)
	}
	waitForReadiness(t, restarted, advice+"; meanwhile [AWAITING_VOTERS] shard")
	waitForReadiness(t, empty, "the node has not joined a cluster; [CERTIFICATE_REJECTED] the TLS handshake with")

	// A gateway reaches the cluster through the same layers.
	system, network := loop.NewSystem(), transport.NewTCP(transport.Config{TLS: afterExpiry})
	defer network.Close()
	gatewayMonitor := monitor.New(monitor.Config{Runtime: system, Network: network, Logger: empty.Logger, IsGateway: true})
	defer gatewayMonitor.Close()
	metadata := meta.NewClient(meta.ClientConfig{Runtime: system, Network: gatewayMonitor, ClusterID: c.metadata.GetClusterID(), Seeds: addresses})
	defer metadata.Close()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		err := metadata.CheckReady()
		require.ErrorContains(t, err, advice)
		require.NotContains(t, err.Error(), "--join")
	}, waitTimeout, pollInterval)
}
