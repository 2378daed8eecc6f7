package raftlog

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// summaryInterval bounds the end of a busy log in which damage affects every group.
const summaryInterval = time.Second

// groupSummary is everything about a group but its entries.
type groupSummary struct {
	id              GroupID
	hardState       hardState
	truncated, last EntryID
	digest          uint64
	lostIndex       uint64
	isCorrupt       bool
	metadata        []byte
}

// appendSummary appends to b a record with the owner and the summary of every
// group. The caller holds l.mutex.
func (l *Log) appendSummary(b *batch, now time.Duration) {
	l.summaryDueAt = now + summaryInterval
	var count uint64
	for _, g := range l.groups {
		if g.isStored {
			count++
		}
	}
	b.appendRecordHeader(recordSummary, GroupID{})
	b.appendUvarints(uint64(l.config.Owner), count)
	for _, g := range l.groups {
		if g.isStored {
			b.appendGroupSummary(g)
		}
	}
}

func (b *batch) appendGroupSummary(g *Group) {
	var lostIndex, corruptFlag uint64
	// Recovery finds out by itself whether entries that are still indexed are lost.
	if g.lostIndex <= g.entryOffset {
		lostIndex = g.lostIndex
	}
	if g.corruption != nil {
		corruptFlag = 1
	}
	b.buffer = growAligned(b.buffer, 2*maxRecordOverhead)
	b.appendUvarints(uint64(g.id.Shard), uint64(g.id.Replica), g.hardState.term, g.hardState.vote, g.hardState.commit,
		g.truncated.Index, g.truncated.Term, g.getLastIndex(), g.getTerm(g.getLastIndex()), g.digest, lostIndex, corruptFlag)
	b.appendData(g.metadata)
}

func readGroupSummary(reader *wire.Reader) groupSummary {
	summary := groupSummary{
		id: readGroupID(reader), hardState: readHardState(reader), truncated: readEntryID(reader), last: readEntryID(reader),
		digest: reader.Uvarint(), lostIndex: reader.Uvarint(), isCorrupt: reader.Uvarint() != 0,
	}
	if metadata := reader.Bytes(); len(metadata) > 0 {
		summary.metadata = slices.Clone(metadata)
	}
	return summary
}

func readGroupID(reader *wire.Reader) GroupID {
	return GroupID{Shard: keyspace.ShardID(reader.Uvarint()), Replica: keyspace.ReplicaID(reader.Uvarint())}
}

func readHardState(reader *wire.Reader) hardState {
	return hardState{term: reader.Uvarint(), vote: reader.Uvarint(), commit: reader.Uvarint()}
}

func readEntryID(reader *wire.Reader) EntryID {
	return EntryID{Index: reader.Uvarint(), Term: reader.Uvarint()}
}
