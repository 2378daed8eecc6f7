package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

const forcedTerm = 3 + recovery.UnseenTermCount

// reclaimScenario has shard 2 with the keys below 8. Every shard has its voters, so overrulesQuorum defers none.
type reclaimScenario struct{ copyScenario }

func newReclaimScenario(t *testing.T) reclaimScenario {
	s := reclaimScenario{newCopyScenario(t)}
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

// reportSplit sends the report of shard 2's leader after a split in forcedTerm, which has created shard 4.
func (s reclaimScenario) reportSplit() {
	parent, child := s.own, s.own
	parent.Range, parent.Epoch = lowerRange, 7
	child.ID, child.Range, child.Epoch = 4, upperRange, 7
	status := replica.Status{
		Descriptor: parent, Term: forcedTerm, DescriptorTerm: forcedTerm,
		Child: &recovery.Membership{Descriptor: child, Entry: recovery.EntryID{Index: 9, Term: forcedTerm}},
	}
	s.sendHeartbeat("a", []replicaReport{{ShardID: 2, Leadership: newLeadershipReport(status)}})
}

// The directory has lost shard 3 and its accepted loss, so the parent's forced term does not exceed that shard's.
func TestGivenUpChildWithAnAcceptedLossIsNotListedDuringASplit(t *testing.T) {
	for _, givenUp := range []keyspace.Range{upperRange, {Start: 6, End: 8}} {
		s := newReclaimScenario(t)
		s.reportShard("a", 2, wholeRange, 6, forcedTerm)
		s.reportSplit()
		s.reportShard("c", 3, givenUp, 9, forcedTerm+5)
		s.reportShard("b", 4, upperRange, 7, forcedTerm+1)
		s.mergeDeferredLeaderships()
		require.Equal(t, rangeByShard{2: lowerRange, 4: upperRange}, s.listRanges())
		require.EqualValues(t, "b", s.state.findShard(4).Leader)
		require.Equal(t, reclamation{upperRange, forcedTerm}, s.state.findShard(4).Reclaimed)
	}
}

// Release 838b2c3 has listed shard 3, which serves its keys. A split that was under way at the upgrade lists no second owner.
func TestParentsReportListsNoChildOverAListedShard(t *testing.T) {
	s := newReclaimScenario(t)
	listed := s.own
	listed.ID, listed.Range = 3, upperRange
	s.state.mergeShard(shardRecord{Route: keyspace.Route{Descriptor: s.own, Leader: "a"}, Term: forcedTerm})
	s.state.mergeShard(shardRecord{Route: keyspace.Route{Descriptor: listed, Leader: "b"}, Term: 5})
	s.reportSplit()
	require.Equal(t, rangeByShard{2: lowerRange, 3: upperRange}, s.listRanges())
}

// Release 838b2c3 has listed the given-up grandchild 3 beside the oversized shard 2. The test reports each planned split.
func TestSplitUnlistsNoShardThatAnEarlierReleaseListed(t *testing.T) {
	s := newReclaimScenario(t)
	listed := s.own
	listed.ID, listed.Range = 3, keyspace.Range{Start: 6, End: 8}
	s.state.mergeShard(shardRecord{Route: keyspace.Route{Descriptor: s.own, Leader: "a"}, Term: forcedTerm})
	s.state.mergeShard(shardRecord{Route: keyspace.Route{Descriptor: listed, Leader: "b"}, Term: 5})
	listSplitPositions := func(shards ...keyspace.Descriptor) (positions []keyspace.Position) {
		cluster := placement.Cluster{SplitSizeBytes: 1, Shards: []placement.Shard{{Descriptor: s.own, Leader: "a", SizeBytes: 2}}}
		for _, member := range s.own.Replicas {
			cluster.Nodes = append(cluster.Nodes, placement.Node{ID: member.NodeID, Address: member.Address, Health: placement.Stable})
		}
		for _, shard := range shards {
			cluster.Shards = append(cluster.Shards, placement.Shard{Descriptor: shard})
		}
		for _, step := range placement.Plan(cluster) {
			if step.Kind == replica.Split {
				positions = append(positions, step.SplitPosition)
			}
		}
		return positions
	}
	require.Equal(t, []keyspace.Position{upperRange.Start}, listSplitPositions())
	for range listSplitPositions(listed) {
		s.reportSplit()
		s.reportShard("b", 4, upperRange, 7, forcedTerm+1)
	}
	require.Equal(t, rangeByShard{2: wholeRange, 3: listed.Range}, s.listRanges())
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

// It passes only while the bug exists. The directory is from before both of the parent's splits, and its report names only the
// later child, shard 4. The given-up shard 3 has had an accepted loss of its own, and reports before the earlier child, shard 5.
func TestKnownBugGivenUpChildIsListedAfterTheDirectoryLosesSeveralSplits(t *testing.T) {
	s := newReclaimScenario(t)
	laterChildRange, earlierChildRange := keyspace.Range{Start: 4, End: 6}, keyspace.Range{Start: 6, End: 8}
	s.reportShard("a", 2, wholeRange, 6, forcedTerm)
	parent, child := s.own, s.own
	parent.Range, parent.Epoch = lowerRange, 8
	child.ID, child.Range, child.Epoch = 4, laterChildRange, 8
	s.sendHeartbeat("a", []replicaReport{{ShardID: 2, Leadership: newLeadershipReport(replica.Status{
		Descriptor: parent, Term: forcedTerm, DescriptorTerm: forcedTerm,
		Child: &recovery.Membership{Descriptor: child, Entry: recovery.EntryID{Index: 10, Term: forcedTerm}},
	})}})
	s.reportShard("c", 3, earlierChildRange, 9, forcedTerm+5)
	s.reportShard("b", 5, earlierChildRange, 7, forcedTerm+1)
	s.mergeDeferredLeaderships()
	require.Equal(t, rangeByShard{2: lowerRange, 4: laterChildRange, 3: earlierChildRange}, s.listRanges())
}
