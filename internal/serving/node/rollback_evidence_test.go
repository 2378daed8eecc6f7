package node

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// startReportingGateway restarts the gateway as one that stores its evidence of a rollback. The result tells whether it has done so, and would exit.
func (c *cluster) startReportingGateway() (hasExited func() bool) {
	c.gateway.Kill()
	process, isStored := c.gateway.Start(), false
	var metadata *meta.Client
	metadata = meta.NewClient(meta.ClientConfig{
		Runtime: process, Network: process, ClusterID: c.clusterID, Seeds: c.seeds, OnRollback: func(error) {
			c.Isolate(c.gateway)
			reporting := c.AddHost(keyspace.Address(fmt.Sprint("reporter-", c.Random().Uint64()))).Start()
			reporter := meta.NewClient(meta.ClientConfig{Runtime: reporting, Network: reporting, ClusterID: c.clusterID, Seeds: c.seeds})
			metadata.StoreRollbackEvidence(reporter, func() { isStored = true })
		},
	})
	c.metadata, c.oracle = metadata, tso.NewClient(tso.ClientConfig{Runtime: process, Network: process, Locator: metadata.Locator()})
	c.coordinator = txn.NewCoordinator(txn.Config{Runtime: process, Network: process, Directory: metadata, Oracle: c.oracle})
	return func() bool { return isStored }
}

func (c *cluster) cloneDisks() (disks []*simenv.Disk) {
	for _, s := range c.servers {
		disks = append(disks, s.Disk().Clone())
	}
	return disks
}

// restartOnDisks restarts the first servers on disks, leaves the others stopped, and returns the disks that they all had.
func (c *cluster) restartOnDisks(disks []*simenv.Disk) (formerDisks []*simenv.Disk) {
	killServers(c.servers...)
	formerDisks = c.cloneDisks()
	for i, disk := range disks {
		c.servers[i].ReplaceDisk(disk)
		c.start(c.servers[i])
	}
	return formerDisks
}

// restartAllProcesses cuts the power of the gateway and of every running server, and starts them again.
func (c *cluster) restartAllProcesses() {
	c.gateway.Kill()
	c.Heal()
	running := slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return s.Process() == nil })
	for _, s := range running {
		s.LosePower()
	}
	for _, s := range running {
		c.start(s)
	}
	c.restartGateway()
}

func (c *cluster) waitForReadyServers() {
	c.t.Helper()
	c.waitUntil(func() (err error) {
		for _, s := range c.servers {
			err = errors.Join(err, s.node.CheckReady())
		}
		return err
	})
}

// requireMissingCommits requires that a shard waits for an operator, and that no server leads it.
func (c *cluster) requireMissingCommits() {
	c.t.Helper()
	c.RunFor(20 * time.Second)
	var statuses []replica.Status
	for _, s := range c.servers {
		statuses = append(statuses, s.node.Host().GetReplicas()...)
	}
	index := slices.IndexFunc(statuses, func(status replica.Status) bool { return errors.Is(status.BlockingError, recovery.ErrCommitsMissing) })
	require.GreaterOrEqual(c.t, index, 0, "no shard reports missing commits")
	require.ErrorContains(c.t, statuses[index].BlockingError, "a gateway has confirmed a commit")
	for _, status := range statuses {
		require.False(c.t, status.IsLeader && status.Descriptor.ID == statuses[index].Descriptor.ID)
	}
}

func TestEvidenceOfARollbackOutlastsEveryProcess(t *testing.T) {
	t.Parallel()
	resolutions := map[string]func(c *cluster, newestDisks []*simenv.Disk){
		"the newest disks return": func(c *cluster, newestDisks []*simenv.Disk) {
			c.restartOnDisks(newestDisks)
			c.restartGateway()
		},
		"the loss is accepted": func(c *cluster, _ []*simenv.Disk) {
			c.requireAcceptedLoss()
			c.writtenKeys = c.writtenKeys[:20]
			c.waitUntilHealthy()
			c.restartAllProcesses()
		},
	}
	for name, resolve := range resolutions {
		for _, isPaused := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/paused=%t", name, isPaused), func(t *testing.T) {
				runSeeds(t, func(t *testing.T, c *cluster) {
					c.bootstrap(3)
					c.RunFor(time.Second)
					oldDisks := c.cloneDisks()
					c.restartAllProcesses()
					hasExited := c.startReportingGateway()
					c.waitUntilHealthy()
					c.writeRows()
					if isPaused {
						c.gateway.Pause()
					}
					newestDisks := c.restartOnDisks(oldDisks)
					if isPaused {
						c.waitForReadyServers()
						c.gateway.Resume()
					}
					require.True(t, c.RunUntil(hasExited, waitTimeout))
					for range 2 {
						c.restartAllProcesses()
						c.requireMissingCommits()
					}
					_, err := awaitResult(c, c.metadata.GetStatus)
					require.ErrorIs(t, err, meta.ErrUnavailable, "the metadata group has gone back too, and must stop every shard")
					resolve(c, newestDisks)
					c.waitUntilHealthy()
					c.requireRows()
				})
			})
		}
	}
}

// The copies are from the metadata group's last term, and each shard has had more leaders and writes before the gateway resumes.
func TestRollbackBehindLaterCommitsIsDetected(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		hasExited := c.startReportingGateway()
		c.RunFor(2 * time.Second)
		oldDisks := c.cloneDisks()
		c.writeRows()
		paused := c.gateway
		paused.Pause()
		c.gateway = c.AddHost("second-gateway")
		c.restartOnDisks(oldDisks)
		c.restartGateway()
		c.waitUntilHealthy()
		for range 5 {
			c.writeRows()
		}
		c.restartAllProcesses()
		c.waitUntilHealthy()
		c.gateway.Kill()
		c.gateway = paused
		paused.Resume()
		require.True(t, c.RunUntil(hasExited, waitTimeout))
		c.restartAllProcesses()
		c.requireMissingCommits()
	})
}

