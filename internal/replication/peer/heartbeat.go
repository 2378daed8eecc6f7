package peer

import (
	"maps"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

const (
	// maxHeartbeatSize is the size of a heartbeat message without its payload.
	maxHeartbeatSize = HeaderSize + 72
	// overdueTicks is the silence after which a heartbeat requests a reply. A node that shares
	// no group with this one sends heartbeats only on request.
	overdueTicks = 2
)

// Contact sends a heartbeat outside the schedule, at most once per Config.ContactInterval.
func (s *Sessions) Contact(address keyspace.Address) {
	now := s.config.Runtime.Now()
	var message []byte
	s.mutex.Lock()
	if p := s.useSessionLocked(address); now >= p.nextContactTime {
		p.nextContactTime = now + s.config.ContactInterval
		message = s.encodeHeartbeatLocked(p, heartbeat{requestsReply: true})
	}
	s.mutex.Unlock()
	s.sendHeartbeat(address, message)
}

// SendHeartbeats sends one heartbeat to each address of payloads. A payload may be empty.
func (s *Sessions) SendHeartbeats(payloads map[keyspace.Address][]byte) {
	addresses := slices.Sorted(maps.Keys(payloads))
	messages := make([][]byte, len(addresses))
	s.mutex.Lock()
	for i, address := range addresses {
		p := s.useSessionLocked(address)
		isOverdue := s.config.Clock.GetTick()-p.lastHeardTick.Load() > overdueTicks
		messages[i] = s.encodeHeartbeatLocked(p, heartbeat{requestsReply: isOverdue, payload: payloads[address]})
	}
	s.mutex.Unlock()
	for i, address := range addresses {
		s.sendHeartbeat(address, messages[i])
	}
}

// ReceiveHeartbeat takes in the body of a message of KindHeartbeat, and replies if that is due. The caller passes the
// payload, which aliases body, through DeliverIfCurrent.
func (s *Sessions) ReceiveHeartbeat(address keyspace.Address, header Header, body []byte) (payload []byte, err error) {
	reader := wire.NewReader(body)
	beat := readHeartbeat(&reader)
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	s.sendHeartbeat(address, s.acceptHeartbeat(address, header, beat))
	return beat.payload, nil
}

// acceptHeartbeat updates the session, and returns the reply or nil.
func (s *Sessions) acceptHeartbeat(address keyspace.Address, header Header, beat heartbeat) (reply []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := s.useSessionLocked(address)
	if refused, isRefused := p.record.findRefusal(header.FromProcess, beat.continuity); isRefused {
		// The reply has no token, and gets none in return.
		if s.checkContinuityLocked(address, header, beat.continuity, false); beat.token == 0 {
			return nil
		}
		return s.addressHeartbeatLocked(p, refused, heartbeat{})
	}
	needsReply := beat.requestsReply || beat.token != p.peerToken || header.FromProcess != p.process
	p.peerToken = beat.token
	isProof := beat.echo == p.token
	if header.ToProcess == s.config.Process && beat.continuity.roundEcho >= p.record.round {
		p.lastEchoTick = s.config.Clock.GetTick()
	}
	s.checkContinuityLocked(address, header, beat.continuity, isProof)
	if isProof && header.FromProcess != p.process {
		p.node, p.process, p.token = header.FromNode, header.FromProcess, s.drawToken()
		p.lastEchoTick = s.config.Clock.GetTick()
		s.config.OnNewProcess(address)
	}
	if header.FromProcess == p.process {
		hasChanged := p.wasSilent || p.condition != beat.condition || isProof && p.isSuspected
		p.recordMessage(s.config.Clock.GetTick())
		p.fitness = beat.fitness
		p.wasSilent, p.condition, p.isSuspected = false, beat.condition, p.isSuspected && !isProof
		if hasChanged {
			s.config.OnStatusChange()
		}
	}
	if !needsReply {
		return nil
	}
	return s.encodeHeartbeatLocked(p, heartbeat{})
}

// encodeHeartbeatLocked completes beat for the session's current process, with both tokens.
func (s *Sessions) encodeHeartbeatLocked(p *session, beat heartbeat) []byte {
	beat.token, beat.echo = p.token, p.peerToken
	return s.addressHeartbeatLocked(p, p.record.current, beat)
}

func (s *Sessions) addressHeartbeatLocked(p *session, recipient heardProcess, beat heartbeat) []byte {
	beat.condition, beat.fitness = s.config.GetCondition(), s.config.GetFitness()
	beat.continuity = continuity{p.record.round, recipient.round, p.record.firstProcess, s.config.Runtime.Now()}
	message := make([]byte, 0, maxHeartbeatSize+len(beat.payload))
	message = appendHeader(message, Header{s.config.NodeID, s.config.Process, recipient.process})
	return appendHeartbeat(append(message, KindHeartbeat), beat)
}

func (s *Sessions) sendHeartbeat(address keyspace.Address, message []byte) {
	if message != nil {
		s.config.Network.Send(address, transport.ChannelReplicaControl, message)
	}
}
