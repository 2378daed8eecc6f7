package replica

import (
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

const (
	// maxHistoryTerms bounds the terms in a state record, and so the elections that a replica may miss.
	maxHistoryTerms = 512
	// maxTombstoneTerms is lower, because each summary of the Raft log repeats every tombstone.
	maxTombstoneTerms = 16
)

// historyMetadata accompanies each membership that a replica sends (S28).
type historyMetadata struct {
	history recovery.History
	// isConfirmed reports that the sender has the membership's entry, and a leader that commits.
	isConfirmed bool
	// isRelayed reports that the sender has only heard of the membership and its history.
	isRelayed bool
	// hasConflict is the sender's result of hasConflict.
	hasConflict bool
	// hasKnownLeader is the sender's coldStartState.hasKnownLeader.
	hasKnownLeader bool
	// hasMissedColdStart reports that the sender's log lacks the last cold start of a history that it relays.
	hasMissedColdStart bool
}

func appendHistory(buffer []byte, h recovery.History) []byte {
	return appendBool(appendList(appendEntryID(buffer, h.Start), h.TermEnds, appendEntryID), h.IsTrimmed)
}

func readHistory(reader *wire.Reader) recovery.History {
	return recovery.History{Log: recovery.Log{Start: readEntryID(reader), TermEnds: readList(reader, readEntryID)}, IsTrimmed: reader.Byte() != 0}
}

func appendHistoryMetadata(message []byte, e historyMetadata) []byte {
	message = appendBool(appendBool(appendHistory(message, e.history), e.isConfirmed), e.isRelayed)
	return appendBool(appendBool(appendBool(message, e.hasConflict), e.hasKnownLeader), e.hasMissedColdStart)
}

func readHistoryMetadata(reader *wire.Reader) historyMetadata {
	readBool := func() bool { return reader.Byte() != 0 }
	return historyMetadata{readHistory(reader), readBool(), readBool(), readBool(), readBool(), readBool()}
}

// handleBodyWithHistory is handleBody for a message that ends with historyMetadata.
func handleBodyWithHistory[T any](e envelope, read func(*wire.Reader) T, handle func(T, historyMetadata)) {
	var attached historyMetadata
	handleBody(e, func(reader *wire.Reader) T {
		body := read(reader)
		attached = readHistoryMetadata(reader)
		return body
	}, func(body T) { handle(body, attached) })
}

// getHistoryOf returns the history that has committed m. Without one in e, only the entry of m is known.
func (e historyMetadata) getHistoryOf(m membership) recovery.History {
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

// getHistoryMetadata returns the history that has committed r.membership, whose entry the log may lack.
func (r *replica) getHistoryMetadata() historyMetadata {
	if own := r.getHistory(); own.Contains(r.membership.Entry) {
		return historyMetadata{history: own, isConfirmed: r.hasLeader(), hasConflict: r.hasConflict(), hasKnownLeader: r.coldStart.hasKnownLeader}
	}
	return historyMetadata{history: r.reportedHistory, isRelayed: true, hasKnownLeader: r.coldStart.hasKnownLeader, hasMissedColdStart: r.getMissedColdStartTerm() != 0}
}

// newStateRecord returns the record of a checkpoint at applied.
func (r *replica) newStateRecord(applied entryID, m membership, machineState []byte) stateRecord {
	return stateRecord{applied: applied, membership: m, machineState: machineState, history: r.getHistoryThrough(applied.Index)}
}
