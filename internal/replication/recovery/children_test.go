package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestAcceptedLossCreatesALostDescendantOnceFromItsNearestAncestor(t *testing.T) {
	const parentID, childID, descendantID = dataShardID, dataShardID + 1, dataShardID + 2
	grandchildRange, siblingRange := keyspace.Range{Start: 15, End: 20}, keyspace.Range{Start: 5, End: 10}
	for name, test := range map[string]struct {
		descendantRange keyspace.Range
		changeChild     func(older, newer *ReplicaReport)
		expectedCreator keyspace.ShardID
	}{
		"child from before its split": {grandchildRange, func(_, _ *ReplicaReport) {}, childID},
		"incomplete child":            {grandchildRange, func(older, newer *ReplicaReport) { older.MarkIncomplete(); newer.MarkIncomplete() }, childID},
		"child from after its split": {grandchildRange, func(_, newer *ReplicaReport) {
			newer.CommittedRange.End, newer.Membership.Range.End = grandchildRange.Start, grandchildRange.Start
			newer.Membership.Epoch, newer.Membership.Entry, newer.Commit = 3, newer.Log.GetLast(), newer.Log.GetLast()
		}, parentID},
		"superseded log from before its split": {grandchildRange, func(older, newer *ReplicaReport) {
			older.Log.TermEnds = []EntryID{{Index: 6, Term: 2}}
			newer.CommittedRange.End, newer.Membership.Range.End = grandchildRange.Start, grandchildRange.Start
			newer.Membership.Epoch, newer.Membership.Entry, newer.Commit = 3, newer.Log.GetLast(), newer.Log.GetLast()
		}, parentID},
		"damaged child": {grandchildRange, func(older, newer *ReplicaReport) {
			older.Condition, newer.Condition = ConditionDamaged, ConditionDamaged
		}, parentID},
		"sibling": {siblingRange, func(_, _ *ReplicaReport) {}, parentID},
	} {
		t.Run(name, func(t *testing.T) {
			parent, child := newState(parentID, replicaA, replicaB), newState(childID, replicaB, replicaC, replicaD)
			child.Membership.Range = childRange
			survey := &Survey{
				Directory: &Directory{Shards: []keyspace.Descriptor{{ID: descendantID, Range: test.descendantRange, Epoch: 3}}},
				Servers: []ServerReport{
					newServerReport(replicaA, ConditionIntact, parent), newErasedReport(replicaB),
					newServerReport(replicaC, ConditionIntact, child), newServerReport(replicaD, ConditionIntact, child),
				},
			}
			older, newer := &survey.Servers[2].Replicas[0], &survey.Servers[3].Replicas[0]
			newer.Log.TermEnds = []EntryID{{Index: 9, Term: 1}}
			test.changeChild(older, newer)
			var creators []keyspace.ShardID
			for _, shard := range []keyspace.ShardID{parentID, childID} {
				plan, err := NewPlan(shard, survey, Authority{IsOperator: true, AcceptsLoss: true})
				if shard == parentID || newer.Condition != ConditionDamaged {
					require.NoError(t, err)
				}
				for _, split := range plan.Force.Splits {
					if split.Child.ID == descendantID {
						require.Equal(t, test.descendantRange, split.Child.Range)
						creators = append(creators, shard)
					}
				}
			}
			require.Equal(t, []keyspace.ShardID{test.expectedCreator}, creators)
		})
	}
}
