package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStatusNamesRangesWithoutAShard(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		require.Error(t, c.loseUnlistedChildren())
		c.waitUntilHealthy()
		c.RunFor(12 * time.Second)
		require.NotEmpty(t, c.listMissingRanges())
		require.Subset(t, c.getStatus().MissingRanges, c.listMissingRanges())
	})
}
