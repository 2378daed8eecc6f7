// Package monitor carries out the decisions of package health. A Monitor wraps a
// process's network: it probes the servers on the connections that carry the work, and
// sends the requests to shards, the oracle and the metadata group through a relay while
// their direct path is bad. Raft's messages are never relayed.
//
// An idle process sends no probe and has no timer.
package monitor

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// A gateway that sends minActiveCount shard requests within a second watches and classifies all
// servers for activeDuration. Its own readiness checks send fewer.
const (
	minActiveCount = 10
	activeDuration = 2 * time.Second
)

// Changed reports start at most maxUpdatesPerTick classifications between two ticks. The next tick covers the others.
const maxUpdatesPerTick = 2

// publishedView is the result of the last classification.
type publishedView struct {
	view    health.View
	backoff health.Backoff
}

// Config holds the dependencies of a Monitor.
type Config struct {
	Runtime   loop.Runtime
	Network   transport.Network
	Logger    *slog.Logger
	IsGateway bool
}

// Cluster is a process's knowledge of its cluster. It is safe for concurrent use.
type Cluster interface {
	GetRoutes() (routes []keyspace.Route, version uint64)
	ListMetaMembers() []keyspace.Address
}

// Server is the storage node of a Monitor. Its functions must not block.
type Server struct {
	// GetDiskDelay returns the delay of the slowest recent disk operation.
	GetDiskDelay func() time.Duration
	// GetLastSyncDelay returns that of the last write of the Raft log, however old.
	GetLastSyncDelay func() time.Duration
	CPUClock         CPUClock
	// OnViewChange is called on the monitor's loop.
	OnViewChange func(health.View)
}

// Monitor is a transport.Network. Its methods are safe for concurrent use.
type Monitor struct {
	transport.Network
	config      Config
	loop        loop.Loop
	incarnation uint64
	clusterID   atomic.Uint64
	handlers    [transport.ChannelCount]atomic.Pointer[transport.Handler]
	// suspects is the result of the last tick.
	suspects atomic.Pointer[[]health.Suspect]
	// roundTrip is the time.Duration of the last tick that had one.
	roundTrip atomic.Int64
	// Raft and the metadata group read published, so that they never wait for a classification.
	published  atomic.Pointer[publishedView]
	classifier *health.Classifier
	// hasReturnPaths spares a server's replies the mutex.
	hasReturnPaths atomic.Bool

	// mutex guards the fields below. No message is sent and no callback runs while it is held.
	mutex sync.Mutex
	// cluster is nil until Start.
	cluster             Cluster
	server              Server
	observer            *health.Observer
	updateCount         int
	isTicking           bool
	activeUntil         time.Duration
	shardRequests       requestCount
	unanswered          map[keyspace.Address]requestCount
	returnPaths         map[keyspace.Address]returnPath
	disconnectCallbacks []func(keyspace.Address)
	// cpuMeter is nil unless the server samples its CPU, which it does until cpuSamplingUntil.
	cpuMeter         *health.CPUMeter
	stealMeter       health.StealMeter
	cpuSamplingUntil time.Duration

	// servers lists those of the routes at routeVersion. The loop owns both.
	servers      []keyspace.Address
	routeVersion uint64
}

// New returns a Monitor, which only passes messages through until Start.
func New(config Config) *Monitor {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	m := &Monitor{
		Network: config.Network, config: config, loop: config.Runtime.NewLoop("monitor"), incarnation: config.Runtime.Uint64() | 1,
		unanswered: map[keyspace.Address]requestCount{}, returnPaths: map[keyspace.Address]returnPath{},
	}
	m.observer, m.classifier = health.NewObserver(config.IsGateway, m.incarnation>>1), health.NewClassifier(m.LocalAddress(), m.incarnation)
	m.suspects.Store(new([]health.Suspect))
	m.published.Store(new(publishedView))
	config.Network.OnDisconnect(m.handleDisconnect)
	return m
}

// Start takes transport.ChannelMonitor. A gateway passes the zero Server.
func (m *Monitor) Start(cluster Cluster, server Server) {
	m.mutex.Lock()
	m.cluster, m.server = cluster, server
	m.mutex.Unlock()
	m.Network.Handle(transport.ChannelMonitor, func(from keyspace.Address, message []byte) { m.handleMessage(from, "", message) })
}

// Close stops the probes.
func (m *Monitor) Close() { m.loop.Close() }

// Watch has the servers at addresses probed for the next few seconds.
func (m *Monitor) Watch(addresses []keyspace.Address) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.watchLocked(true, addresses...)
}

func (m *Monitor) watchLocked(isReported bool, addresses ...keyspace.Address) {
	if m.cluster == nil {
		return
	}
	now := m.config.Runtime.Now()
	for _, address := range addresses {
		if address != m.LocalAddress() {
			m.observer.Watch(now, address, isReported)
		}
	}
	m.startTickingLocked()
}

func (m *Monitor) startTickingLocked() {
	if !m.isTicking {
		m.isTicking = true
		m.loop.After(health.TickInterval, m.tick)
	}
}

// ListSuspects returns the servers whose direct paths are late or silent. The slice is immutable.
func (m *Monitor) ListSuspects() []health.Suspect { return *m.suspects.Load() }

// ListSlowPeers returns the watched servers whose direct delay is at least health.SlowLinkDelay.
func (m *Monitor) ListSlowPeers() []keyspace.Address {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.observer.ListSlowPeers(m.config.Runtime.Now())
}

