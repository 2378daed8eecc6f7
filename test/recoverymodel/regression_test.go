package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// A long walk found these steps. Two recoveries force different entries in one term, and a
// third took the one that its survivor lacks for a truncated entry of the survivor's log.
func TestTruncatedLogHidesNoConflictingCommit(t *testing.T) {
	c := weakenedCase{"forced_twice_in_one_term", noWeakening, fourDamageWalks.useMetadataGroup(), propertyR4}
	taken, violated := c.replayTrace(noWeakening, c.loadTrace(t))
	require.Greater(t, len(taken), 90, "the steps before the last recovery must be enabled")
	require.Zero(t, violated)
}

// The damaged log of A ends with the removal of B, and has truncated an entry that C lacks.
func TestUncopyableLogAwaitsACommandThatKeepsEveryCommit(t *testing.T) {
	c := weakenedCase{"uncopyable_log", noWeakening, fourServers, safety | reachability}
	trace := c.loadTrace(t)
	taken, violated := c.replayTrace(noWeakening, trace)
	require.Equal(t, trace, formatTrace(taken), "every step must be enabled")
	require.Zero(t, violated)

	m := newModel(c.scenario, noWeakening, c.checked)
	for _, next := range taken {
		m.takeStep(next)
	}
	automatic := m.newRun(&m.groups[parentGroup], m.getServers(), false, 0)
	_, err := m.planRun(&automatic, true)
	require.ErrorIs(t, err, recovery.ErrCommitsMissing)
	require.True(t, m.commitAll(m.getServers(), m.recoverByCommand))
}

// B has replaced A and C, and its disk is erased. Only A, which has not heard of that, has a store.
func TestCommandContinuesFromARemovedReplica(t *testing.T) {
	c := weakenedCase{"only_removed_replica_remains", noWeakening, removedSurvivor, damageSafety}
	trace := c.loadTrace(t)
	taken, violated := c.replayTrace(noWeakening, trace)
	require.Equal(t, trace, formatTrace(taken), "every step must be enabled")
	require.Zero(t, violated)

	m := newModel(c.scenario, noWeakening, c.checked)
	for _, next := range taken {
		m.takeStep(next)
	}
	require.True(t, m.reportsMissingCommits(&m.groups[parentGroup]))
	// The command comes first, because commitAll tells A of its removal. A tombstone sends no membership by itself.
	require.True(t, m.recoverByCommand(&m.groups[parentGroup], m.getServers()))
	require.True(t, m.commitAll(m.getServers(), nil))
	require.Zero(t, m.findViolations())
}

// Walks from seed 100000 on found these steps. In the first, D is stopped again after a restart, with the token that an earlier run
// has surveyed. In the second, A has forced a membership when it is declared lost, and B must refuse that although its epoch is higher.
func TestOverlappingCommandsKeepTheRules(t *testing.T) {
	for _, c := range []weakenedCase{
		{"token_of_a_later_process", noWeakening, fourVoterWalks, safety},
		{"declared_survivor_has_a_higher_epoch", noWeakening, fourDamageWalks, damageSafety},
	} {
		taken, violated := c.replayTrace(noWeakening, c.loadTrace(t))
		require.Greater(t, len(taken), 38, "%s: the steps of both runs must be enabled", c.name)
		require.Zero(t, violated, c.name)
	}
}

// A has forced a membership and died. B has the log before that entry, and D a later term of a deposed leader.
func TestAcceptedLossIgnoresALogThatAForcedEntrySuperseded(t *testing.T) {
	c := weakenedCase{"compares_only_last_entries", noWeakening, moveWalks.addColdStarts(), safety | reachability}
	trace := c.loadTrace(t)
	taken, violated := c.replayTrace(noWeakening, trace)
	require.Equal(t, trace, formatTrace(taken), "every step must be enabled")
	require.Zero(t, violated)

	m := newModel(c.scenario, noWeakening, c.checked)
	for _, next := range taken {
		m.takeStep(next)
	}
	g := &m.groups[parentGroup]
	commit := g.replicas[getServer("B")].commit
	require.True(t, m.commitAll(m.getServers()&^serverA, m.recoverByCommand))
	require.True(t, m.hasEntry(g.acknowledged, commit), "the group must keep the commit of B")
}
