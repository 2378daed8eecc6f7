package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/recovery"
)

const forcedTerm = 3 + recovery.UnseenTermCount

// reclaimScenario has shard 2 with the keys below 8. Every shard has its voters, so overrulesQuorum defers none.
type reclaimScenario struct{ copyScenario }

func newReclaimScenario(t *testing.T) reclaimScenario {
	s := reclaimScenario{newCopyScenario(t)}
	s.state.Versions.Cluster = keyspace.ClusterVersion3
	return s
}

// reportShard sends the report of a leader whose descriptor is from its own term.
func (s reclaimScenario) reportShard(from keyspace.Address, id keyspace.ShardID, keys keyspace.Range, epoch, term uint64) {
	descriptor := s.own
	descriptor.ID, descriptor.Range, descriptor.Epoch = id, keys, epoch
	s.sendHeartbeat(from, []replicaReport{{ShardID: id, Leadership: &leadershipReport{Descriptor: descriptor, Term: term, DescriptorTerm: term}}})
}

func (s reclaimScenario) listRanges() map[keyspace.ShardID]keyspace.Range {
	ranges := map[keyspace.ShardID]keyspace.Range{}
	for _, shard := range s.state.Shards {
		ranges[shard.ID] = shard.Range
	}
	return ranges
}

var wholeRange, lowerRange, upperRange = keyspace.Range{End: 8}, keyspace.Range{End: 4}, keyspace.Range{Start: 4, End: 8}

type rangeByShard = map[keyspace.ShardID]keyspace.Range

// Shard 3 is the given-up child. It reports before the parent does, after it, and between the reports of the parent's next split.
func TestDirectoryListsNoGivenUpChild(t *testing.T) {
	s := newReclaimScenario(t)
	s.reportShard("c", 3, upperRange, 9, 5)
	s.reportShard("a", 2, wholeRange, 6, forcedTerm)
	require.Equal(t, rangeByShard{2: wholeRange}, s.listRanges())
	require.Equal(t, s.state.DirectoryVersion, s.state.getDirectoryChanges(s.state.DirectoryVersion).ReclaimVersion)
	require.EqualValues(t, forcedTerm, s.state.getReclaimedTerm())

	s.reportShard("c", 3, upperRange, 9, 6)
	require.Equal(t, rangeByShard{2: wholeRange}, s.listRanges())
	s.reportShard("a", 2, lowerRange, 7, forcedTerm)
	s.sendHeartbeat("c", nil)
	require.Equal(t, rangeByShard{2: lowerRange}, s.listRanges())
	s.reportShard("b", 4, upperRange, 7, forcedTerm+1)
	s.sendHeartbeat("c", nil)
	require.Equal(t, rangeByShard{2: lowerRange, 4: upperRange}, s.listRanges())
}

func TestDirectoryIgnoresTheGivenUpHistoryOfAListedShard(t *testing.T) {
	s := newReclaimScenario(t)
	s.reportShard("a", 2, wholeRange, 6, forcedTerm)
	s.reportShard("c", 2, lowerRange, 20, 5)
	require.Equal(t, rangeByShard{2: wholeRange}, s.listRanges())
}

// A child's own accepted loss gives it as high a term as a later child has.
func TestChildOfAShardWithAnAcceptedLossAwaitsItsParentsReport(t *testing.T) {
	s := newReclaimScenario(t)
	s.reportShard("a", 2, wholeRange, 6, forcedTerm)
	s.reportShard("b", 4, upperRange, 7, forcedTerm+1)
	require.Equal(t, rangeByShard{2: wholeRange}, s.listRanges())
	s.reportShard("a", 2, lowerRange, 7, forcedTerm)
	s.mergeDeferredLeaderships()
	require.Equal(t, rangeByShard{2: lowerRange, 4: upperRange}, s.listRanges())
}

func TestOrdinaryChildIsListedBeforeItsParentReports(t *testing.T) {
	s := newReclaimScenario(t)
	s.reportShard("b", 3, upperRange, 6, 3)
	require.Equal(t, rangeByShard{2: wholeRange, 3: upperRange}, s.listRanges())
	require.Zero(t, s.state.ReclaimVersion)

	// Old copies of the parent have split at the same position again.
	s.reportShard("c", 4, upperRange, 6, 3)
	require.Equal(t, rangeByShard{2: wholeRange, 3: upperRange}, s.listRanges())
}

// The second loss continues the parent from a disk that has the split, so the child that the first one gave up is needed.
func TestLaterAcceptedLossReplacesAReclamation(t *testing.T) {
	s := newReclaimScenario(t)
	s.reportShard("a", 2, wholeRange, 6, forcedTerm)
	s.reportShard("c", 3, upperRange, 9, 5)
	s.reportShard("b", 2, lowerRange, 10, s.state.getReclaimedTerm()+recovery.UnseenTermCount)
	s.sendHeartbeat("c", nil)
	require.Equal(t, rangeByShard{2: lowerRange, 3: upperRange}, s.listRanges())
}

// It passes only while the bug exists. README.md lists it under "Known issues". The directory has
// lost shard 3 and its accepted loss, so the parent's forced term does not exceed that shard's.
func TestKnownBugGivenUpChildWithAnAcceptedLossIsListedDuringASplit(t *testing.T) {
	s := newReclaimScenario(t)
	s.reportShard("a", 2, wholeRange, 6, forcedTerm)
	s.reportShard("a", 2, lowerRange, 7, forcedTerm)
	s.reportShard("c", 3, upperRange, 9, forcedTerm+5)
	s.reportShard("b", 4, upperRange, 7, forcedTerm+1)
	require.Equal(t, rangeByShard{2: lowerRange, 3: upperRange}, s.listRanges())
}

// It passes only while the bug exists. Release 838b2c3 has listed the given-up shard 3 beside its parent, and on other servers.
func TestKnownBugChildThatAnEarlierReleaseListedBesideItsParentStopsPlacement(t *testing.T) {
	s := newReclaimScenario(t)
	child := s.copied
	child.ID, child.Range = 3, upperRange
	s.state.mergeShard(shardRecord{Route: keyspace.Route{Descriptor: s.own, Leader: "a"}, Term: forcedTerm})
	s.state.mergeShard(shardRecord{Route: keyspace.Route{Descriptor: child, Leader: "c"}, Term: 5})
	s.reportShard("a", 2, wholeRange, 5, forcedTerm+1)
	require.EqualValues(t, forcedTerm, s.state.findShard(2).Term, "the directory has taken the parent's new leader")
	require.True(t, s.sessions["a"].hasDeferredShard)
}

// It passes only while the bug exists. The directory is from before the split, and the parent has no leader that could report it.
func TestKnownBugIntactChildOfASilentParentWithAnAcceptedLossStaysUnlisted(t *testing.T) {
	s := newReclaimScenario(t)
	s.reportShard("a", 2, wholeRange, 6, forcedTerm)
	s.sendHeartbeat("a", nil)
	s.reportShard("b", 4, upperRange, 7, forcedTerm+1)
	s.mergeDeferredLeaderships()
	require.Equal(t, rangeByShard{2: wholeRange}, s.listRanges())
}
