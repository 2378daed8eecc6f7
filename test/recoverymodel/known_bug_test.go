package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The steps are expected to fail. Once they pass, propertyChildRows belongs to reachability.
// See journal/bug-lost-child-ignores-its-parents-rows.md.
func TestKnownBugLostChildIgnoresItsParentsRows(t *testing.T) {
	c := weakenedCase{"known_lost_child", noWeakening, fourSplitWalks, propertyChildRows}
	trace := c.loadTrace(t)
	taken, violated := c.replayTrace(noWeakening, trace)
	require.Equal(t, trace, formatTrace(taken), "every step must be enabled")
	require.Equal(t, propertyChildRows, violated)
}
