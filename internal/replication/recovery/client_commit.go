package recovery

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// A client commit is a log entry with which a shard has acknowledged a router's write. After a rollback
// of the shard's disks, only that router knows of it, until the replicas have stored its report (R4).

// LacksClientCommit reports whether a replica with log and history is without commit, and no operator has accepted that loss.
func LacksClientCommit(log Log, history History, commit EntryID) bool {
	isLossAccepted := log.GetLast().Term >= commit.Term+keyspace.UnseenTermCount/2
	return !isLossAccepted && (!log.Contains(commit) || history.Excludes(commit))
}

// AddClientCommit returns commits with the newest entry of each term, and reports whether commit has changed them. It does not modify commits.
func AddClientCommit(commits []EntryID, commit EntryID) (merged []EntryID, isChanged bool) {
	if slices.ContainsFunc(commits, func(stored EntryID) bool { return stored.Term == commit.Term && stored.Index >= commit.Index }) {
		return commits, false
	}
	return append(slices.DeleteFunc(slices.Clone(commits), func(stored EntryID) bool { return stored.Term == commit.Term }), commit), true
}

// IsCopyOf reports whether h began with a cold start at an entry after which the same leader of original committed more. Then h has run on
// a copy of original's disks. Any later term of original proves nothing, because a rollback continues with one too, be it a forced entry's.
func (h History) IsCopyOf(original History) bool {
	index, isFound := h.FindCommonIndex(original.Log)
	forkTerm := h.getEntry(index).Term
	if !isFound || original.getEntry(index+1).Term != forkTerm {
		return false
	}
	// A copy without one of the disks begins with a forced entry, which is alone in its term.
	first, second := h.getEntry(index+1), h.getEntry(index+2)
	isColdStart := func(skip uint64) bool { return skip >= ColdStartTermSkip && skip < keyspace.UnseenTermCount }
	return first.Index != 0 && isColdStart(first.Term-forkTerm) || second.Index != 0 && isColdStart(second.Term-first.Term)
}

// listClientCommits returns the commits that any replica of shard has stored.
func (s *Survey) listClientCommits(shard keyspace.ShardID) (commits []EntryID) {
	for i := range s.Servers {
		if report := s.Servers[i].findReplica(shard); report != nil {
			commits = append(commits, report.ClientCommits...)
		}
	}
	return commits
}

// checkClientCommits returns an ErrCommitsMissing if the log of source lacks a stored client commit.
func (g *group) checkClientCommits(source Member) error {
	for _, commit := range g.survey.listClientCommits(g.shard) {
		if LacksClientCommit(source.Report.Log, source.Report.History, commit) {
			return fmt.Errorf("%w: a gateway has confirmed a commit in term %d at index %d", ErrCommitsMissing, commit.Term, commit.Index)
		}
	}
	return nil
}
