package recoverymodel

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// C has not heard of its removal, and has the only store once A and B are damaged. A has one commit more than C.
const returnedDiskSteps = `
	A proposes the removal of C
	A replicates to B through index 2
	A commits index 2
	A replicates to B through index 2
	A finds its store corrupt and its log whole
	B finds its store corrupt and its log whole
`

var (
	// A plan is about to continue from C, when the damaged stores read again.
	returnedDisk = newScenario("returned_disk", 3, 0, 4, 4, counts{entries: 4, changes: 1, restarts: 2, damages: 2, runs: 2},
		withRemoval|withUncountedDamage|withDiskFaults|withOverlappingRuns|withExactReach).startAfter(returnedDiskSteps + `run 1 is a server's, and reaches {ABCD}
		run 1 stops A
		run 1 stops B
		run 1 stops C
		run 1 confirms its plan
		A restarts and misses its damage
		B restarts and misses its damage`)
	// C has forced its membership, and an operator may declare it lost.
	declaredReturnedDisk = newScenario("declared_returned_disk", 3, 0, 4, 4,
		counts{entries: 4, changes: 1, restarts: 2, damages: 2, runs: 2},
		withRemoval|withUncountedDamage|withDiskFaults|withOperator|withAtomicRuns|withExactReach).startAfter(returnedDiskSteps + `run 1 is a server's, and reaches {ABCD}`)
)

// hideRemovedStores drops the removed replicas' reports, unless one of them has the only store.
func hideRemovedStores(survey *recovery.Survey) {
	isRepaired := func(server recovery.ServerReport) bool {
		return len(server.Replicas) > 0 && server.Replicas[0].Condition == recovery.ConditionRepaired
	}
	if !slices.ContainsFunc(survey.Servers, isRepaired) {
		return
	}
	for i := range survey.Servers {
		survey.Servers[i].Replicas = slices.DeleteFunc(survey.Servers[i].Replicas, func(report recovery.ReplicaReport) bool {
			return survey.FindMembership(report.Membership.ID).HasRemoved(report.ID)
		})
	}
}

func TestRemovedReplicaContinuesFromADamagedLog(t *testing.T) {
	m := newModel(declaredReturnedDisk, noWeakening, damageSafety)
	g := &m.groups[parentGroup]
	require.True(t, m.hasEntry(g.replicas[2].last, g.acknowledged))
	require.True(t, m.commitAll(m.getServers(), nil))
	require.Zero(t, m.findViolations())
}
