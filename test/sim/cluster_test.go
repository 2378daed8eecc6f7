package sim

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/bootstrap"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/network/monitor"
	"github.com/jorvik-market/jorvik/internal/orders/consistency"
	"github.com/jorvik-market/jorvik/internal/orders/expiry"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/sales"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/serving/node"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// cluster is the servers and gateways of a run.
type cluster struct {
	*simulation
	// clusterID is the --cluster-id of each process that starts.
	clusterID meta.ClusterID
	// servers excludes those that are shut down for good.
	servers          []*server
	removedServers   []*server
	addedServerCount int
	// decommissioned is the one server that the operator is removing, or nil.
	decommissioned *server
	gateways       []*gateway
	replicaMonitor *replicaMonitor
	oracleMonitor  *oracleMonitor
}

type server struct {
	*simenv.Host
	// node belongs to the latest process.
	node *node.Node
	// getCPUTime, unless nil, returns the time that the server has used its one core.
	getCPUTime func() time.Duration
	// oldDisks are earlier copies of the disk.
	oldDisks []*simenv.Disk
	// replacedDisks are the disks that faults have taken away or damaged, oldest first.
	replacedDisks []*simenv.Disk
	// undoneStores have had their damage undone. One that replaces a deleted directory still counts as damaged afterwards.
	undoneStores []storeID
	// fault is nil unless R1 counts the disk as faulty.
	fault *diskFault
	// declaredReplicas make the disk faulty until they are deleted.
	declaredReplicas []storeID
	// hasSecondFailure holds, for a removed server, the shards in which another voter failed too soon.
	hasSecondFailure map[*shardHistory]bool
	// isCutOff separates the server from all hosts but the gateways.
	isCutOff, isBeingDeclared             bool
	earliestStartTime, readFailureEndTime time.Duration
	// drainingProcess is the last process that began a graceful shutdown.
	drainingProcess *simenv.Process
}

type gateway struct {
	*simenv.Host
	// These belong to the latest process.
	monitor     *monitor.Monitor
	metaClient  *meta.Client
	coordinator *txn.Coordinator
	service     *order.Service
	requestLoop loop.Loop

	pendingCalls []*pendingCall
	pauseCount   int
}

func startCluster(s *simulation) *cluster {
	c := &cluster{
		simulation:     s,
		replicaMonitor: &replicaMonitor{simulation: s, applied: make(map[logPosition]appliedProposal), shards: make(map[keyspace.ShardID]*shardHistory)},
		oracleMonitor:  &oracleMonitor{simulation: s, jumpedHosts: map[keyspace.Address]bool{}},
	}
	s.logState = c.logReplicas
	for range s.scenario.serverCount {
		c.addServer()
	}
	for index := range s.scenario.gatewayCount {
		c.gateways = append(c.gateways, &gateway{Host: s.AddHost(keyspace.Address(formatID("gateway", index+1)))})
	}
	if s.scenario.initializesUnderFaults {
		s.SetNetworkConditions(s.scenario.network)
	}
	for _, each := range c.servers {
		c.startServer(each)
	}
	c.startGateway(c.gateways[0]) // It creates the cluster.
	c.copySomeDisks()
	var tables []meta.TableSpec
	for _, table := range schema.Tables {
		tables = append(tables, meta.TableSpec{Table: table.ID, ShardsPerNode: s.scenario.shardsPerNode})
	}
	initializer := &bootstrap.Initializer{Client: c.gateways[0].metaClient, Tables: tables}
	c.waitUntil("initialization", func() error {
		_, err := waitForResult(s, initializer.Run)
		return err
	})
	c.clusterID = c.gateways[0].metaClient.GetClusterID()
	c.startAll()
	c.copySomeDisks()
	return c
}

func (c *cluster) copySomeDisks() {
	for _, each := range c.servers {
		if c.DrawBool(0.15) {
			c.copyDiskOf(each)
		}
	}
}

func (c *cluster) addServer() *server {
	c.addedServerCount++
	added := &server{Host: c.AddHost(keyspace.Address(formatID("server", c.addedServerCount)))}
	c.servers = append(c.servers, added)
	return added
}

// removeServer shuts a server down for good.
func (c *cluster) removeServer(removed *server) {
	removed.Kill()
	c.servers = slices.DeleteFunc(c.servers, func(each *server) bool { return each == removed })
	c.removedServers, removed.hasSecondFailure = append(c.removedServers, removed), make(map[*shardHistory]bool)
}

