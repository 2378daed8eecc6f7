package monitor

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

const (
	// returnPathDuration outlasts the interval at which a caller repeats a request.
	returnPathDuration = 2 * time.Second
	// A server that has answered none of minUnansweredCount requests in minUnansweredTime is probed.
	minUnansweredCount = 3
	minUnansweredTime  = 200 * time.Millisecond
	// candidateDuration is how long the members of one shard are tried as relays.
	candidateDuration = 5 * time.Second
)

// returnPath is the relay through which a caller's last request has come.
type returnPath struct {
	relay     keyspace.Address
	expiresAt time.Duration
}

type requestCount struct {
	count int
	since time.Duration
}

func isRequest(channel transport.Channel) bool {
	return channel == transport.ChannelShardRequest || channel == transport.ChannelOracleRequest || channel == transport.ChannelMetaRequest
}

func isReply(channel transport.Channel) bool {
	return channel == transport.ChannelShardReply || channel == transport.ChannelOracleReply || channel == transport.ChannelMetaReply
}

// Send implements transport.Network.
func (m *Monitor) Send(to keyspace.Address, channel transport.Channel, parts ...[]byte) {
	var relay keyspace.Address
	if isRequest(channel) {
		suspect, isSuspect := m.findSuspect(to)
		m.recordRequest(to, channel, isSuspect)
		relay = suspect.Relay
	} else if isReply(channel) && m.hasReturnPaths.Load() {
		m.mutex.Lock()
		relay = m.returnPaths[to].relay
		m.mutex.Unlock()
	}
	m.sendThrough(relay, to, channel, parts...)
}

func (m *Monitor) sendThrough(relay, to keyspace.Address, channel transport.Channel, parts ...[]byte) {
	if relay == "" {
		m.Network.Send(to, channel, parts...)
	} else {
		message := slices.Concat(parts...)
		m.Network.Send(relay, transport.ChannelMonitor, encodeEnvelope(kindForward, m.clusterID.Load(), envelope{to, channel, message}))
	}
}

// recordRequest makes a gateway with work watch all servers. Otherwise only a server that
// fails to answer is watched, with two members of the metadata group as baseline and relays.
func (m *Monitor) recordRequest(to keyspace.Address, channel transport.Channel, isSuspect bool) {
	now := m.config.Runtime.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.config.IsGateway && channel == transport.ChannelShardRequest {
		if now-m.shardRequests.since > time.Second {
			m.shardRequests = requestCount{since: now}
		}
		if m.shardRequests.count++; m.shardRequests.count >= minActiveCount {
			m.activeUntil = now + activeDuration
			m.watchLocked(true)
		}
		return
	}
	requests := m.unanswered[to]
	if requests.count++; requests.count == 1 {
		requests.since = now
	}
	if m.cluster == nil || !isSuspect && (requests.count < minUnansweredCount || now-requests.since < minUnansweredTime) {
		m.unanswered[to] = requests
		return
	}
	delete(m.unanswered, to)
	m.watchLocked(false, to)
	members, addedCount := m.cluster.ListMetaMembers(), 0
	for i := 0; i < len(members) && addedCount < 2; i++ {
		if member := members[(m.incarnation>>1+uint64(i))%uint64(len(members))]; member != to && member != m.LocalAddress() {
			m.watchLocked(false, member)
			addedCount++
		}
	}
}

// watchRelayCandidatesLocked gives one suspect without a relay the other members of a shard that it leads, which reach it.
// The members of the metadata group may all have the same broken link. It runs on the loop.
func (m *Monitor) watchRelayCandidatesLocked(now time.Duration) {
	address := m.observer.FindSuspectWithoutRelay(now)
	if address == "" {
		return
	}
	routes, _ := m.cluster.GetRoutes()
	var led []keyspace.Route
	for _, route := range routes {
		if route.Leader == address {
			led = append(led, route)
		}
	}
	if len(led) > 0 {
		route := led[uint64(now/candidateDuration)%uint64(len(led))]
		m.watchLocked(false, slices.DeleteFunc(keyspace.ListAddresses(route.Replicas), func(member keyspace.Address) bool { return member == address })...)
	}
}

// Handle implements transport.Network.
func (m *Monitor) Handle(channel transport.Channel, handler transport.Handler) {
	// A gateway's router probes a silent shard often enough to make it active.
	if next := handler; isReply(channel) && (!m.config.IsGateway || channel != transport.ChannelShardReply) {
		handler = func(from keyspace.Address, message []byte) {
			m.mutex.Lock()
			delete(m.unanswered, from)
			m.mutex.Unlock()
			next(from, message)
		}
	}
	m.handlers[channel].Store(&handler)
	m.Network.Handle(channel, handler)
}

func (m *Monitor) handleEnvelope(kind messageKind, from keyspace.Address, e envelope) {
	switch {
	case kind == kindForward:
		forwardedMessages.Inc()
		m.Network.Send(e.address, transport.ChannelMonitor, encodeEnvelope(kindForwarded, m.clusterID.Load(), envelope{from, e.channel, e.payload}))
	case e.channel == transport.ChannelMonitor:
		m.handleMessage(e.address, from, e.payload)
	default:
		if isRequest(e.channel) {
			pathRelayedRequest.Record()
			m.mutex.Lock()
			m.returnPaths[e.address] = returnPath{from, m.config.Runtime.Now() + returnPathDuration}
			m.hasReturnPaths.Store(true)
			m.startTickingLocked()
			m.mutex.Unlock()
		}
		if handler := m.handlers[e.channel].Load(); handler != nil {
			(*handler)(e.address, e.payload)
		}
	}
}

// OnDisconnect implements transport.Network. It omits the failures of a direct path that
// is not in use, and adds the changes of path that have lost messages.
func (m *Monitor) OnDisconnect(callback func(peer keyspace.Address)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.disconnectCallbacks = append(m.disconnectCallbacks, callback)
}

func (m *Monitor) handleDisconnect(peer keyspace.Address) {
	m.mutex.Lock()
	_, hasReturnPath := m.returnPaths[peer]
	m.mutex.Unlock()
	if suspect, _ := m.findSuspect(peer); suspect.Relay == "" && !hasReturnPath {
		m.reportDisconnect(peer)
	}
}

func (m *Monitor) reportDisconnect(peer keyspace.Address) {
	m.mutex.Lock()
	callbacks := m.disconnectCallbacks
	m.mutex.Unlock()
	for _, callback := range callbacks {
		callback(peer)
	}
}

// SetClusterID implements transport.Network.
func (m *Monitor) SetClusterID(id uint64) {
	m.clusterID.Store(id)
	m.Network.SetClusterID(id)
}

// HasFirstLookup returns false, so that no lookup extends the timeouts of a server or a gateway. Unlike a command, they repeat their calls.
func (m *Monitor) HasFirstLookup() bool { return false }
