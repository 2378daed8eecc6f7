package simenv

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-market/jorvik/internal/base/bufferpool"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// redialInterval limits how often sends to a host that is down report a disconnect.
const redialInterval = 50 * time.Millisecond

// NetworkConditions applies to every message between different hosts. The zero
// value delivers each message once, in order per link, within 300 µs.
type NetworkConditions struct {
	// MaxDelay bounds the ordinary latency. Default 300 µs.
	MaxDelay time.Duration
	// DropRate is the probability that a message is lost.
	DropRate float64
	// ReorderRate is the probability that a message is delayed by up to
	// MaxReorderDelay (default 20 ms) while later ones pass it.
	ReorderRate     float64
	MaxReorderDelay time.Duration
	// DuplicateRate is the probability that a message is delivered again after
	// up to MaxDuplicateDelay (default 20 ms), even to a later process.
	DuplicateRate     float64
	MaxDuplicateDelay time.Duration
}

// Message is one call of Send.
type Message struct {
	From, To keyspace.Address
	Channel  transport.Channel
	Data     []byte
	// clusterID is the sender's.
	clusterID uint64
}

// link is one direction between two hosts.
type link struct {
	isBlocked    bool
	isConnected  bool
	deliveryTime time.Duration // Of the last message delivered in order.
	redialTime   time.Duration
}

// SetNetworkConditions replaces the conditions of later messages.
func (s *Simulator) SetNetworkConditions(conditions NetworkConditions) {
	conditions.MaxDelay = cmp.Or(conditions.MaxDelay, 300*time.Microsecond)
	conditions.MaxReorderDelay = cmp.Or(conditions.MaxReorderDelay, 20*time.Millisecond)
	conditions.MaxDuplicateDelay = cmp.Or(conditions.MaxDuplicateDelay, 20*time.Millisecond)
	s.conditions = conditions
}

// Intercept sets a hook, or removes it if nil, that sees every message as it is
// sent. If it returns false the message is not sent; Deliver can release it later.
func (s *Simulator) Intercept(shouldSend func(Message) bool) { s.interceptor = shouldSend }

// Deliver hands message to the current process of its destination as the next
// event, regardless of partitions and conditions.
func (s *Simulator) Deliver(message Message) {
	s.scheduleDelivery(s.hostsByAddress[message.To], 0, message)
}

// PartitionOneWay drops what any host in senders sends to any host in receivers.
func (s *Simulator) PartitionOneWay(senders, receivers []*Host) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			sender.getLink(receiver).isBlocked = sender != receiver
		}
	}
}

// Partition drops the messages between two sides. It adds to earlier partitions.
func (s *Simulator) Partition(side, otherSide []*Host) {
	s.PartitionOneWay(side, otherSide)
	s.PartitionOneWay(otherSide, side)
}

// Isolate partitions host from every other existing host.
func (s *Simulator) Isolate(host *Host) { s.Partition([]*Host{host}, s.hosts) }

// Heal ends every partition.
func (s *Simulator) Heal() {
	for _, host := range s.hosts {
		for _, outgoing := range host.links {
			outgoing.isBlocked = false
		}
	}
}

// BreakConnection reports a disconnect to two hosts although neither crashed.
func (s *Simulator) BreakConnection(host, peer *Host) {
	host.ReportDisconnect(peer.address)
	peer.ReportDisconnect(host.address)
}

// LocalAddress implements transport.Network.
func (p *Process) LocalAddress() keyspace.Address { return p.host.address }

// Handle implements transport.Network.
func (p *Process) Handle(channel transport.Channel, handler transport.Handler) {
	p.handlers[channel] = handler
}

// SetClusterID implements transport.Network.
func (p *Process) SetClusterID(id uint64) { p.clusterID = id }

// OnDisconnect implements transport.Network.
func (p *Process) OnDisconnect(callback func(peer keyspace.Address)) {
	p.disconnectCallbacks = append(p.disconnectCallbacks, callback)
}

// SendToSeed implements transport.Network. A simulated host has only one name.
func (p *Process) SendToSeed(seed keyspace.Address, channel transport.Channel, data []byte) {
	p.Send(seed, channel, data)
}

