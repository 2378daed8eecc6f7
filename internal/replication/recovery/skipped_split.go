package recovery

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// HasAppliedEarlierCommits reports whether applied follows every entry that had committed when the replica rejoined.
// No earlier process can then have had a shard that is split from the range at applied.
func (r *Rejoin) HasAppliedEarlierCommits(applied EntryID) bool {
	return r.Stage != StageWaiting && applied.Index > 0 && CompareEntries(applied, chooseNewer(r.Floor, r.InitialCommit)) >= 0
}

// hasSkippedSplit reports whether voter has never existed: the process of its server is older than the group, and has neither
// the replica nor its tombstone. A disk alone shows nothing, because a copy from before the split looks the same.
func (g *group) hasSkippedSplit(voter keyspace.Replica) bool {
	server := g.survey.findServer(voter.Address)
	return server != nil && server.NodeID == voter.NodeID && server.findReplica(g.shard) == nil && g.isLost(voter) &&
		slices.ContainsFunc(server.UnsplitRanges, func(keys keyspace.Range) bool { return isSplitFrom(g.known.Range, keys) })
}

// listLostVoters returns the missing voters whose acknowledgements may have counted toward a commit.
func (g *group) listLostVoters() []keyspace.Replica {
	return slices.DeleteFunc(slices.Clone(g.missing), g.hasSkippedSplit)
}
