package format

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/serving/node"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	serverAddress       keyspace.Address = "server"
	waitTimeout                          = time.Minute
	idleCheckpointDelay                  = 300 * time.Millisecond
)

// cluster is one server on real files, and one gateway. The network is simulated
// because a data directory is bound to its address, and the clock so that no lock
// is swept before the test has seen it.
type cluster struct {
	*simenv.Simulator
	t           *testing.T
	server      *simenv.Host
	node        *node.Node
	gateway     *simenv.Host
	metaClient  *meta.Client
	coordinator *txn.Coordinator
	service     *order.Service
	// isGatewayClassic applies from the next restartGateway.
	isGatewayClassic bool
}

func startCluster(t *testing.T, directory string, metaConfig meta.Config) *cluster {
	c := &cluster{Simulator: simenv.New(1, simenv.Config{}), t: t}
	c.server, c.gateway = c.AddHost(serverAddress), c.AddHost("gateway")
	process := c.server.Start()
	var err error
	c.node, err = node.Open(node.Config{
		FastLayout: rules.FastLayout,
		Runtime:    process, Network: process, FS: vfs.Default, Directory: directory, Meta: metaConfig,
		Engine:  storage.NewEngine(storage.Config{FS: vfs.Default, IsSynchronous: true}),
		Seeds:   []keyspace.Address{serverAddress},
		OnFatal: func(err error) { t.Error(err) },
		TuneHost: func(config *replica.Config) {
			config.IdleCheckpointDelay = idleCheckpointDelay
			config.Log = raftlog.Config{SegmentSize: 32 << 10, SizeBudget: 128 << 10}
		},
	})
	require.NoError(t, err)
	c.restartGateway()
	return c
}

func (c *cluster) restartGateway() {
	c.gateway.Kill()
	process := c.gateway.Start()
	c.metaClient = meta.NewClient(meta.ClientConfig{
		Runtime: process, Network: process, ClusterID: c.node.GetClusterID(), Seeds: []keyspace.Address{serverAddress},
	})
	oracle := tso.NewClient(tso.ClientConfig{Runtime: process, Network: process, Locator: c.metaClient.Locator()})
	c.coordinator = txn.NewCoordinator(txn.Config{IsFastCommitDisabled: c.isGatewayClassic, Runtime: process, Network: process, Directory: c.metaClient, Oracle: oracle})
	c.service = order.NewService(order.Config{Runtime: process, Coordinator: c.coordinator, Metadata: c.metaClient})
}

// call runs the simulation until method has answered request.
func call[Request, Response any](c *cluster, method func(Request, func(Response, error)), request Request) (response Response, err error) {
	isDone := false
	method(request, func(actual Response, actualErr error) { response, err, isDone = actual, actualErr, true })
	if !c.RunUntil(func() bool { return isDone }, waitTimeout) {
		c.t.Errorf("no answer to %v within %v", request, waitTimeout)
	}
	return response, err
}

func callOK[Request, Response any](c *cluster, method func(Request, func(Response, error)), request Request) Response {
	c.t.Helper()
	response, err := call(c, method, request)
	require.NoError(c.t, err, "request: %v", request)
	return response
}

func (c *cluster) waitForRoutes() (routes []keyspace.Route) {
	require.True(c.t, c.RunUntil(func() bool {
		routes, _ = c.metaClient.GetRoutes()
		return len(routes) >= len(schema.Tables)
	}, waitTimeout))
	return routes
}

func (c *cluster) countLocks() (count int) {
	for _, route := range c.waitForRoutes() {
		count += callOK[keyspace.Position, kv.ShardStatistics](c, c.coordinator.GetShardStatistics, route.Range.Start).LockCount
	}
	return count
}
