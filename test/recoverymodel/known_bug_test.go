package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The steps are expected to fail: the model has no gateway, and no server has any trace of the lost commit.
// See journal/bugs/bug-declaration-beside-old-copy-loses-orders.md.
func TestKnownBugDeclarationBesideOldCopyLosesACommit(t *testing.T) {
	c := weakenedCase{"known_old_and_declared", noWeakening, oldAndDeclared.limitTerm(3), propertyR1}
	c.requireKnownViolation(t)
}

func (c weakenedCase) requireKnownViolation(t *testing.T) {
	t.Helper()
	trace := c.loadTrace(t)
	taken, violated := c.replayTrace(noWeakening, trace)
	require.Equal(t, trace, formatTrace(taken), "every step must be enabled")
	require.Equal(t, c.checked, violated)
}
