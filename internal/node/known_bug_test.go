package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each test passes only while its bug exists. README.md lists them under "Known issues".

func TestKnownBugInitializeThroughEmptySeedsOfAStoppedClusterCreatesAnother(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.seeds = c.seeds[:1]
		c.bootstrap(3)
		original := c.getStatus().ClusterID
		c.servers[1].Kill()
		c.servers[2].Kill()
		c.restartEmpty(c.servers[0], c.seeds...)
		result, err := c.initializeThrough(c.seeds...)
		require.NoError(t, err)
		require.NotEqual(t, original, result.ClusterID)
	})
}

func TestKnownBugOneRunningSeedBesideSilentAliasesIsNotEnough(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.servers[0].Kill()
		// No lookup shows that the first entry was a forwarded port of the dead server.
		_, err := c.getStatusThrough("forwarded-0", "server-1")
		require.ErrorContains(t, err, "no answer from [forwarded-0]")
	})
}