// The gateway has written only to the children of splits that the copies lack.
func TestRollbackOfASplitIsStored(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.RunFor(time.Second)
		oldDisks, formerShards := c.cloneDisks(), c.getStatus().Shards
		c.addServers(3)
		c.RunFor(time.Minute)
		c.waitUntilHealthy()
		shards := c.getStatus().Shards
		index := slices.IndexFunc(shards, func(shard meta.ShardStatus) bool {
			return !slices.ContainsFunc(formerShards, func(former meta.ShardStatus) bool { return former.ID == shard.ID })
		})
		require.GreaterOrEqual(t, index, 0)
		child := shards[index]
		hasExited := c.startReportingGateway()
		c.waitUntil(c.metadata.CheckReady)
		c.gateway.Pause()
		c.restartOnDisks(oldDisks)
		c.servers = c.servers[:len(oldDisks)]
		c.waitForReadyServers()
		c.metadata.VerifyCommit(child.Descriptor, child.RecordedCommit)
		c.gateway.Resume()
		require.True(t, c.RunUntil(hasExited, waitTimeout))
		c.restartAllProcesses()
		c.requireMissingCommits()
	})
}

// One server is dead, one lags and one is an old copy, so the metadata group has no leader either.
func TestReportToAShardWithoutALeaderOutlastsEveryProcess(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.RunFor(time.Second)
		oldDisks := c.cloneDisks()
		c.servers[1].Kill()
		c.writeRows()
		c.restartOnDisks(oldDisks[:2])
		c.RunFor(2 * time.Second)
		c.restartAllProcesses()
		c.RunFor(5 * time.Second)
		progress, err := c.declareLost(admin.Declaration{Addresses: listAddresses(c.servers[2:]), Timeout: time.Minute})
		require.ErrorIs(t, err, recovery.ErrIncomplete)
		require.True(t, slices.ContainsFunc(progress.Results, func(result recovery.Result) bool { return errors.Is(result.Err, recovery.ErrCommitsMissing) }))
	})
}

func TestRollbackWithoutALostWriteStopsNoShard(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		hasExited := c.startReportingGateway()
		c.writeRows()
		c.RunFor(time.Second)
		oldDisks := c.restartOnDisks(c.cloneDisks())
		c.waitUntilHealthy()
		c.RunFor(2 * time.Second)
		c.restartOnDisks(oldDisks)
		require.True(t, c.RunUntil(hasExited, waitTimeout))
		c.restartAllProcesses()
		c.waitUntilHealthy()
		c.requireRows()
	})
}

// The old disks continue with a forced entry in the next term, and the lost history with a cold start.
func TestRollbackBesideAnEmptyDiskIsNoCopy(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.RunFor(time.Second)
		oldDisks := c.restartOnDisks(c.cloneDisks())
		hasExited := c.startReportingGateway()
		c.waitUntilHealthy()
		c.writeRows()
		c.gateway.Pause()
		oldDisks[2] = simenv.NewDisk()
		c.restartOnDisks(oldDisks)
		c.waitForReadyServers()
		c.gateway.Resume()
		require.True(t, c.RunUntil(hasExited, waitTimeout))
		c.restartAllProcesses()
		c.requireMissingCommits()
	})
}

// serveCopy copies the disks of the running cluster, which then commits more and stops. A new gateway writes to the copy, in
// which emptyCount disks are empty, and still runs. serveCopy returns the original disks.
func (c *cluster) serveCopy(emptyCount int) (originals []*simenv.Disk, hasExited func() bool) {
	c.bootstrap(3)
	c.RunFor(time.Second)
	copies := c.cloneDisks()
	for i := range emptyCount {
		copies[i] = simenv.NewDisk()
	}
	c.writeRows()
	c.RunFor(2 * time.Second)
	c.gateway.Kill()
	originals, keys := c.restartOnDisks(copies), slices.Clone(c.writtenKeys)
	hasExited = c.startReportingGateway()
	c.waitUntilHealthy()
	c.writeRows()
	c.RunFor(2 * time.Second)
	c.writtenKeys = keys
	return originals, hasExited
}

func TestGatewayOfACopyDoesNotStopTheOriginal(t *testing.T) {
	t.Parallel()
	for emptyCount := range 2 {
		t.Run(fmt.Sprint("empty disks: ", emptyCount), func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				originals, hasExited := c.serveCopy(emptyCount)
				c.restartOnDisks(originals)
				require.True(t, c.RunUntil(hasExited, waitTimeout))
				c.restartAllProcesses()
				c.waitUntilHealthy()
				c.requireRows()
			})
		})
	}
}

// This test passes while the bug exists. The gateway ends after a replica has stored its report, and before the metadata group could show it to be a copy's.
func TestKnownBugStoppedGatewayOfACopyLeavesItsReports(t *testing.T) {
	runSeeds(t, func(_ *testing.T, c *cluster) {
		originals, _ := c.serveCopy(0)
		c.restartOnDisks(originals[:1])
		c.RunFor(3 * time.Second)
		c.gateway.Kill()
		c.restartOnDisks(slices.Concat(c.cloneDisks()[:1], originals[1:]))
		c.restartGateway()
		c.requireMissingCommits()

		c.requireAcceptedLoss()
		c.waitUntilHealthy()
		c.requireRows()
	})
}
