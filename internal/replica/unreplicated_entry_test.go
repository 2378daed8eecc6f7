package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/recovery"
	"github.com/jorvik-market/jorvik/internal/simenv"
)

// Node 2 runs throughout, and so knows that it has acknowledged nothing under the forced membership.
func TestUnreplicatedForcedEntryIsWrittenAgain(t *testing.T) {
	for name, test := range map[string]struct{ lags, isErased bool }{
		"empty disk":                 {isErased: true},
		"old copy":                   {},
		"copy from the retained log": {lags: true, isErased: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{})
			damaged, survivor, remaining := c.nodes[0], c.nodes[1], c.nodes[2]
			image := survivor.copyDisk()
			if test.lags {
				c.blockRaft(remaining)
			}
			c.writeMany(positionCount)
			c.RunFor(100 * time.Millisecond)
			c.removeByUnreplicatedMembership(damaged)
			forced := damaged.host.tombstones[firstShard].membership.Entry
			require.False(t, remaining.getLog().hasEntry(forced))
			if survivor.restoreDisk(image); test.isErased {
				survivor.eraseDisk()
			}
			survivor.start()
			c.Intercept(nil)
			c.writeMany(positionCount)
			c.waitForConvergence()
			require.True(t, remaining.host.replicas[firstShard].getHistory().Contains(forced))
		})
	}
}

// Once node 2 has restarted, its disk may be a copy from before it acknowledged commits under the forced membership.
// Both runs leave the same three disks, so no rule can continue in the first without losing the second's commits.
func TestRestartedVoterCannotShowThatAForcedEntryWasUnreplicated(t *testing.T) {
	var surveys []*recovery.Survey
	for _, hasCommitted := range []bool{false, true} {
		c := newCluster(t, clusterOptions{})
		damaged, survivor, remaining := c.nodes[0], c.nodes[1], c.nodes[2]
		c.writeMany(positionCount)
		c.waitForConvergence()
		c.removeByUnreplicatedMembership(damaged)
		c.RunFor(time.Second)
		damaged.Kill()
		image := remaining.copyDisk()
		if c.Intercept(nil); hasCommitted {
			c.writeMany(positionCount)
			remaining.restoreDisk(image)
		}
		remaining.Kill()
		survivor.restoreDisk(diskImage{id: survivor.id + 1, disk: simenv.NewDisk()})
		for _, n := range c.nodes {
			n.start()
		}
		require.False(t, c.tryWrite(0, 20*time.Second))
		require.ErrorIs(t, remaining.host.CheckReadiness(), recovery.ErrCommitsMissing)
		progress, err := c.tryDeclareLost(false)
		require.ErrorIs(t, err, recovery.ErrIncomplete)
		surveys = append(surveys, clearProcessIDs(progress.Survey))

		if !hasCommitted {
			_, err = c.tryDeclareLost(true)
			require.NoError(t, err)
			c.writeMany(positionCount)
		}
	}
	require.Equal(t, surveys[0], surveys[1])
}

// clearProcessIDs removes the random numbers that each process draws at its start.
func clearProcessIDs(survey *recovery.Survey) *recovery.Survey {
	for i := range survey.Servers {
		server := &survey.Servers[i]
		server.Process = 0
		for j := range server.RetainedLogs {
			server.RetainedLogs[j].Token = 0
		}
	}
	return survey
}
