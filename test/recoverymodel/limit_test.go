package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is a limit of docs/guarantees.md: the scenario has no gateway and no commit record, so nothing has any trace of the
// lost commit. See journal/bugs/bug-declaration-beside-old-copy-loses-orders.md.
func TestLimitDeclarationBesideOldCopyLosesACommit(t *testing.T) {
	c := weakenedCase{"known_old_and_declared", noWeakening, oldAndDeclared.limitTerm(3), propertyR1}
	trace := c.loadTrace(t)
	taken, violated := c.replayTrace(noWeakening, trace)
	require.Equal(t, trace, formatTrace(taken), "every step must be enabled")
	require.Equal(t, c.checked, violated)
}
