package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// declareLost runs the command through every server. If the cluster gets a new ID, it gives that to the gateway.
func (c *cluster) declareLost(declaration admin.Declaration) (recovery.Progress, error) {
	command, host := c.newClient(listAddresses(c.servers)...)
	defer host.Kill()
	progress, err := awaitResult(c, func(done func(recovery.Progress, error)) { admin.DeclareLost(command, declaration, done) })
	if id := command.GetClusterID(); id != c.clusterID {
		c.clusterID = id
		c.restartGateway()
	}
	return progress, err
}

func listAddresses(servers []*server) (addresses []keyspace.Address) {
	for _, s := range servers {
		addresses = append(addresses, s.Address())
	}
	return addresses
}

func newLossDeclaration(lost ...*server) admin.Declaration {
	return admin.Declaration{Addresses: listAddresses(lost), AcceptsLoss: true, Timeout: time.Minute}
}

func (c *cluster) requireAcceptedLoss(lost ...*server) {
	c.t.Helper()
	c.RunFor(3 * time.Second)
	formerID := c.clusterID
	c.runDeclaration(newLossDeclaration(lost...))
	require.True(c.t, keyspace.HaveDistinctTags(uint64(formerID), uint64(c.clusterID)))
}

// requireRefusedLoss requires that the command changes no server's ID, and returns its error.
func (c *cluster) requireRefusedLoss(lost ...*server) error {
	c.t.Helper()
	c.RunFor(3 * time.Second)
	formerID := c.clusterID
	_, err := c.declareLost(newLossDeclaration(lost...))
	require.ErrorIs(c.t, err, recovery.ErrInvalidDeclaration)
	for _, s := range c.servers {
		require.Equal(c.t, formerID, s.node.GetClusterID())
	}
	return err
}

func killServers(servers ...*server) {
	for _, s := range servers {
		s.Kill()
	}
}

func TestAcceptedLossKeepsOutEveryDiskAndGatewayOfTheFormerID(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.RunFor(time.Second)
		formerID, formerGateway := c.clusterID, c.addObservedGateway()
		lost, survivor := c.servers[:2], c.servers[2]
		oldCopy := survivor.Disk().Clone()
		killServers(lost...)
		c.addServers(2)
		c.requireAcceptedLoss(lost...)
		c.waitUntilHealthy()
		c.requireRows()
		require.Equal(t, c.clusterID, c.getStatus().ClusterID)
		require.ErrorIs(t, formerGateway.GetClusterMismatch(), meta.ErrClusterReplaced)

		require.ErrorIs(t, c.startWithFlags(lost[0], c.clusterID, c.seeds...), meta.ErrWrongCluster)
		lost[0].Kill()
		require.NoError(t, c.startWithFlags(lost[0], formerID, c.seeds...))
		c.RunFor(20 * time.Second)
		require.ErrorContains(t, lost[0].node.CheckReady(), "to "+c.clusterID.String())
		require.NotContains(t, lost[0].node.CheckReady().Error(), "gone for good")
		c.requireRows()
		lost[0].Kill()

		survivor.Kill()
		ownDisk := survivor.Disk()
		survivor.ReplaceDisk(oldCopy)
		require.ErrorIs(t, c.startWithFlags(survivor, c.clusterID, c.seeds...), meta.ErrWrongCluster)
		survivor.Kill()
		survivor.ReplaceDisk(ownDisk)
		require.NoError(t, c.startWithFlags(survivor, formerID, c.seeds...), "the flag may lag")
		c.waitUntilHealthy()

		c.clusterID = formerID
		_, err := c.declareLost(newLossDeclaration(lost...))
		require.ErrorContains(t, err, "repeat the command with --cluster-id "+survivor.node.GetClusterID().String())
	})
}

