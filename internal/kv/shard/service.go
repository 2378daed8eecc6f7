package shard

import (
	"sync"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
	"github.com/jorvik-market/jorvik/internal/kv/resident"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// Resolver asks a primary for the outcome of an attempt, and rolls the attempt
// back there if it has none (S2, S4).
type Resolver interface {
	// ResolveLock calls done once, on any loop. A zero commitTS is a rollback.
	ResolveLock(primary []byte, startTS keyspace.Timestamp, done func(commitTS keyspace.Timestamp, err error))
	// RecoverAttempt is called by the primary of a fast attempt, and returns in the
	// same way what the attempt's other keys and its batch imply (S24, S35).
	RecoverAttempt(primary kv.Lock, done func(kv.Settlement, error))
}

// Oracle is the part of tso.Client that a leader uses.
type Oracle interface {
	GetTimestamps(count int, done func(first keyspace.Timestamp, err error))
	// GetMaxLag returns how far the date of the last timestamp may have trailed synchronized clocks.
	GetMaxLag() time.Duration
}

// Config holds the dependencies of a Service.
type Config struct {
	Runtime  loop.Runtime
	Network  transport.Network
	Resolver Resolver
	Oracle   Oracle
	// SummarizeRows is required for scans with a SummarySeed.
	SummarizeRows kv.SummaryFunc
	// Grouping is required for scans with a SummaryGroup.
	Grouping kv.Grouping
	// GetResidency, if set, selects the rows of a table that stay in memory, or returns nil for none. They take
	// within ResidentBudget, and Loop runs the timers that outlive a replica.
	GetResidency   func(keyspace.Table) kv.ResidencyFunc
	ResidentBudget *resident.Budget
	Loop           loop.Loop
	// GetExpiry is that of mvcc.State. If it is set, OnPendingExpiry is called when a shard starts or
	// ceases to be led here while a key may still fall due. It must not block.
	GetExpiry       kv.ExpiryFunc
	OnPendingExpiry func(keys keyspace.Range, isPending bool)
}

// Service receives the shard requests of one node and hands each batch to its shard.
type Service struct {
	config Config

	mutex    sync.RWMutex
	machines map[keyspace.ShardID]*machine

	// offeredRows are those of recently closed replicas. mutex guards them.
	offeredRows []*mvcc.ResidentSnapshot

	commandsMutex sync.Mutex
	commands      flow.RateMeter
}

// NewService returns a Service that handles transport.ChannelShardRequest.
func NewService(config Config) *Service {
	s := &Service{config: config, machines: map[keyspace.ShardID]*machine{}}
	config.Network.Handle(transport.ChannelShardRequest, s.handleRequest)
	return s
}

// OpenMachine is the replica.MachineFactory of data shards.
func (s *Service) OpenMachine(group replica.Group, record []byte, view storage.View) (replica.StateMachine, error) {
	descriptor := group.Descriptor()
	state, err := mvcc.OpenState(descriptor.Range, record, view)
	if err != nil {
		return nil, err
	}
	state.GetExpiry, state.GetGroup = s.config.GetExpiry, s.config.Grouping.GetGroup
	m := &machine{State: state, service: s, group: group, loop: group.Loop(), id: descriptor.ID, keys: descriptor.Range}
	m.searchingClients = searchingClients{}
	s.mutex.Lock()
	s.machines[m.id] = m
	s.mutex.Unlock()
	m.startResidency()
	return m, nil
}

func (s *Service) removeMachine(m *machine) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.machines[m.id] == m {
		delete(s.machines, m.id)
	}
}

// countCommands records the commands of one batch that a caller waits for, and returns their rate on this node.
func (s *Service) countCommands(now time.Duration, commandCount int) (commandRate int) {
	s.commandsMutex.Lock()
	defer s.commandsMutex.Unlock()
	s.commands.Add(now, min(commandCount, flow.MaxCountedBatchSize))
	return s.commands.GetRate(now)
}

// client is the router that sent a command. The zero client is the shard itself.
type client struct {
	session kv.SessionID
	address keyspace.Address
}

func (s *Service) handleRequest(from keyspace.Address, message []byte) {
	err := kv.VisitBatches(message, func(session kv.SessionID, shard keyspace.ShardID, commands []byte) {
		s.mutex.RLock()
		m := s.machines[shard]
		s.mutex.RUnlock()
		sender := client{session, from}
		if m == nil {
			s.sendRedirect(sender, shard, "")
			return
		}
		m.loop.Post(func() { m.handleBatch(sender, commands) })
	})
	if err != nil {
		malformedRequests.Inc()
	}
}

func (s *Service) sendRedirect(to client, shard keyspace.ShardID, leader keyspace.Address) {
	header := kv.ReplyHeader{Session: to.session, Shard: shard, LeaderHint: leader}
	s.config.Network.Send(to.address, transport.ChannelShardReply, header.Append(nil))
}
