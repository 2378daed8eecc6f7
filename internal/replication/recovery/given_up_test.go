package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHistoryWithAnyColdStartAfterTheForkWasNotOnlyGivenUp(t *testing.T) {
	newHistory := func(termEnds ...EntryID) History { return History{Log: Log{TermEnds: termEnds}} }
	common, elected := EntryID{Index: 5, Term: 2}, EntryID{Index: 8, Term: 3}
	recovered := newHistory(common, EntryID{Index: 7, Term: 2 + UnseenTermCount})
	require.True(t, newHistory(common, elected).WasGivenUpBy(recovered))
	require.False(t, newHistory(common, elected, EntryID{Index: 9, Term: 3 + ColdStartTermSkip}).WasGivenUpBy(recovered))
	require.False(t, recovered.WasGivenUpBy(newHistory(common, elected)))
}
