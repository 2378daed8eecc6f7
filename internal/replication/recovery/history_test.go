package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// buildHistory returns the history whose entry at index i+1 has terms[i].
func buildHistory(terms ...uint64) History {
	history := History{Log: Log{Start: EntryID{Index: 1, Term: terms[0]}}}
	for i, term := range terms[1:] {
		history = history.Extend(Log{Start: history.GetLast(), TermEnds: []EntryID{{Index: uint64(i + 2), Term: term}}})
	}
	return history
}

// listContinuations returns prefix followed by every ascending sequence of up to length terms.
func listContinuations(prefix, terms []uint64, length int) [][]uint64 {
	logs := [][]uint64{prefix}
	for _, term := range terms {
		if length > 0 && term >= prefix[len(prefix)-1] {
			logs = append(logs, listContinuations(append(slices.Clone(prefix), term), terms, length-1)...)
		}
	}
	return logs
}

// The original continues in the odd terms, and the copy in the even ones.
func TestCompareNeverTakesACopyForAContinuation(t *testing.T) {
	for _, shared := range listContinuations([]uint64{1}, []uint64{1, 3}, 2) {
		for _, a := range listContinuations(shared, []uint64{1, 3, 5, 7}, 3) {
			for _, b := range listContinuations(shared, []uint64{4, 6, 8}, 3) {
				length := min(len(a), len(b))
				expected := RelationDiverged
				if slices.Equal(a[:length], b[:length]) {
					expected = RelationConsistent
				}
				first, second := buildHistory(a...), buildHistory(b...)
				require.Equal(t, expected, first.Compare(second), "%v and %v", a, b)
				require.Equal(t, buildHistory(b[:length]...), second.TruncateAfter(uint64(length)))
				for termCount := range 3 {
					require.Contains(t, []Relation{expected, RelationUnknown}, first.Compare(second.TrimTerms(termCount)), "%v and %d terms of %v", a, termCount, b)
				}
			}
		}
	}
}

func TestPlanChoosesNoLogAmongTwoHistories(t *testing.T) {
	voters := []keyspace.Replica{{ID: 1, NodeID: 1, Address: "a"}, {ID: 2, NodeID: 2, Address: "b"}, {ID: 3, NodeID: 3, Address: "c"}}
	known := Membership{Descriptor: keyspace.Descriptor{ID: 2, Epoch: 1, Replicas: voters, NextReplicaID: 4}, Entry: EntryID{Index: 1, Term: 1}}
	planRecovery := func(histories ...History) error {
		survey := &Survey{Directory: &Directory{}}
		for i, history := range histories {
			survey.Servers = append(survey.Servers, ServerReport{Address: voters[i].Address, NodeID: voters[i].NodeID, Replicas: []ReplicaReport{{
				ID: voters[i].ID, Condition: ConditionIntact, History: history,
				State: State{Log: Log{Start: history.GetLast()}, Commit: history.GetLast(), Membership: known},
			}}})
		}
		_, err := NewPlan(known.ID, survey, Authority{IsOperator: true, Named: []keyspace.NodeID{3}})
		return err
	}
	require.NoError(t, planRecovery(buildHistory(1, 3), buildHistory(1, 3, 4)))
	require.ErrorIs(t, planRecovery(buildHistory(1, 3), buildHistory(1, 4, 4)), ErrDiverged)
}
