package meta

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
	"github.com/jorvik-market/jorvik/internal/network/monitor"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

const (
	// searcherExpiry is how long a server that searched for the leader is named in probes.
	searcherExpiry   = 10 * time.Second
	maxSearcherCount = 1 << 13
)

// ServerConfig configures a Server.
type ServerConfig struct {
	Config
	Runtime loop.Runtime
	Network transport.Network
	Logger  *slog.Logger
	// Client is the process's client, which must not have been used yet.
	Client *Client
	NodeID keyspace.NodeID
	Zone   string
	// ClusterIdentity is what the data directory holds. SaveIdentity replaces
	// it durably, and may block on the disk. Its calls do not overlap.
	ClusterIdentity ClusterIdentity
	SaveIdentity    func(ClusterIdentity) error
	// ClusterID, unless zero, is the cluster that the operator has named. ClusterIdentity.CheckConfiguredID must accept it.
	ClusterID ClusterID
	// CollectGarbage runs S13 over every shard of tables.
	CollectGarbage func(tables []keyspace.Table, safePoint keyspace.Timestamp, done func(error))
	// Backups may be nil.
	Backups BackupService
	// Monitor is the process's, and is also Network.
	Monitor *monitor.Monitor
	// OnFatal reports a condition with which the node must not continue.
	OnFatal func(error)
}

// Server is a storage node's part of the control plane. It tells callers where
// the leader is, reports to the leader, runs placement steps, and serves the
// metadata group if the node holds a replica of it.
type Server struct {
	config ServerConfig
	client *Client
	host   *replica.Host
	agent  agent
	clock  *tso.ServerClock

	machine  atomic.Pointer[machine]
	oracle   atomic.Pointer[tso.Oracle]
	identity atomic.Pointer[ClusterIdentity]
	// identityUpdates is owned by the client's loop; the first is in progress.
	identityUpdates []func()
	// isRestarting is owned by the client's loop.
	isRestarting bool

	searcherMutex sync.Mutex
	searchedAt    map[keyspace.Address]time.Duration
}

// NewServer returns a Server whose OpenMachine can be given to a replica.Host.
func NewServer(config ServerConfig) *Server {
	config.setDefaults()
	s := &Server{config: config, client: config.Client, searchedAt: map[keyspace.Address]time.Duration{}}
	s.agent.server, s.clock = s, tso.NewServerClock(config.Runtime)
	s.identity.Store(&config.ClusterIdentity)
	s.client.locator.isServer = true
	if s.HasJoined() {
		s.openNetwork()
	}
	return s
}

// Start takes the channels of the metadata group's requests, and of its clocks, and begins to
// send heartbeats. Closing the client and the host stops the server.
func (s *Server) Start(host *replica.Host) {
	s.host = host
	host.StartRecovery(recoveryCluster{s.client})
	s.config.Network.Handle(transport.ChannelOracleRequest, func(from keyspace.Address, message []byte) {
		if oracle := s.oracle.Load(); oracle != nil {
			oracle.HandleRequest(from, message)
		}
	})
	s.config.Network.Handle(transport.ChannelClockRequest, func(from keyspace.Address, message []byte) {
		s.config.Network.Send(from, transport.ChannelClockReply, s.clock.BuildReply(message))
	})
	s.config.Network.Handle(transport.ChannelClockReply, func(from keyspace.Address, message []byte) {
		if oracle := s.oracle.Load(); oracle != nil {
			oracle.HandleClockReply(from, message)
		}
	})
	s.config.Network.OnDisconnect(func(peer keyspace.Address) {
		s.postToLeader(func(l *leader) { l.handleDisconnect(peer) })
	})
	s.client.loop.Post(func() { s.applyConfiguredID(s.startServing) })
}

// startServing runs once the directory has its ID, which every answer reports.
func (s *Server) startServing() {
	s.openNetwork()
	s.client.onAnnouncement = s.handleAnnouncement
	s.config.Network.Handle(transport.ChannelMetaRequest, func(from keyspace.Address, message []byte) {
		// Decoding here would grow the stack of every connection's goroutine.
		s.client.loop.Post(func() { s.handleRequest(from, message) })
	})
	s.createInitialReplica()
	s.agent.start()
}

func (s *Server) postToLeader(task func(*leader)) {
	if m := s.machine.Load(); m != nil {
		m.group.Loop().Post(func() {
			if m.leader != nil {
				task(m.leader)
			}
		})
	}
}

