package raftlog

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Such errors may strike every server at once, so they must not be recorded as damage.
func TestIntermittentReadErrorsDuringRecoveryLoseNothing(t *testing.T) {
	n := newNodeWithEntries(t, 20)
	expected, refusalCount := readAllEntries(t, n.log.OpenGroup(newGroupID(1))), 0
	for range 100 {
		n.host.Kill()
		n.host.FailReads(0.3, time.Hour)
		err := n.open()
		n.host.FailReads(0, 0)
		if err != nil {
			refusalCount++
			continue
		}
		require.NoError(t, n.log.OpenGroup(newGroupID(1)).CheckRecoverable(0))
		require.Equal(t, expected, readAllEntries(t, n.log.OpenGroup(newGroupID(1))))
	}
	require.Positive(t, refusalCount)
	require.Less(t, refusalCount, 100)
}

func TestUnreadableLogIsNotReportedAsCorrupt(t *testing.T) {
	n := newNodeWithEntries(t, 20)
	n.host.Kill()
	n.host.FailReads(1, time.Hour)
	err := n.open()
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, ErrCorrupt)
}
