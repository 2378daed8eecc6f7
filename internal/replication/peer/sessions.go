package peer

import (
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// sessionExpiryTicks is how long the session with a node that gets no message is kept.
const sessionExpiryTicks = 300

// Config configures Sessions. Every field is required.
type Config struct {
	Runtime loop.Runtime
	Network transport.Network
	Logger  *slog.Logger
	Clock   *Clock
	NodeID  keyspace.NodeID
	// Process is this process's random ID. It must not be zero.
	Process recovery.ProcessID
	// ContactInterval is the least time between two heartbeats that Contact sends to one address.
	ContactInterval time.Duration

	// The functions below run with the mutex of Sessions held, and may call only its SuspendSends.

	// GetCondition returns this node's condition, for a heartbeat.
	GetCondition func() Condition
	// GetFitness returns this node's fitness, for a heartbeat.
	GetFitness func() Fitness
	// OnNewProcess reports that the process at an address has been replaced, or heard for the first time.
	OnNewProcess func(keyspace.Address)
	// OnStatusChange reports that a heartbeat or a broken connection has changed a peer's Status.
	OnStatusChange func()
	// OnResume reports that this process may have been resumed from a machine image.
	OnResume func()
}

// Sessions holds one session for each address that this node exchanges messages with.
type Sessions struct {
	config     Config
	hasResumed atomic.Bool
	// suspensionCount counts the calls of SuspendSends that have not ended.
	suspensionCount atomic.Int64

	mutex          sync.RWMutex
	byAddress      map[keyspace.Address]*session
	processRecords map[keyspace.Address]*processRecord
}

// session is the state for the process at one address.
//
// Process IDs are random, since an old disk cannot count restarts. A process therefore proves that it is the newest
// by echoing token, which is replaced whenever the session moves: its predecessor died before that token existed.
// One that returns from a machine image is refused until it rejoins (S29).
type session struct {
	record *processRecord
	// node and process are zero until the first proof.
	node    keyspace.NodeID
	process recovery.ProcessID
	token   uint64
	// peerToken is the peer's own challenge, to be echoed.
	peerToken uint64
	condition Condition
	fitness   Fitness
	// isSuspected holds from a broken connection until the next proof, so that
	// messages still in flight from a dead process do not revive it.
	isSuspected bool
	// wasSilent is the result of the last DetectFailures.
	wasSilent bool
	// lastEchoTick is the last tick at which a heartbeat has shown that the peer hears this process, or else creationTick.
	lastEchoTick int64
	// wasUnreachable is the result of the last DetectFailures.
	wasUnreachable bool
	// lastUseTick is the last tick at which a heartbeat needed the session.
	lastUseTick     int64
	creationTick    int64
	nextContactTime time.Duration
	lastHeardTick   atomic.Int64
	// silentCheckCount counts the calls of CheckSilence since the last message.
	silentCheckCount atomic.Int64
}

// Status is what this node knows of the node of one member.
type Status struct {
	Process   recovery.ProcessID
	Condition Condition
	Fitness   Fitness
	// IsSilent reports a heartbeat timeout. IsLive also excludes a broken connection.
	IsSilent, IsLive bool
	// IsOverdue reports the shorter silence that CheckSilence finds.
	IsOverdue bool
	// SilentTicks counts the ticks in which this process has expected a heartbeat and had none.
	SilentTicks int64
	// UnechoedTicks counts the ticks since the node has last shown that it hears this one. Its own messages may still arrive.
	UnechoedTicks int64
	// IsUnreachable reports that those exceed twice the heartbeat timeout, which covers both directions.
	IsUnreachable bool
	// IsReplaced reports a new identity at the member's address (S14).
	IsReplaced bool
}

// CanLead reports whether the node is live and fit to lead.
func (s Status) CanLead() bool { return s.IsLive && s.Condition.CanLead() }

// IsResponsive reports whether a follower should keep its leader on the node.
func (s Status) IsResponsive() bool { return s.IsLive && !s.IsOverdue }

// NewSessions returns Sessions without any session.
func NewSessions(config Config) *Sessions {
	return &Sessions{
		config: config, byAddress: map[keyspace.Address]*session{}, processRecords: map[keyspace.Address]*processRecord{},
	}
}

// GetStatus returns the status of the node that member is on.
func (s *Sessions) GetStatus(member keyspace.Replica) Status {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	status, p := Status{IsSilent: true}, s.byAddress[member.Address]
	if p != nil {
		status.SilentTicks = s.config.Clock.GetTick() - max(p.lastHeardTick.Load(), p.creationTick)
		status.UnechoedTicks, status.IsUnreachable = s.config.Clock.GetTick()-p.lastEchoTick, s.isUnreachable(p)
	}
	switch {
	case p == nil || p.process == 0:
	case p.node != member.NodeID:
		status.IsReplaced = true
	default:
		status.Process, status.Condition, status.Fitness = p.process, p.condition, p.fitness
		status.IsSilent = s.config.Clock.HasTimedOut(p.lastHeardTick.Load())
		status.IsOverdue = p.silentCheckCount.Load() >= overdueCheckCount
		status.IsLive = !status.IsSilent && !p.isSuspected
	}
	return status
}

func (s *Sessions) isUnreachable(p *session) bool {
	clock := s.config.Clock
	return clock.GetTick()-p.lastEchoTick > clock.CountTicks(2*clock.failureTimeout)
}

// useSessionLocked returns the session with address, which it creates or keeps from expiring.
func (s *Sessions) useSessionLocked(address keyspace.Address) *session {
	p, tick := s.byAddress[address], s.config.Clock.GetTick()
	if p == nil {
		p = &session{record: s.getProcessRecordLocked(address), token: s.drawToken(), wasSilent: true, creationTick: tick, lastEchoTick: tick}
		p.lastHeardTick.Store(math.MinInt32)
		s.byAddress[address] = p
	}
	p.lastUseTick = tick
	return p
}

func (s *Sessions) drawToken() uint64 { return s.config.Runtime.Uint64() | 1 }

// Send writes a Header into the first HeaderSize bytes of parts[0], and sends the message to the current process of member's
// node, or of any node at its address if NodeID is zero. Without a session it drops the message and starts one.
// It does the same after a broken connection, until a heartbeat has shown whether this process has been set back (S29).
func (s *Sessions) Send(member keyspace.Replica, channel transport.Channel, parts ...[]byte) {
	header := Header{FromNode: s.config.NodeID, FromProcess: s.config.Process}
	s.mutex.RLock()
	p := s.byAddress[member.Address]
	if p != nil && (p.node == member.NodeID || member.NodeID == 0) && !p.isSuspected && s.suspensionCount.Load() == 0 {
		header.ToProcess = p.process
	}
	s.mutex.RUnlock()
	if header.ToProcess == 0 {
		s.Contact(member.Address)
		return
	}
	appendHeader(parts[0][:0], header)
	s.config.Network.Send(member.Address, channel, parts...)
}

// SuspendSends makes Send drop every message until resume is called.
func (s *Sessions) SuspendSends() (resume func()) {
	s.suspensionCount.Add(1)
	return func() { s.suspensionCount.Add(-1) }
}

// DeliverIfCurrent calls deliver if a message with header is from the current process at address, and for this process.
// It holds the mutex meanwhile, so whatever deliver posts to a loop precedes every message of the sender's next process.
func (s *Sessions) DeliverIfCurrent(address keyspace.Address, header Header, deliver func()) (isCurrent bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	p := s.byAddress[address]
	if p == nil || p.process != header.FromProcess || header.ToProcess != s.config.Process {
		return false
	}
	p.recordMessage(s.config.Clock.GetTick())
	deliver()
	return true
}

// HandleDisconnect takes in a broken connection. It reports whether that is news, and the caller should call Contact.
func (s *Sessions) HandleDisconnect(address keyspace.Address) (isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := s.byAddress[address]
	if p == nil || p.isSuspected {
		return false
	}
	p.isSuspected, p.token = true, s.drawToken()
	s.config.OnStatusChange()
	return true
}

// DetectFailures runs once per tick, and deletes the unused sessions. It reports whether any Status.IsSilent or Status.IsUnreachable has changed.
func (s *Sessions) DetectFailures() (hasChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for address, p := range s.byAddress {
		isSilent := s.config.Clock.HasTimedOut(p.lastHeardTick.Load())
		isUnreachable := s.isUnreachable(p)
		hasChanged = hasChanged || isSilent != p.wasSilent || isUnreachable != p.wasUnreachable
		p.wasSilent, p.wasUnreachable = isSilent, isUnreachable
		if s.config.Clock.GetTick()-p.lastUseTick > sessionExpiryTicks {
			delete(s.byAddress, address)
		}
	}
	return hasChanged
}
