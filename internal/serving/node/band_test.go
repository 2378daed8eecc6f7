package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimestampBandSurvivesPowerLoss(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		require.NoError(t, c.awaitError(func(done func(error)) { c.metadata.SetTimestampBand(3, done) }))
		for _, s := range c.servers {
			s.LosePower()
			c.start(s)
		}
		require.EqualValues(t, 3, c.getTimestamp().GetBand())
	})
}
