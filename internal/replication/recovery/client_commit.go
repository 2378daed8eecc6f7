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

// IsCopyOf reports whether h began with a cold start at an entry from which original continued without one. Then h has
// run on a copy of original's disks. After a rollback it is the other way around, or both continue with a cold start.
func (h History) IsCopyOf(original History) bool {
	index, _ := h.FindCommonIndex(original.Log)
	next := original.getEntry(index + 1)
	return h.MayBeCopyOf(original) && next.Index != 0 && next.Term-original.getEntry(index).Term < ColdStartTermSkip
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