// findServer returns nil for a server that has been removed.
func (c *cluster) findServer(address keyspace.Address) *server {
	if index := slices.IndexFunc(c.servers, func(each *server) bool { return each.Address() == address }); index >= 0 {
		return c.servers[index]
	}
	return nil
}

func (c *cluster) getSeeds() []keyspace.Address {
	var addresses []keyspace.Address
	for _, each := range c.servers {
		addresses = append(addresses, each.Address())
	}
	return addresses
}

func (c *cluster) startAll() {
	for _, each := range c.servers {
		c.startServer(each)
	}
	for _, each := range c.gateways {
		c.startGateway(each)
	}
}

func (s *server) readCPUTime() time.Duration {
	if s.getCPUTime == nil {
		return 0
	}
	return s.getCPUTime()
}

// startServer does nothing if the server is running, removed or being kept down.
func (c *cluster) startServer(s *server) { c.startServerWith(s, func() {}) }

// startServerWith calls prepare between the start of the process and its first disk access.
func (c *cluster) startServerWith(s *server, prepare func()) {
	if s.Process() != nil || !slices.Contains(c.servers, s) || c.Now() < s.earliestStartTime {
		return
	}
	c.recordSecondFailures()
	c.logger.Info("start", "host", s.Address())
	process := s.Start()
	prepare()
	opened, err := node.Open(node.Config{
		FastLayout: rules.FastLayout, AbandonRate: c.scenario.abandonRate, Backups: c.getBackupSettings(s),
		Grouping: sales.Grouping, GetExpiry: schema.GetExpiry, GetResidency: schema.GetResidency, SummarizeRows: consistency.SummarizeRows,
		NewExpirer: func(coordinator *txn.Coordinator, metadata *meta.Client) node.Expirer {
			return expiry.NewExpirer(process, process.Logger(), coordinator, metadata, 4<<30, c.scenario.maxScanRows)
		},
		Runtime: c.getServerRuntime(s), Network: process, FS: process.FS(), Logger: process.Logger(),
		Engine:       c.newEngine(process),
		Directory:    dataDirectory,
		ClusterID:    c.clusterID,
		Seeds:        c.getSeeds(),
		MemoryBudget: c.scenario.memoryBudget,
		Meta:         c.scenario.meta,
		CPUClock:     monitor.CPUClock{CoreCount: 1, GetCPUTime: s.readCPUTime},
		OnFatal:      func(err error) { c.After(0, func() { c.handleFatalError(s, process, err) }) },
		TuneHost: func(config *replica.Config) {
			c.scenario.tuneHost(config)
			config.OpenMachine = c.replicaMonitor.wrapFactory(process, config.OpenMachine)
		},
	})
	if err != nil {
		c.handleFatalError(s, process, err)
		return
	}
	s.node = opened
}

var storeDirectoryPattern = regexp.MustCompile(`\S+/stores/\d+-\d+`)

// handleFatalError does what an operator would. It restarts a server after a
// transient error, and erases a faulty disk or removes one of its stores if the message says so.
func (c *cluster) handleFatalError(s *server, process *simenv.Process, err error) {
	if !process.IsAlive() {
		return
	}
	c.logger.Info("exit", "host", s.Address(), "error", err)
	s.Kill()
	switch {
	case errors.Is(err, meta.ErrRestart):
		c.startServer(s)
		return
	case errors.Is(err, meta.ErrWrongCluster) && s.fault != nil:
		s.replaceDisk(simenv.NewDisk()) // The disk is from before an accepted loss.
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EIO) && c.Now() <= s.readFailureEndTime:
	// The flags are right, so a wrong address means that the identity file is another server's.
	case s.fault != nil && (strings.Contains(err.Error(), "empty the directory") || strings.Contains(err.Error(), "wrong address")):
		pathRefusedDisk.Record()
		s.replaceDisk(simenv.NewDisk())
	case s.fault != nil && errors.Is(err, registry.ErrUnregisteredStore) && strings.Contains(err.Error(), "move it out of the data directory"):
		s.Disk().Delete(storeDirectoryPattern.FindString(err.Error()))
	default:
		c.failf("%s exits: %v", s.Address(), err)
	}
	c.After(c.DrawDuration(0, time.Second), func() { c.startServer(s) })
}

