package replica

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// maxFindingCount bounds the findings of a process. The oldest go first.
const maxFindingCount = 4096

// VerifyTicket identifies a verification. The zero value, or that of another process, starts one.
type VerifyTicket struct {
	Process recovery.ProcessID
	// StartTick and StartByteCount are the host's at the start.
	StartTick, StartByteCount int64
}

// VerifyReport is the progress of a verification.
type VerifyReport struct {
	// Ticket is the argument for the next call.
	Ticket VerifyTicket
	// PendingCount of the StoreCount stores have yet to be read.
	StoreCount, PendingCount int
	ReadByteCount            int64
	// Damage lists the replicas that have been damaged at any time since the start, also if they were removed since.
	Damage []Damage `json:",omitempty"`
}

// Damage describes a replica whose store is damaged.
type Damage struct {
	Shard   keyspace.ShardID
	Replica keyspace.ReplicaID
	Cause   string
}

// finding is a Damage, and the last tick at which the host had that replica.
type finding struct {
	Damage
	lastTick int64
}

// VerifyStores starts to read every store now, or reports on the verification of ticket.
// A start makes the verifications in progress begin again too. done is not called once the host has closed.
func (h *Host) VerifyStores(ticket VerifyTicket, done func(VerifyReport)) {
	h.loop.Post(func() {
		s, isStart := &h.scrubber, ticket.Process != h.process
		if isStart {
			s.requestCount++
		}
		if !h.loadScrubFile() {
			h.loop.After(h.config.getRetryInterval(), func() { h.VerifyStores(ticket, done) })
			return
		}
		h.refreshScrubbedStores()
		if h.isClosing() {
			return
		}
		if isStart {
			ticket = VerifyTicket{h.process, h.clock.GetTick(), s.readByteCount}
			for _, store := range s.stores {
				store.Cursor, store.isRequested = storage.VerifyCursor{}, !store.isDamaged
			}
			h.startScrubStep()
		}
		done(s.buildReport(ticket))
	})
}

// requestPass makes the scrubber read the store of shard now, unless it does. The caller repeats it, because
// the scrubber may not know that store yet.
func (h *Host) requestPass(shard keyspace.ShardID) {
	h.loop.Post(func() {
		s := &h.scrubber
		store := s.stores[shard]
		if store != nil && (store.isRequested || store.isDamaged) {
			return
		}
		if s.requestCount++; store != nil {
			store.Cursor, store.isRequested = storage.VerifyCursor{}, true
			h.startScrubStep()
		}
	})
}

func (s *scrubber) buildReport(ticket VerifyTicket) VerifyReport {
	report := VerifyReport{Ticket: ticket, StoreCount: len(s.stores), ReadByteCount: s.readByteCount - ticket.StartByteCount}
	for _, store := range s.stores {
		if store.isRequested {
			report.PendingCount++
		}
	}
	for _, found := range s.findings {
		if found.lastTick >= ticket.StartTick {
			report.Damage = append(report.Damage, found.Damage)
		}
	}
	return report
}

// updateFinding keeps the finding of a store while that is damaged. One that a snapshot has repaired has none.
func (h *Host) updateFinding(store *scrubbedStore, state publishedState) {
	s := &h.scrubber
	index := slices.IndexFunc(s.findings, func(f finding) bool { return f.Shard == store.Shard && f.Replica == store.Replica })
	switch {
	case store.isDamaged && index >= 0:
		s.findings[index].lastTick = h.clock.GetTick()
	case store.isDamaged:
		cause := "its data is unusable; the server's log has the cause"
		if state.damage != nil {
			cause = state.damage.Error()
		}
		s.findings = append(s.findings[max(len(s.findings)+1-maxFindingCount, 0):],
			finding{Damage{store.Shard, store.Replica, cause}, h.clock.GetTick()})
	case index >= 0 && state.phase < phaseExcluded:
		s.findings = slices.Delete(s.findings, index, index+1)
	}
}
