package shard

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// machine is the replica.StateMachine of a data shard.
type machine struct {
	*mvcc.State
	service *Service
	group   replica.Group
	loop    loop.Loop
	id      keyspace.ShardID
	keys    keyspace.Range
	// leader is nil on a follower.
	leader           *leader
	searchingClients searchingClients
	// isExpiryPending is the last value passed to Config.OnPendingExpiry.
	isExpiryPending bool
	// isLoadingResident is set while resident rows are being read.
	isLoadingResident bool
	// isLoadLong is set from the second part of the first load until hasEndedLoad.
	isLoadLong, hasEndedLoad bool
	isClosed                 bool
}

func (m *machine) Apply(proposal []byte) {
	m.countSeal(proposal)
	if m.leader == nil {
		m.DeferProposal(proposal)
		return
	}
	m.leader.applyProposal()
	m.UpdateIndex()
	m.reportPendingExpiry()
}

func (m *machine) BeginCheckpoint(index uint64) storage.Checkpoint {
	return m.State.BeginCheckpoint(index, mvcc.CheckpointID(m.service.config.Runtime.Uint64()))
}

func (m *machine) FinishCheckpoint(view storage.View) {
	m.State.FinishCheckpoint(view)
	m.loadResident() // It resumes a load that has found the budget spent.
}

func (m *machine) reportPendingExpiry() {
	if isPending := m.leader != nil && m.GetExpiry != nil && m.HasPendingExpiry(); isPending != m.isExpiryPending {
		m.isExpiryPending = isPending
		m.service.config.OnPendingExpiry(m.keys, isPending)
	}
}

func (m *machine) StartLeading() {
	m.leader = newLeader(m)
	m.reportPendingExpiry()
}

func (m *machine) StopLeading() {
	if m.leader != nil {
		m.leader.stop()
		m.leader = nil
		m.reportPendingExpiry()
	}
}

func (m *machine) Close() {
	m.StopLeading()
	m.service.removeMachine(m)
	m.isClosed = true
	m.service.offerResident(m.DetachResident())
	m.State.Close()
}

func (m *machine) handleBatch(from client, commands []byte) {
	if m.leader == nil {
		if report, isFound := kv.DecodeCommitReport(commands); isFound {
			m.group.ObserveCommit(report.Term, report.Index)
		}
		m.searchingClients.add(from, m.service.config.Runtime.Now())
		m.sendRedirect(from)
		return
	}
	m.leader.handleBatch(from, commands)
}

func (m *machine) sendRedirect(to client) {
	leader, _ := m.group.Leader()
	m.service.sendRedirect(to, m.id, leader)
}