// Only a loss in the metadata group separates the batch IDs, and its timestamp outlasts later leaders (S38).
func TestLossTimestampSeparatesTheBatchesThatMayHaveLostTheirRecords(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		getLossTS := func() keyspace.Timestamp {
			client, host := c.newClient(listAddresses(c.servers)...)
			defer host.Kill()
			lossTS, err := awaitResult(c, client.GetLossTimestamp)
			require.NoError(t, err)
			return lossTS
		}
		c.bootstrap(3)
		c.requireAcceptedLoss()
		earlierID := c.getTimestamp()
		require.Zero(t, getLossTS(), "no group has lost a commit")

		lost := c.servers[:2]
		killServers(lost...)
		c.addServers(2)
		c.requireAcceptedLoss(lost...)
		laterID := c.getTimestamp()
		lossTS := getLossTS()
		require.Less(t, earlierID, lossTS)
		require.Less(t, lossTS, laterID)

		c.waitUntilHealthy()
		leader := c.getMetaLeader()
		leader.Kill()
		c.start(leader)
		c.getTimestamp()
		require.Equal(t, lossTS, getLossTS())
	})
}

// That is how a copy for an exercise gets its own ID.
func TestAcceptedLossOfAnIntactClusterOnlyChangesItsID(t *testing.T) {
	t.Parallel()
	for _, serverCount := range []int{1, 4} {
		t.Run(fmt.Sprint(serverCount), func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.seeds = c.seeds[:1]
				c.addServers(serverCount)
				c.RunFor(2 * time.Second)
				_, err := c.initializeThrough(c.seeds...)
				require.NoError(t, err)
				c.writeRows()
				before := c.getTimestamp()
				c.requireAcceptedLoss()
				require.Greater(t, c.getTimestamp(), before)
				c.requireRows()
			})
		})
	}
}

func TestAcceptedLossChangesNothingWhileAServerOrASpareIsMissing(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		killServers(c.servers[:2]...)
		require.ErrorContains(t, c.requireRefusedLoss(c.servers[0]), "server-1")
		require.ErrorIs(t, c.requireRefusedLoss(c.servers[:2]...), recovery.ErrNoSpareServer)
		c.start(c.servers[0])
		c.start(c.servers[1])
		c.waitUntilHealthy()
		c.requireRows()
	})
}

// Only the metadata replicas know of the last server, and they have no quorum.
func TestAcceptedLossAsksForASilentNodeWithoutReplicas(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.addServers(1)
		c.RunFor(time.Second)
		require.Empty(t, c.servers[3].node.Host().GetReplicas())
		killServers(c.servers[1:]...)
		c.addServers(1)
		require.ErrorContains(t, c.requireRefusedLoss(c.servers[1:3]...), "server-3")
		c.requireAcceptedLoss(c.servers[1:4]...)
		c.requireRows()
	})
}

func TestAcceptedLossChangesNothingWhileARangeHasNoStore(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(9)
		status := c.getStatus()
		index := slices.IndexFunc(status.Shards, func(shard meta.ShardStatus) bool { return shard.Range.Start.Table() == testTable })
		var lost []*server
		for _, member := range status.Shards[index].Replicas {
			lost = append(lost, c.findServer(member.Address))
		}
		killServers(lost...)
		require.ErrorContains(t, c.requireRefusedLoss(lost...), fmt.Sprintf("intact store for the ranges [[%010x", uint64(status.Shards[index].Range.Start)))
		c.start(lost[0])
		c.requireAcceptedLoss(lost[1:]...)
		c.waitUntilHealthy()
		c.requireRows()
	})
}

func TestStatusNamesTheRemedyForAShardWithoutAnyReplica(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(6)
		status := c.getStatus()
		index := slices.IndexFunc(status.Shards, func(shard meta.ShardStatus) bool {
			return !slices.Contains(keyspace.ListAddresses(status.Meta.Replicas), shard.Leader)
		})
		for _, member := range status.Shards[index].Replicas {
			s := c.findServer(member.Address)
			s.Kill()
			s.ReplaceDisk(simenv.NewDisk())
			c.start(s)
		}
		c.RunFor(5 * time.Second)
		require.Contains(t, c.getStatus().Shards[index].BlockingError, "bring back a disk that has the shard")
	})
}

