package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestHistoryWithAnyColdStartAfterTheForkWasNotOnlyAbandoned(t *testing.T) {
	newHistory := func(termEnds ...EntryID) History { return History{Log: Log{TermEnds: termEnds}} }
	common, elected := EntryID{Index: 5, Term: 2}, EntryID{Index: 8, Term: 3}
	recovered := newHistory(common, EntryID{Index: 7, Term: 2 + keyspace.UnseenTermCount})
	require.True(t, newHistory(common, elected).WasAbandonedBy(recovered))
	require.False(t, newHistory(common, elected, EntryID{Index: 9, Term: 3 + ColdStartTermSkip}).WasAbandonedBy(recovered))
	require.False(t, recovered.WasAbandonedBy(newHistory(common, elected)))
}
