package replica

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// startCommitRecords plays the metadata group, which records each leader's commit once a second. Only the
// processes that start afterwards fetch the records.
func (c *cluster) startCommitRecords() {
	c.commitRecords = recovery.CommitRecords{}
	c.repeat(time.Second, func() {
		for _, n := range c.nodes {
			if !n.isRunning() {
				continue
			}
			for _, status := range n.host.GetReplicas() {
				shard, commit := status.Descriptor.ID, entryID{Index: status.CommitIndex, Term: status.Term}
				if status.HasCommittedInTerm && recovery.CompareEntries(commit, c.commitRecords[shard]) > 0 {
					c.commitRecords[shard] = commit
				}
			}
		}
	})
}

func (c *cluster) fetchCommitRecords(_ []keyspace.Range, done func(recovery.CommitRecords, error)) {
	if c.isMetadataDown {
		done(nil, errors.New("metadata group unavailable"))
	} else {
		done(maps.Clone(c.commitRecords), nil)
	}
}

// rollBackTwoVoters lets nodes 0 and 1 commit while node 2 is paused, and restarts them on earlier copies.
// It returns their current disks, and the values on the copies.
func rollBackTwoVoters(t *testing.T) (c *cluster, current []diskImage, retained [positionCount][]uint64) {
	c = newCluster(t, clusterOptions{})
	c.startCommitRecords()
	c.RunFor(time.Second)
	old, retained := c.copyDisks(), c.history
	c.partition(c.nodes[2])
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	current = c.copyDisks()
	c.nodes[0].restoreDisk(old[0])
	c.nodes[1].restoreDisk(old[1])
	c.Heal()
	c.nodes[0].start()
	c.nodes[1].start()

	require.False(t, c.tryWrite(0, 20*time.Second))
	require.ErrorContains(t, c.nodes[0].host.CheckReadiness(), "the metadata group has recorded a commit")
	return c, current, retained
}

func TestOldCopiesWaitForADiskWithTheRecordedCommit(t *testing.T) {
	c, current, _ := rollBackTwoVoters(t)
	c.nodes[1].restartOn(current[1])
	c.writeMany(positionCount)
	c.waitForConvergence()
}

func TestAcceptedLossContinuesWithoutTheRecordedCommit(t *testing.T) {
	c, _, retained := rollBackTwoVoters(t)
	c.requireRefusal(recovery.ErrCommitsMissing)
	c.history = retained
	c.acceptLoss()
}

func TestOneOldCopyCatchesUpWithTheRecordedCommit(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.startCommitRecords()
	old := c.nodes[0].copyDisk()
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	c.nodes[0].restartOn(old)
	c.waitForConvergence()
}

func TestRestartedReplicaWaitsForItsRecord(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.startCommitRecords()
	c.isMetadataDown = true
	c.nodes[1].Kill()
	c.nodes[1].start()
	c.RunFor(time.Second)
	require.ErrorContains(t, c.nodes[1].host.CheckReadiness(), "waits for the metadata group")
	c.isMetadataDown = false
	c.waitForConvergence()
}

func TestReplicasThatAwaitTheirCommitRecordRarelyRepeatTheirRequests(t *testing.T) {
	const outage = 10 * time.Second
	c := newCluster(t, clusterOptions{})
	c.startCommitRecords()
	c.isMetadataDown = true
	for index, disk := range c.copyDisks() {
		c.nodes[index].restartOn(disk)
	}
	requestCount := 0
	c.Intercept(func(message simenv.Message) bool {
		if getKind(message) == kindRejoinRequest {
			requestCount++
		}
		return true
	})
	c.RunFor(outage)
	linkCount := len(c.nodes) * (len(c.nodes) - 1)
	require.Positive(t, requestCount)
	require.Less(t, requestCount, 2*linkCount*int(outage/time.Second), "requests in %v", outage)
	c.isMetadataDown = false
	require.True(t, c.tryWrite(0, time.Second))
}
