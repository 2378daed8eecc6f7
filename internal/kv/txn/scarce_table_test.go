package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestScarceKeysGrowUpToTheirLimit(t *testing.T) {
	var known scarceKeys
	newKey := func(number int) *mutations {
		const step = 24 // Several positions then have the same first slot.
		return &mutations{keys: []keySummary{{position: keyspace.Position(step * number), mayExhaust: true}}}
	}
	for number := range maxScarceKeyCount {
		require.Nil(t, known.find(newKey(number), 0))
		known.markExhausted(newKey(number), 0, 0)
	}
	for number := range maxScarceKeyCount {
		require.True(t, known.find(newKey(number), 0).isScarce(0))
	}
	known.markExhausted(newKey(maxScarceKeyCount), 0, 0)
	require.Nil(t, known.find(newKey(0), 0))
	require.Equal(t, 1, known.count)
	require.Len(t, known.slots, 2*maxScarceKeyCount)
}