func (m *Monitor) findSuspect(address keyspace.Address) (suspect health.Suspect, isSuspect bool) {
	for _, each := range m.ListSuspects() {
		if each.Address == address {
			return each, true
		}
	}
	return suspect, false
}

// IsSuspect reports whether the direct path to the server at address is late or silent.
func (m *Monitor) IsSuspect(address keyspace.Address) bool {
	_, isSuspect := m.findSuspect(address)
	return isSuspect
}

// GetRoundTrip returns the last result of health.Observer.GetRoundTrip, or zero.
func (m *Monitor) GetRoundTrip() time.Duration { return time.Duration(m.roundTrip.Load()) }

// GetView returns a server's degradations, and whether it is itself degraded or was so recently.
func (m *Monitor) GetView() (view health.View, isInBackoff bool) {
	published := m.published.Load()
	return published.view, published.backoff.IsActive(m.config.Runtime.Now())
}

func (m *Monitor) tick() {
	m.mutex.Lock()
	now := m.config.Runtime.Now()
	isActive := now < m.activeUntil
	if isActive {
		m.watchLocked(true, m.listServers()...)
	}
	m.watchRelayCandidatesLocked(now)
	actions := m.observer.Tick(now)
	m.updateCount = 0
	if roundTrip, isKnown := m.observer.GetRoundTrip(now); isKnown {
		m.roundTrip.Store(int64(roundTrip))
	}
	suspects, report := m.observer.ListSuspects(), new(m.observer.BuildReport(now))
	if !m.config.IsGateway && !m.observer.IsIdle() {
		m.classifier.RecordReport(now, m.LocalAddress(), *report)
	} else if !isActive {
		report = nil // An idle gateway watches too few servers to vote.
	}
	maps.DeleteFunc(m.returnPaths, func(_ keyspace.Address, path returnPath) bool { return now >= path.expiresAt })
	m.hasReturnPaths.Store(len(m.returnPaths) > 0)
	if m.isTicking = false; isActive || !m.observer.IsIdle() || !m.classifier.IsIdle() || len(m.returnPaths) > 0 {
		m.startTickingLocked()
	}
	m.mutex.Unlock()

	m.logSuspects(*m.suspects.Swap(&suspects), suspects)
	m.executeActions(actions, encodeProbe(m.clusterID.Load(), now, report))
	m.updateView()
}

// listServers runs on the loop.
func (m *Monitor) listServers() []keyspace.Address {
	if routes, version := m.cluster.GetRoutes(); version != m.routeVersion {
		m.servers, m.routeVersion = nil, version
		for _, route := range routes {
			m.servers = append(m.servers, keyspace.ListAddresses(route.Replicas)...)
		}
		slices.Sort(m.servers)
		m.servers = slices.Compact(m.servers)
	}
	return slices.Concat(m.servers, m.cluster.ListMetaMembers())
}

func (m *Monitor) executeActions(actions health.Actions, probe []byte) {
	for _, address := range actions.Resets {
		m.ResetConnection(address)
	}
	for _, each := range actions.Probes {
		m.sendThrough(each.Relay, each.To, transport.ChannelMonitor, probe)
	}
	for _, address := range actions.Reroutes {
		m.reportDisconnect(address)
	}
}

// updateView runs on the loop.
func (m *Monitor) updateView() {
	now, former := m.config.Runtime.Now(), m.published.Load()
	view, hasChanged := m.classifier.Update(now)
	backoff := former.backoff
	backoff.Update(now, view.IsDegraded(m.LocalAddress()))
	m.published.Store(&publishedView{view, backoff})
	if hasChanged {
		m.logDegradations(former.view, view)
		m.server.OnViewChange(view)
	}
}

// handleMessage takes a message of transport.ChannelMonitor, which has come through relay unless that is empty.
func (m *Monitor) handleMessage(from, relay keyspace.Address, message []byte) {
	reader := wire.NewReader(message)
	// The transport lets a process without a cluster ID pass, which as a relay could join two clusters.
	kind, clusterID := messageKind(reader.Byte()), reader.Uint64()
	if clusterID == 0 || clusterID != m.clusterID.Load() {
		return
	}
	switch kind {
	case kindProbe:
		if sentAt, report := readProbe(&reader); reader.Err() == nil && !m.config.IsGateway {
			m.extendCPUSampling()
			reply := health.Reply{
				SentAt: sentAt, DiskDelay: m.server.GetDiskDelay(), LastSyncDelay: m.server.GetLastSyncDelay(), CPU: m.GetCPUState(),
				Incarnation: m.incarnation, ServerSegments: m.countSegments(cmp.Or(relay, from)),
			}
			m.sendThrough(relay, from, transport.ChannelMonitor, encodeReply(clusterID, reply))
			m.recordReport(from, report)
		}
	case kindReply:
		if reply := readReply(&reader); reader.Err() == nil {
			reply.ObserverSegments = m.countSegments(cmp.Or(relay, from))
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.observer.RecordReply(m.config.Runtime.Now(), health.Probe{To: from, Relay: relay}, reply)
		}
	case kindForward, kindForwarded:
		if e := readEnvelope(&reader); reader.Err() == nil && relay == "" {
			m.handleEnvelope(kind, from, e)
		}
	}
}

func (m *Monitor) countSegments(peer keyspace.Address) health.Segments {
	return health.Segments(m.CountSegments(peer))
}

func (m *Monitor) recordReport(from keyspace.Address, report *health.Report) {
	if report == nil || !m.classifier.RecordReport(m.config.Runtime.Now(), from, *report) {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.updateCount++; m.updateCount <= maxUpdatesPerTick {
		m.loop.Post(m.updateView)
	}
	m.startTickingLocked()
}
