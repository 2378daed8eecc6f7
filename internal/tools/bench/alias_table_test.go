package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAliasTableDrawsInProportionToItsWeights(t *testing.T) {
	const drawCount = 1_000_000
	weights := []float64{50, 0, 25, 1, 14, 10}
	table, source, counts := newAliasTable(weights), random(1), make([]float64, len(weights))
	for range drawCount {
		counts[table.drawIndex(&source)]++
	}
	require.Zero(t, counts[1])
	for index, weight := range weights {
		require.InDelta(t, weight, 100*counts[index]/drawCount, 0.2, "index %d", index)
	}
}
