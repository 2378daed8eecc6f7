package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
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
			forced := damaged.host.registry.GetTombstone(firstShard).Membership.Entry
			require.False(t, remaining.getLog().HasEntry(forced))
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

// It passes only while the bug exists. Node 2 has skipped the split, so the plan removes no replica that has files,
// and node 0 forces it without opening its deleted store. That disk is the only faulty one.
func TestKnownBugSurvivorWithADeletedStoreLosesItsForcedEntry(t *testing.T) {
	const child, childPosition = keyspace.ShardID(3), keyspace.Position(4)
	c := newCluster(t, clusterOptions{nodeCount: 4})
	faulty, restarted, skipping := c.nodes[0], c.nodes[1], c.nodes[2]
	c.blockShard(child, skipping)
	skipping.Kill()
	require.NoError(t, c.tryChange(faulty, reconfig.Change{Kind: reconfig.Split, SplitPosition: childPosition, ChildID: child}))
	c.write(childPosition)
	c.addVoter(c.nodes[3])
	c.changeMember(reconfig.Remove, skipping)
	skipping.start()
	c.waitUntil("the tombstone", func() bool { return skipping.host.registry.GetTombstone(firstShard).ID == 3 })
	require.Len(t, faulty.getStatus(child).Descriptor.ListVoters(), 3)

	for _, file := range faulty.Disk().ListFiles(faulty.host.registry.GetStoreDirectory(child, 1)) {
		require.NoError(t, faulty.Disk().FS().Remove(file))
	}
	restarted.Kill()
	restarted.start()
	c.Intercept(nil)
	c.waitUntil("the failure of the deleted store", func() bool { return faulty.getStatus(child).IsCorrupt })
	faulty.eraseDisk()
	faulty.start()
	require.False(t, c.tryWrite(childPosition, 30*time.Second))
	require.ErrorIs(t, restarted.getStatus(child).BlockingError, recovery.ErrCommitsMissing)

	_, err := c.tryDeclareLost(true)
	require.NoError(t, err)
	c.writeMany(positionCount)
}
