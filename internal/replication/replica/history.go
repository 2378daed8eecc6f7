package replica

import (
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

const (
	// maxHistoryTerms bounds the terms in a state record, and so the elections that a replica may miss.
	maxHistoryTerms = 512
	// maxTombstoneTerms is lower, because each summary of the Raft log repeats every tombstone.
	maxTombstoneTerms = 16
)

type historyMetadata = recovery.HistoryMetadata

func appendHistoryMetadata(message []byte, e historyMetadata) []byte {
	message = wire.AppendBool(wire.AppendBool(codec.AppendHistory(message, e.History), e.IsConfirmed), e.IsRelayed)
	return wire.AppendBool(wire.AppendBool(wire.AppendBool(message, e.HasConflict), e.HasKnownLeader), e.HasMissedColdStart)
}

func readHistoryMetadata(reader *wire.Reader) historyMetadata {
	readBool := func() bool { return reader.Byte() != 0 }
	return historyMetadata{
		History: codec.ReadHistory(reader), IsConfirmed: readBool(), IsRelayed: readBool(),
		HasConflict: readBool(), HasKnownLeader: readBool(), HasMissedColdStart: readBool(),
	}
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

// getHistoryThrough returns the history of this replica's own entries, up to a committed index.
func (r *replica) getHistoryThrough(index uint64) recovery.History {
	history := r.checkpoint.history
	if !r.log.HasEntry(history.GetLast()) {
		// The store, which has the earlier terms, is not open or is empty.
		if r.log.GetTruncatedEntry().Term == 0 || r.log.CheckWithoutStore() != nil {
			return recovery.History{}
		}
		history = recovery.History{Log: recovery.Log{Start: r.log.GetTruncatedEntry()}, IsTrimmed: true}
	}
	return history.Extend(r.log.SummarizeAfter(history.GetLast())).TruncateAfter(index).TrimTerms(maxHistoryTerms)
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
	metadata := r.histories.GetMetadata()
	if !metadata.IsRelayed {
		metadata.IsConfirmed, metadata.HasConflict = r.hasLeader(), r.hasConflict()
	}
	return metadata
}

// newStateRecord returns the record of a checkpoint at applied.
func (r *replica) newStateRecord(applied entryID, m membership, machineState []byte) codec.StateRecord {
	return codec.StateRecord{Applied: applied, Membership: m, MachineState: machineState, History: r.getHistoryThrough(applied.Index)}
}
