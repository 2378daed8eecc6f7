package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// idleReplica has applied and truncated all of own. It implements the methods that compareHistory calls.
type idleReplica struct {
	LocalReplica
	own            History
	applied, known Membership
}

func (r idleReplica) GetMembership() Membership              { return r.known }
func (r idleReplica) GetApplied() (EntryID, Membership)      { return r.own.GetLast(), r.applied }
func (r idleReplica) GetCommitIndex() uint64                 { return r.own.GetLast().Index }
func (r idleReplica) GetHistoryThrough(index uint64) History { return r.own.TruncateAfter(index) }
func (r idleReplica) HasEntry(entry EntryID) bool            { return entry == r.own.GetLast() }
func (r idleReplica) HasProposal(EntryID) bool               { return false }

func TestTrimmedHistoryIsConsistentOnlyAfterAComparableReportOfItsMembership(t *testing.T) {
	applied, last := newState(dataShardID, replicaA, replicaB).Membership, EntryID{Index: 12, Term: 2}
	own, known := History{Log: Log{Start: applied.Entry, TermEnds: []EntryID{last}}}, applied
	known.Epoch, known.Entry = known.Epoch+1, EntryID{Index: last.Index + 10, Term: last.Term + 1}
	newer := known
	newer.Epoch, newer.Entry.Index = known.Epoch+1, known.Entry.Index+1
	newHistory := func(start EntryID, termEnds ...EntryID) History {
		return History{Log: Log{Start: start, TermEnds: termEnds}, IsTrimmed: start != own.Start}
	}
	trimmed := newHistory(EntryID{Index: last.Index + 5, Term: known.Entry.Term}, newer.Entry)
	whole := newHistory(own.Start, last, newer.Entry)
	for name, test := range map[string]struct {
		earlier, received History
		membership        Membership
		expected          Relation
	}{
		"whole earlier report":     {whole, trimmed, known, RelationConsistent},
		"no earlier report":        {History{}, trimmed, known, RelationUnknown},
		"trimmed earlier report":   {trimmed, trimmed, known, RelationUnknown},
		"diverged earlier report":  {newHistory(own.Start, EntryID{Index: last.Index - 1, Term: last.Term}, newer.Entry), trimmed, known, RelationUnknown},
		"report without the entry": {own, trimmed, known, RelationUnknown},
		"another membership":       {whole, trimmed, newer, RelationUnknown},
		"contradiction":            {whole, newHistory(EntryID{Index: last.Index, Term: known.Entry.Term}, newer.Entry), known, RelationDiverged},
	} {
		tracker := NewHistoryTracker(TrackerConfig{Local: idleReplica{own: own, applied: applied, known: known}})
		tracker.reportedHistory = test.earlier
		require.Equal(t, test.expected, tracker.compareHistory(test.membership, HistoryMetadata{History: test.received, IsRelayed: true}), name)
	}
}
