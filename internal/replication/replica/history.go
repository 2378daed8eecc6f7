package replica

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

const (
	// maxHistoryTerms bounds the terms in a state record, and so the elections that a replica may miss.
	maxHistoryTerms = 512
	// maxTombstoneTerms is lower, because each summary of the Raft log repeats every tombstone.
	maxTombstoneTerms = 16
)

// evidence accompanies each membership that a replica sends, from cluster version 3 on (S28).
type evidence struct {
	history recovery.History
	// isConfirmed reports that the sender has the membership's entry, and a leader that commits.
	isConfirmed bool
	// isRelayed reports that the sender has only heard of the membership and its history.
	isRelayed bool
	// isDisputed is the sender's result of isDisputed.
	isDisputed bool
	// isWarm is the sender's witnessState.isWarm.
	isWarm bool
	// hasMissedColdStart reports that the sender's log lacks the last cold start of a history that it relays.
	hasMissedColdStart bool
}

func appendHistory(buffer []byte, h recovery.History) []byte {
	return appendBool(appendList(appendEntryID(buffer, h.Start), h.TermEnds, appendEntryID), h.IsTrimmed)
}

func readHistory(reader *wire.Reader) recovery.History {
	return recovery.History{Log: recovery.Log{Start: readEntryID(reader), TermEnds: readList(reader, readEntryID)}, IsTrimmed: reader.Byte() != 0}
}

// usesVersion3 reports whether every server reads the messages and state records of that version.
func (h *Host) usesVersion3() bool { return h.config.GetClusterVersion() >= keyspace.ClusterVersion3 }

// appendEvidence ends a message with e, unless a peer may be unable to read that.
func (h *Host) appendEvidence(message []byte, e evidence) []byte {
	if !h.usesVersion3() {
		return message
	}
	message = appendBool(appendBool(appendHistory(message, e.history), e.isConfirmed), e.isRelayed)
	return appendBool(appendBool(appendBool(message, e.isDisputed), e.isWarm), e.hasMissedColdStart)
}

// handleBodyWithEvidence is handleBody for a message that may end with evidence.
func handleBodyWithEvidence[T any](e envelope, read func(*wire.Reader) T, handle func(T, evidence)) {
	var attached evidence
	handleBody(e, func(reader *wire.Reader) T {
		body := read(reader)
		if reader.Len() > 0 {
			attached = evidence{readHistory(reader), reader.Byte() != 0, reader.Byte() != 0, reader.Byte() != 0, reader.Byte() != 0, reader.Byte() != 0}
		}
		return body
	}, func(body T) { handle(body, attached) })
}

// getHistoryOf returns the history that has committed m. Without one in e, only the entry of m is known.
func (e evidence) getHistoryOf(m membership) recovery.History {
	if e.history.GetLast().Index == 0 {
		return recovery.History{Log: recovery.Log{Start: m.Entry}}
	}
	return e.history
}

// getHistoryThrough returns the history of this replica's own entries, up to a committed index.
func (r *replica) getHistoryThrough(index uint64) recovery.History {
	history := r.checkpoint.history
	if !r.log.hasEntry(history.GetLast()) {
		// The store, which has the earlier terms, is not open or is empty.
		if r.log.getTruncatedEntry().Term == 0 || r.log.checkWithoutStore() != nil {
			return recovery.History{}
		}
		history = recovery.History{Log: recovery.Log{Start: r.log.getTruncatedEntry()}, IsTrimmed: true}
	}
	return history.Extend(r.log.summarizeAfter(history.GetLast())).TruncateAfter(index).TrimTerms(maxHistoryTerms)
}

func (r *replica) getHistory() recovery.History { return r.getHistoryThrough(r.getCommitIndex()) }

// HistorySource is implemented by the Group of a Host.
type HistorySource interface {
	// GetHistory returns the terms of the group's commits.
	GetHistory() recovery.History
}

func (g *machineGroup) GetHistory() recovery.History { return g.replica.getHistory() }

// getEvidence returns the history that has committed r.membership, whose entry the log may lack.
func (r *replica) getEvidence() evidence {
	if own := r.getHistory(); own.Contains(r.membership.Entry) {
		return evidence{history: own, isConfirmed: r.hasLeader(), isDisputed: r.isDisputed(), isWarm: r.witness.isWarm}
	}
	return evidence{history: r.reportedHistory, isRelayed: true, isWarm: r.witness.isWarm, hasMissedColdStart: r.getMissedColdStartTerm() != 0}
}

// newStateRecord returns the record of a checkpoint at applied. A snapshot carries it to
// other servers, so it has no history before cluster version 3.
func (r *replica) newStateRecord(applied entryID, m membership, machineState []byte) stateRecord {
	record := stateRecord{applied: applied, membership: m, machineState: machineState}
	if r.host.usesVersion3() {
		record.history = r.getHistoryThrough(applied.Index)
	}
	return record
}
