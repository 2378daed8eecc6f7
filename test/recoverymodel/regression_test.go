package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A long walk found these steps. Two recoveries force different entries in one term, and a
// third took the one that its survivor lacks for a truncated entry of the survivor's log.
func TestTruncatedLogHidesNoConflictingCommit(t *testing.T) {
	c := weakenedCase{"forced_twice_in_one_term", noWeakening, fourDamageWalks.useMetadataGroup(), propertyR4}
	taken, violated := c.replayTrace(noWeakening, c.loadTrace(t))
	require.Greater(t, len(taken), 90, "the steps before the last recovery must be enabled")
	require.Zero(t, violated)
}
