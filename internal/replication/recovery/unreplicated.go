package recovery

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// findUnreplicatedPredecessor returns the entry before that of the known membership, if a recovery has forced that one,
// no member has it, and nothing can have committed after it. Otherwise it returns zero.
//
// An old copy lacks the entry too, and may have acknowledged later ones. So every quorum must include a voter that was current in this process.
func (g *group) findUnreplicatedPredecessor() (predecessor EntryID) {
	entry := g.known.Entry
	mayHaveAcknowledged := func(voter keyspace.Replica) bool {
		return !slices.ContainsFunc(g.members, func(m Member) bool { return m.ID == voter.ID && !m.isDamaged() && m.Report.WasCurrent })
	}
	hasEntry := func(m Member) bool { return m.Report.Log.Contains(entry) }
	if slices.ContainsFunc(g.members, hasEntry) || slices.ContainsFunc(g.namedMembers, hasEntry) || g.known.HasQuorum(mayHaveAcknowledged) {
		return EntryID{}
	}
	for i := range g.survey.Servers {
		switch report := g.survey.Servers[i].findReplica(g.shard); {
		case report == nil:
		case report.History.GetLast().Index > entry.Index:
			return EntryID{}
		case report.History.GetLast() == entry:
			predecessor = chooseNewer(predecessor, report.History.getEntry(entry.Index-1))
		}
	}
	// A leader starts its term with an empty entry, so a membership that starts one is forced.
	if predecessor.Term == entry.Term {
		return EntryID{}
	}
	return predecessor
}

func (g *group) hasUnreplicatedEntry() bool { return g.findUnreplicatedPredecessor() != EntryID{} }

// chooseRewriter is chooseSurvivor for a group whose forced entry has lost its only copy. The known membership is that
// entry's whole content, so a survivor with the preceding log can write it again. The log of source then includes it.
func (g *group) chooseRewriter(candidates []Member) (survivor, source Member, isFound bool) {
	predecessor := g.findUnreplicatedPredecessor()
	if predecessor == (EntryID{}) {
		return survivor, source, false
	}
	survivor, source, isFound = g.chooseSurvivor(slices.Concat(candidates, g.listRetainedLogs()))
	if !isFound || source.getLastEntry() != predecessor {
		return survivor, source, false
	}
	source.Report.Log.TermEnds = append(slices.Clip(source.Report.Log.TermEnds), g.known.Entry)
	source.rewritesEntry = true
	return survivor, source, true
}
