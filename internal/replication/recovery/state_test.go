package recovery

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// summarizeEntries returns the Log of entries, of which the first truncatedCount have been truncated.
func summarizeEntries(entries []EntryID, truncatedCount int) Log {
	log := Log{Start: entries[truncatedCount-1]}
	for i := truncatedCount; i < len(entries); i++ {
		if i == len(entries)-1 || entries[i+1].Term != entries[i].Term {
			log.TermEnds = append(log.TermEnds, entries[i])
		}
	}
	return log
}

// generateLogs returns two logs that Raft could have written: the entries of a term form one sequence.
func generateLogs(random *rand.Rand) (logs [2][]EntryID) {
	logs = [2][]EntryID{{{Index: 1, Term: 1}}, {{Index: 1, Term: 1}}}
	for term := range 1 + random.Uint64N(5) {
		leader := random.IntN(2)
		for range random.IntN(4) {
			logs[leader] = append(logs[leader], EntryID{Index: uint64(len(logs[leader]) + 1), Term: term + 1})
		}
		if random.IntN(2) == 0 {
			logs[1-leader] = slices.Clone(logs[leader][:1+random.IntN(len(logs[leader]))])
		}
	}
	return logs
}

func TestLogMatchesAListOfEntries(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		entries := generateLogs(random)
		ownCount, sourceCount := 1+random.IntN(len(entries[0])), 1+random.IntN(len(entries[1]))
		own, source := summarizeEntries(entries[0], ownCount), summarizeEntries(entries[1], sourceCount)
		require.Equal(t, entries[0][len(entries[0])-1], own.GetLast(), "seed %d", seed)

		var expectedIndex uint64
		for _, entry := range slices.Concat(entries[:]...) {
			// Below its start a log knows only that no term was higher.
			isExpected := slices.Contains(entries[0], entry) || entry.Index < own.Start.Index && entry.Term <= own.Start.Term
			require.Equal(t, isExpected, own.Contains(entry), "seed %d: entry %v in %v", seed, entry, own)
			if slices.Contains(entries[0][ownCount-1:], entry) && slices.Contains(entries[1][sourceCount-1:], entry) {
				expectedIndex = max(expectedIndex, entry.Index)
			}
		}
		index, isFound := own.FindCommonIndex(source)
		require.Equal(t, expectedIndex, index, "seed %d: %v and %v", seed, own, source)
		require.Equal(t, expectedIndex > 0, isFound, "seed %d", seed)
	}
}

func TestEmptyLogHasOnlyTheZeroEntry(t *testing.T) {
	first := EntryID{Index: 1, Term: 1}
	assert.True(t, Log{}.Contains(EntryID{}))
	assert.True(t, Log{Start: first}.Contains(EntryID{}))
	assert.False(t, Log{}.Contains(first))
	_, isFound := Log{}.FindCommonIndex(Log{Start: first})
	assert.False(t, isFound)
}