// The cluster continues from a copy of server-0 from before its splits. The children's servers then return.
func TestChildOfAnUndoneSplitGetsNoKeys(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.RunFor(time.Second)
		formerID, initialCount, beforeSplits := c.clusterID, len(c.getStatus().Shards), c.servers[0].Disk().Clone()
		c.addServers(6)
		c.RunFor(time.Minute)
		children := slices.DeleteFunc(c.getStatus().Shards, func(shard meta.ShardStatus) bool { return int(shard.ID-keyspace.MetaShardID) <= initialCount })
		require.NotEmpty(t, children)
		returning := c.servers[3:]
		killServers(c.servers...)
		c.servers[0].ReplaceDisk(beforeSplits)
		c.start(c.servers[0])
		c.addServers(2)
		c.requireAcceptedLoss(c.servers[1:3]...)
		c.waitUntilHealthy()
		c.requireRows()

		for _, s := range returning {
			require.NoError(t, c.startWithFlags(s, formerID, c.seeds...))
		}
		c.RunFor(30 * time.Second)
		for _, shard := range c.getStatus().Shards {
			require.False(t, slices.ContainsFunc(children, func(child meta.ShardStatus) bool { return child.ID == shard.ID }), "shard %d", shard.ID)
		}
		for _, s := range returning {
			require.ErrorIs(t, s.node.CheckReady(), meta.ErrClusterReplaced)
		}
		c.requireRows()
		c.addServers(6)
		for deadline := c.Now() + 2*time.Minute; len(c.getStatus().Shards) < initialCount+3; c.RunFor(10 * time.Millisecond) {
			require.Less(t, c.Now(), deadline, "the added servers have caused fewer than 3 splits")
			c.requireListedRanges()
		}
		c.requireListedRanges()
		c.requireRows()
	})
}

// requireListedRanges requires that each shard starts within or directly after the ranges before it.
func (c *cluster) requireListedRanges() {
	shards := c.getStatus().Shards
	end := shards[0].Range.End
	for _, shard := range shards[1:] {
		require.LessOrEqual(c.t, shard.Range.Start, end, "the start of shard %d", shard.ID)
		end = max(end, shard.Range.End)
	}
}

func TestRepeatedAcceptedLossesKeepTheSurvivorsRows(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.RunFor(time.Second)
		for range 3 {
			lost := slices.Concat(c.servers[:2], c.servers[3:])
			killServers(lost...)
			c.addServers(2)
			c.requireAcceptedLoss(lost...)
			c.waitUntilHealthy()
			c.requireRows()
		}
	})
}

// Each half of a partition is declared lost beside the other.
func TestMutualAcceptedLossesCreateTwoClusters(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.RunFor(time.Second)
		killServers(c.servers...)
		formerID, formerKeys := c.clusterID, c.writtenKeys
		var halves [][]*server
		var ids []meta.ClusterID
		for i, own := range c.servers[:2] {
			c.clusterID, c.writtenKeys = formerID, slices.Clip(formerKeys)
			c.start(own)
			c.addServers(1)
			c.requireAcceptedLoss(c.servers[1-i], c.servers[2])
			c.requireRows()
			halves, ids = append(halves, []*server{own, c.servers[len(c.servers)-1]}), append(ids, c.clusterID)
			killServers(halves[i]...)
		}
		for i, half := range halves {
			for _, s := range half {
				require.NoError(t, c.startWithFlags(s, ids[i], c.seeds...))
			}
		}
		c.RunFor(10 * time.Second)
		for i, half := range halves {
			c.clusterID = ids[i]
			c.restartGateway()
			require.ElementsMatch(t, listAddresses(half), keyspace.ListAddresses(c.getStatus().Meta.Replicas))
			_, err := c.readRows(0)
			require.NoError(t, err)
		}
	})
}