// startGateway does nothing if the gateway is running.
func (c *cluster) startGateway(g *gateway) {
	if g.Process() != nil {
		return
	}
	c.logger.Info("start", "host", g.Address())
	process := g.Start()
	g.monitor = monitor.New(monitor.Config{Runtime: process, Network: process, Logger: process.Logger(), IsGateway: true})
	g.metaClient = meta.NewClient(meta.ClientConfig{
		Runtime: process, Network: g.monitor, ClusterID: c.clusterID, Seeds: c.getSeeds(), Logger: process.Logger(),
		OnRollback: func(err error) { c.failf("%s exits: %v", g.Address(), err) },
	})
	g.monitor.Start(g.metaClient, monitor.Server{})
	oracle := monitoredOracle{
		Oracle:  tso.NewClient(tso.ClientConfig{Runtime: process, Network: g.monitor, Locator: g.metaClient.Locator()}),
		monitor: c.oracleMonitor,
	}
	config := txn.Config{
		Runtime: process, Network: g.monitor, Directory: g.metaClient, Oracle: oracle, Links: g.monitor,
		LoopCount: c.scenario.coordinatorLoopCount, AbandonRate: c.scenario.abandonRate, Timeout: c.scenario.coordinatorTimeout,
		IsFastCommitDisabled: c.DrawBool(c.scenario.classicGatewayRate),
	}
	g.coordinator = txn.NewCoordinator(config)
	g.service = order.NewService(order.Config{Runtime: process, Coordinator: g.coordinator, Metadata: g.metaClient, MaxScanRows: c.scenario.maxScanRows})
	g.requestLoop = process.NewLoop("requests")
}

// switchClusterID restarts the gateways with the ID that an accepted loss has drawn.
func (c *cluster) switchClusterID(id meta.ClusterID) {
	c.logger.Info("new cluster ID", "cluster_id", id)
	c.clusterID = id
	c.restartGateways()
}

func (c *cluster) restartGateways() {
	if c.isAwaitingResult {
		c.After(pollInterval/5, c.restartGateways)
		return
	}
	for _, g := range c.gateways {
		g.crash(simenv.CrashMode{})
		c.startGateway(g)
	}
}

func (g *gateway) crash(mode simenv.CrashMode) {
	g.Crash(mode)
	for _, call := range g.pendingCalls {
		call.abort()
	}
	g.pendingCalls = nil
}

func (c *cluster) restartAfterPowerLoss() {
	c.logger.Info("power loss of every server")
	for _, each := range c.servers {
		each.LosePower()
	}
	c.startAll()
}

// getReplicas returns nothing for a server that is down or nil.
func (s *server) getReplicas() []replica.Status {
	if s == nil || s.Process() == nil {
		return nil
	}
	return s.node.Host().GetReplicas()
}

func (s *server) findReplica(shard keyspace.ShardID, id keyspace.ReplicaID) (replica.Status, bool) {
	for _, status := range s.getReplicas() {
		if status.Descriptor.ID == shard && status.ReplicaID == id {
			return status, true
		}
	}
	return replica.Status{}, false
}

// leadership is a replica that believes that it leads.
type leadership struct {
	replica.Status
	server *server
}

// requestChange calls onSuccess with the new descriptor. It ignores a failure,
// since a fault or the balancer may interfere.
func (l leadership) requestChange(change reconfig.Change, onSuccess func(keyspace.Descriptor)) {
	change.ShardID, change.Epoch = l.Descriptor.ID, l.Descriptor.Epoch
	l.server.node.Host().ApplyChange(change, func(descriptor keyspace.Descriptor, err error) {
		if err == nil {
			onSuccess(descriptor)
		}
	})
}

func ignoreDescriptor(keyspace.Descriptor) {}

func (l leadership) requestTransfer(target keyspace.Replica) {
	l.requestChange(reconfig.Change{Kind: reconfig.TransferLeadership, NodeID: target.NodeID}, ignoreDescriptor)
}

func (c *cluster) findLeaders() []leadership {
	var leaders []leadership
	for _, each := range c.servers {
		for _, status := range each.getReplicas() {
			if status.IsLeader {
				leaders = append(leaders, leadership{status, each})
			}
		}
	}
	return leaders
}
