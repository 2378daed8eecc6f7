package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// ColdStartTermSkip is the least skip of a cold start: an election among processes of which none has known a leader, as in a copy. Other skips are lower.
const ColdStartTermSkip = keyspace.MaxTermSkip / 2

// ErrDiverged reports replicas of one group that have committed different entries at one index (S28).
var ErrDiverged = errors.New("a replica has another history")

// History holds the terms of a group's committed entries, also of those that the log has truncated.
// The zero value is that of a replica without a store.
type History struct {
	Log
	// IsTrimmed reports that the terms before Start have been dropped. Otherwise none was ever
	// recorded: Start is the group's first entry, or precedes cluster version 3.
	IsTrimmed bool `json:",omitzero"`
}

// Relation is the result of comparing two histories.
type Relation uint8

const (
	// RelationConsistent means that one history continues the other.
	RelationConsistent Relation = iota
	// RelationUnknown means that the longer one has dropped the term in which the shorter one ends.
	RelationUnknown
	// RelationDiverged means that each has a commit that the other lacks.
	RelationDiverged
)

// Compare returns the relation of h and other. It is symmetric.
func (h History) Compare(other History) Relation {
	if h.GetLast().Index > other.GetLast().Index {
		h, other = other, h
	}
	switch last := h.GetLast(); {
	case last.Index == 0:
		return RelationConsistent
	case h.contradicts(other) || other.contradicts(h):
		return RelationDiverged
	case other.IsTrimmed && last.Term < other.Start.Term:
		return RelationUnknown
	default:
		return RelationConsistent
	}
}

func (h History) contradicts(other History) bool {
	return h.Excludes(other.Start) || slices.ContainsFunc(other.TermEnds, h.Excludes)
}

// Excludes reports whether no log can have both entry and the commits of h.
func (h History) Excludes(entry EntryID) bool {
	if last := h.GetLast(); entry.Index > last.Index {
		return entry.Term < last.Term
	}
	return !h.Contains(entry)
}

// MayBeCopyOf reports whether the first term of h after its last common entry with other is a cold start.
// Otherwise h is the cluster's history, or one that a recovery has replaced, or the two have no known common entry.
func (h History) MayBeCopyOf(other History) bool {
	skip := h.findSkipAfterFork(other)
	return skip >= ColdStartTermSkip && skip < keyspace.UnseenTermCount
}

// WasAbandonedBy reports whether other has left h by an accepted loss, and h has continued without one or a cold start.
// A copy that has run has one of those.
func (h History) WasAbandonedBy(other History) bool {
	index, isFound := h.FindCommonIndex(other.Log)
	return isFound && other.findSkipAfterFork(h) >= keyspace.UnseenTermCount && h.findSkipAfter(h.getEntry(index).Term, ColdStartTermSkip) == 0
}

// findSkipAfterFork returns by how much the first term of h after its last common entry with other exceeds that entry's, or zero.
func (h History) findSkipAfterFork(other History) uint64 {
	index, isFound := h.FindCommonIndex(other.Log)
	commonTerm := h.getEntry(index).Term
	position := slices.IndexFunc(h.TermEnds, func(end EntryID) bool { return end.Term > commonTerm })
	if !isFound || position < 0 {
		return 0
	}
	return h.TermEnds[position].Term - commonTerm
}

// HasLostTerm reports whether h passes over a term in which a leader has committed, other than by an accepted loss.
func (h History) HasLostTerm(term uint64) bool {
	previous := h.Start.Term
	for _, end := range h.TermEnds {
		if previous < term && term < end.Term {
			return end.Term-previous < keyspace.UnseenTermCount
		}
		previous = end.Term
	}
	return false
}

// Extend returns h followed by log, which must start at the last entry of h.
func (h History) Extend(log Log) History {
	ends := h.TermEnds
	if len(ends) > 0 && len(log.TermEnds) > 0 && log.TermEnds[0].Term == h.GetLast().Term {
		ends = ends[:len(ends)-1]
	}
	h.TermEnds = slices.Concat(ends, log.TermEnds)
	return h
}

// TruncateAfter returns h without the entries after index, or the zero value if index precedes Start.
func (h History) TruncateAfter(index uint64) History {
	switch position := slices.IndexFunc(h.TermEnds, func(end EntryID) bool { return end.Index >= index }); {
	case index < h.Start.Index:
		return History{}
	case index == h.Start.Index:
		h.TermEnds = nil
	case position >= 0:
		h.TermEnds = append(h.TermEnds[:position:position], h.getEntry(index))
	}
	return h
}

// TrimTerms returns h with at most its last termCount terms after Start.
func (h History) TrimTerms(termCount int) History {
	if excess := len(h.TermEnds) - termCount; excess > 0 {
		return History{Log{h.TermEnds[excess-1], h.TermEnds[excess:]}, true}
	}
	return h
}

// checkHistories returns an ErrDiverged if a plan could supersede an intact replica with the membership or the
// log of another history. A damaged replica may have commits whose loss an operator has accepted.
func (g *group) checkHistories() error {
	var servers []*ServerReport
	for i := range g.survey.Servers {
		server := &g.survey.Servers[i]
		if report := server.findReplica(g.known.ID); report != nil && (report.Condition == ConditionIntact || report.Membership.Epoch >= g.known.Epoch) {
			servers = append(servers, server)
		}
	}
	for i, server := range servers {
		for _, other := range servers[:i] {
			if err := g.compareServers(other, server); err != nil {
				return err
			}
		}
	}
	return cmp.Or(g.checkColdStarts(), g.checkConfirmingPeers())
}

// compareServers returns an ErrDiverged that names the shard in which a and b differ. It also compares their other
// shards, unless an operator has named one. A copy's commits look like later ones in a shard that has been idle.
func (g *group) compareServers(a, b *ServerReport) error {
	first, second := a.findReplica(g.known.ID), b.findReplica(g.known.ID)
	if first.History.Compare(second.History) == RelationDiverged {
		return fmt.Errorf("%w: the commits at %s contradict those at %s", ErrDiverged, a.Address, b.Address)
	}
	if slices.Contains(g.authority.Named, a.NodeID) || slices.Contains(g.authority.Named, b.NodeID) {
		return nil
	}
	for _, report := range a.Replicas {
		other := b.findReplica(report.Membership.ID)
		if other == nil || report.Condition != ConditionIntact || other.Condition != ConditionIntact || report.History.Compare(other.History) != RelationDiverged {
			continue
		}
		// Only the server that has accepted the loss can be a copy, and it has no log of this shard.
		isExplained := report.History.WasAbandonedBy(other.History) && second.Log.GetLast().Index == 0 ||
			other.History.WasAbandonedBy(report.History) && first.Log.GetLast().Index == 0
		if !isExplained {
			return fmt.Errorf("%w: in shard %d, the commits at %s contradict those at %s", ErrDiverged, report.Membership.ID, a.Address, b.Address)
		}
	}
	return cmp.Or(first.checkConflict(a.Address, second), second.checkConflict(b.Address, first))
}