// Send implements transport.Network.
func (p *Process) Send(to keyspace.Address, channel transport.Channel, parts ...[]byte) {
	if !p.IsAlive() {
		return
	}
	s, data := p.simulator, slices.Concat(parts...)
	message := Message{From: p.host.address, To: to, Channel: channel, Data: data, clusterID: p.clusterID}
	s.addToFingerprint(xxhash.Sum64(data))
	if s.interceptor != nil && !s.interceptor(message) {
		return
	}
	switch receiver := s.hostsByAddress[to]; receiver {
	case nil:
		p.host.ReportDisconnect(to)
	case p.host:
		s.scheduleDelivery(receiver, time.Microsecond, message)
	default:
		s.transmit(p.host, receiver, message)
	}
}

// Release implements transport.Network. It overwrites message, so that a later use of it fails on every seed.
func (p *Process) Release(message []byte) { bufferpool.Poison(message) }

func (s *Simulator) transmit(sender, receiver *Host, message Message) {
	outgoing := sender.getLink(receiver)
	if outgoing.isBlocked {
		return
	}
	if receiver.process == nil {
		if !receiver.isSilent && s.now >= outgoing.redialTime {
			outgoing.redialTime = s.now + redialInterval
			sender.ReportDisconnect(receiver.address)
		}
		return
	}
	outgoing.isConnected = true
	delay := s.drawNetworkDelay() + s.drawDegradationDelay(sender, receiver, len(message.Data))
	if s.DrawBool(s.conditions.DuplicateRate) {
		s.scheduleDelivery(receiver, delay+s.DrawDuration(0, s.conditions.MaxDuplicateDelay), message)
	}
	switch {
	case s.DrawBool(s.conditions.DropRate):
	case s.DrawBool(s.conditions.ReorderRate):
		s.scheduleDelivery(receiver, delay+s.DrawDuration(0, s.conditions.MaxReorderDelay), message)
	default:
		outgoing.deliveryTime = max(outgoing.deliveryTime, s.now+delay)
		s.scheduleDelivery(receiver, outgoing.deliveryTime-s.now, message)
	}
}

func (s *Simulator) drawNetworkDelay() time.Duration {
	return s.DrawDuration(s.conditions.MaxDelay/4, s.conditions.MaxDelay)
}

// scheduleDelivery gives the handler a copy of the data, because a message may be delivered twice.
func (s *Simulator) scheduleDelivery(receiver *Host, delay time.Duration, message Message) {
	s.schedule(nil, delay, func() {
		process := receiver.process
		if process == nil || message.From != message.To && !transport.IsDeliverable(message.Channel, message.clusterID, process.clusterID) {
			return
		}
		process.runAction(func() {
			process.serveMessage(message, func() {
				if handler := process.handlers[message.Channel]; handler != nil {
					handler(message.From, bytes.Clone(message.Data))
				}
			})
		})
	})
}

func (h *Host) getLink(receiver *Host) *link {
	for len(h.links) <= receiver.index {
		h.links = append(h.links, &link{})
	}
	return h.links[receiver.index]
}

func (h *Host) closeConnections() {
	for _, peer := range h.simulator.hosts {
		outgoing, incoming := h.getLink(peer), peer.getLink(h)
		if (outgoing.isConnected || incoming.isConnected) && !h.isSilent && !outgoing.isBlocked {
			peer.ReportDisconnect(h.address)
		}
		outgoing.isConnected, incoming.isConnected = false, false
	}
}

// ReportDisconnect calls the OnDisconnect callbacks of the host's process after
// a network delay. The peer notices nothing.
func (h *Host) ReportDisconnect(peer keyspace.Address) {
	process := h.process
	if process == nil {
		return
	}
	h.simulator.schedule(process, h.simulator.drawNetworkDelay(), func() {
		for _, callback := range process.disconnectCallbacks {
			callback(peer)
		}
	})
}

// ExpandSeed implements transport.Resolver. A simulated address is no host name.
func (p *Process) ExpandSeed(seed keyspace.Address) []keyspace.Address {
	return []keyspace.Address{seed}
}

// HasFirstLookup implements transport.Resolver.
func (p *Process) HasFirstLookup() bool { return false }

// CheckCertificates implements transport.ConnectionInspector. The simulated network has neither TLS nor connections.
func (p *Process) CheckCertificates() error { return nil }

// CountSegments implements transport.ConnectionInspector.
func (p *Process) CountSegments(keyspace.Address) transport.SegmentCounts {
	return transport.SegmentCounts{}
}

// ResetConnection implements transport.ConnectionInspector.
func (p *Process) ResetConnection(keyspace.Address) {}
