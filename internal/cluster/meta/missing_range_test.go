package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestRangeIsMissingOnlyOnceItHasBeenUnlistedForLongerThanASplit(t *testing.T) {
	simulator := simenv.New(1, simenv.Config{})
	l := &leader{runtime: simulator.AddHost("leader").Start(), config: &Config{}, state: newState(3)}
	l.config.setDefaults()
	runTicks := func(count int) []keyspace.Range {
		for range count {
			simulator.RunFor(time.Second)
			l.lastTickAt = l.runtime.Now()
			l.observeUnlistedRanges()
		}
		return l.listMissingRanges()
	}
	require.Empty(t, runTicks(20))
	// The last shard's child would end its table.
	parent := &l.state.Shards[len(l.state.Shards)-1].Range
	child := keyspace.Range{Start: (parent.Start + parent.End) / 2, End: parent.End}
	for range 3 {
		parent.End = child.Start
		require.Empty(t, runTicks(9))
		parent.End = child.End
		require.Empty(t, runTicks(1))
	}
	parent.End = child.Start
	require.Equal(t, []keyspace.Range{child}, runTicks(12))
	parent.End = child.End
	require.Empty(t, runTicks(1))
}