func (s *Server) handleRequest(from keyspace.Address, message []byte) {
	r, err := decode[request](message)
	if err != nil || s.isRestarting {
		return
	}
	respond := func(answer reply) { s.sendReply(from, r, answer) }
	ownID := s.client.GetClusterID()
	if r.Locate != nil && r.Locate.IsServer && (ownID == 0 || r.ClusterID == 0 || r.ClusterID == ownID) {
		s.recordSearcher(from)
	}
	switch m := s.machine.Load(); {
	case r.Bootstrap != nil:
		s.bootstrap(*r.Bootstrap, respond)
	case r.Suspend != nil:
		s.suspend(*r.Suspend, respond)
	case r.SwitchTo != 0:
		s.switchCluster(r.SwitchTo, respond)
	case r.LossSurvey != nil && s.getIdentity().IsSelectedBy(r.ClusterID):
		s.handleLossSurvey(r.LossSurvey, respond)
	case !r.Probe && (ownID == 0 || r.ClusterID != ownID):
		respond(newErrorReply(s.explainOtherCluster(r.ClusterID)))
	case r.Recovery != nil:
		s.handleRecovery(*r.Recovery, respond)
	case r.ClientCommit != nil:
		s.host.HandleClientCommit(*r.ClientCommit, func(verdict replica.CommitVerdict) { respond(reply{CommitVerdict: verdict}) })
	case r.Inspect:
		respond(reply{Inspection: s.inspect()})
	case r.Verify != nil:
		s.host.VerifyStores(*r.Verify, func(report replica.VerifyReport) { respond(reply{Verification: report}) })
	case r.BackupTask != nil:
		s.handleBackupRequest(r, respond)
	case r.Change != nil:
		s.applyChange(*r.Change)
	case m != nil:
		m.group.Loop().Post(func() { m.handleRequest(from, r) })
	case r.Locate != nil:
		respond(reply{})
	case r.Probe:
		respond(s.newProbeReply(&state{}))
	default:
		respond(newErrorReply(errNotLeader))
	}
}

// sendReply is safe for concurrent use.
func (s *Server) sendReply(to keyspace.Address, r request, answer reply) {
	answer.ID, answer.Hint = r.ID, s.client.locator.getHint()
	s.config.Network.Send(to, transport.ChannelMetaReply, encode(answer))
}

func (s *Server) recordSearcher(address keyspace.Address) {
	s.searcherMutex.Lock()
	defer s.searcherMutex.Unlock()
	if len(s.searchedAt) == maxSearcherCount {
		clear(s.searchedAt)
	}
	s.searchedAt[address] = s.config.Runtime.Now()
}

// newProbeReply includes what metadata lists, which is the state of the server's replica of the metadata group.
func (s *Server) newProbeReply(metadata *state) reply {
	now := s.config.Runtime.Now()
	s.searcherMutex.Lock()
	maps.DeleteFunc(s.searchedAt, func(_ keyspace.Address, at time.Duration) bool { return now-at > searcherExpiry })
	peers := slices.Collect(maps.Keys(s.searchedAt))
	s.searcherMutex.Unlock()
	peers = append(peers, s.client.locator.getHint().Members...)
	var lists recovery.MetadataLists
	for _, node := range metadata.Nodes {
		if peers = append(peers, node.Address); !node.IsDecommissioning {
			lists.Addresses = append(lists.Addresses, node.Address)
		}
	}
	for _, spec := range metadata.Tables {
		lists.Tables = append(lists.Tables, spec.Table)
	}
	for _, status := range s.host.GetReplicas() {
		for _, member := range slices.Concat(status.Descriptor.Replicas, status.AwaitedVoters) {
			peers = append(peers, member.Address)
		}
	}
	slices.Sort(peers)
	return reply{Probe: ProbeReply{
		Node:            NodeRecord{Address: s.config.Network.LocalAddress(), ID: s.config.NodeID, Zone: s.config.Zone, Version: keyspace.LatestClusterVersion},
		ClusterIdentity: s.getIdentity(), Seeds: s.client.config.Seeds, Peers: slices.Compact(peers), Lists: lists,
	}}
}

func (s *Server) applyChange(change reconfig.Change) {
	s.host.ApplyChange(change, func(_ keyspace.Descriptor, err error) {
		if err != nil {
			s.config.Logger.Debug("placement step failed", "kind", placement.GetStepName(change.Kind), "shard", change.ShardID, "error", err)
		}
		s.NotifyChange()
	})
}
