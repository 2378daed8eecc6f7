package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/continuous"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const otherBackupURL = "file:///other"

// addDestination makes otherBackupURL reach other.
func addDestination(other *destination) func(*scenario) {
	return func(settings *scenario) {
		openStore := settings.backups.OpenStore
		settings.backups.OpenStore = func(url string) (objectstore.Store, error) {
			if url == otherBackupURL {
				return other, nil
			}
			return openStore(url)
		}
	}
}

func (c *cluster) findMetadataLeader() (leader leadership) {
	c.waitUntil("a metadata leader", func() error {
		leaders := c.findLeaders()
		index := slices.IndexFunc(leaders, func(l leadership) bool { return l.Descriptor.ID == keyspace.MetaShardID })
		if index < 0 {
			return errors.New("there is none")
		}
		leader = leaders[index]
		return nil
	})
	return leader
}

func (c *cluster) restartMetadataLeader() {
	c.findMetadataLeader().server.Kill()
	c.RunFor(time.Second)
	c.startAll()
}

func (c *cluster) transferMetadataLeadership() {
	leader := c.findMetadataLeader()
	voters := leader.Descriptor.ListVoters()
	index := slices.IndexFunc(voters, func(voter keyspace.Replica) bool { return voter.Address == leader.server.Address() })
	leader.requestTransfer(voters[(index+1)%len(voters)])
}

func TestLateHeaderWriteChangesNoBackup(t *testing.T) {
	t.Parallel()
	other := newDestination(2)
	runWithBackup(t, time.Minute, addDestination(other), func(f *injector, _ *backedUpSale) {
		f.stopBackup()
		other.isLate = func(name string) bool { return name == "header" }
		require.Error(t, f.requestBackupStart(otherBackupURL))
		other.isLate = nil
		f.restartMetadataLeader()
		f.startBackup()
		f.stopBackup()
		require.NoError(t, f.requestBackupStart(otherBackupURL))
		until := f.waitForBackup(time.Time{}).RecoverableUntil.AsTime()
		require.Len(t, other.lateWrites, 1)
		other.applyLateWrite(f.simulation)
		other.findPath(t, until)
		require.Empty(t, f.stopBackup().Error)
		f.startBackup()
	})
}

func TestRepeatedStopReportsTheMissingChanges(t *testing.T) {
	t.Parallel()
	runWithBackup(t, time.Minute, func(*scenario) {}, func(f *injector, sale *backedUpSale) {
		sale.destination.failureRate = 1
		require.Contains(t, f.stopBackup().Error, errDestinationDown.Error())
		sale.destination.failureRate = 0
		f.restartMetadataLeader()
		require.Contains(t, f.stopBackup().Error, errDestinationDown.Error())
		require.Contains(t, f.getBackupStatus().Error, errDestinationDown.Error())
		f.startBackup()
		require.Empty(t, f.stopBackup().Error)
		require.Empty(t, f.stopBackup().Error)
		f.startBackup()
	})
}

func TestStartAndStatusNoticeAnEmptiedDestination(t *testing.T) {
	t.Parallel()
	sale := runWithBackup(t, 20*time.Second, func(*scenario) {}, func(f *injector, sale *backedUpSale) {
		sale.destination.disk.Delete("/backup")
		require.ErrorContains(t, f.requestBackupStart(backupURL), "run `jorvik backup stop` and then `jorvik backup start`")
		f.RunFor(maxBackupLag)
		require.Nil(t, f.getBackupStatus().RecoverableUntil)
		require.NotEmpty(t, f.stopBackup().Error)
		require.Nil(t, f.getBackupStatus().RecoverableUntil)
		f.startBackup()
	})
	require.NoError(t, sale.restoreAndCheck(t, 1, time.Time{}))
}

func TestDeletedManifestMakesABaseDue(t *testing.T) {
	t.Parallel()
	var deletedAt time.Time
	sale := runWithBackup(t, 30*time.Second, func(*scenario) {}, func(f *injector, sale *backedUpSale) {
		f.RunFor(12 * time.Second)
		require.NoError(t, sale.destination.Delete(t.Context(), sale.destination.listNames(t, "changes")[1:2]))
		deletedAt = f.getWallTime()
		f.RunFor(20 * time.Second)
	})
	require.True(t, sale.backup.RecoverableFrom.AsTime().After(deletedAt))
	require.NoError(t, sale.restoreAndCheck(t, 1, time.Time{}))
}

func shortenBaseInterval(settings *scenario) { settings.backups.BaseInterval = 5 * time.Second }

func TestStatusOfAStoppedBackupFollowsAPrune(t *testing.T) {
	t.Parallel()
	runWithBackup(t, 15*time.Second, shortenBaseInterval, func(f *injector, sale *backedUpSale) {
		f.RunFor(15 * time.Second)
		until := f.stopBackup().RecoverableUntil.AsTime()
		pruned, err := archive.Prune(t.Context(), sale.destination.Store, until)
		require.NoError(t, err)
		require.True(t, pruned.RecoverableFrom.After(sale.startedAt))
		require.Equal(t, pruned.RecoverableFrom, f.getBackupStatus().RecoverableFrom.AsTime())
		sale.destination.failureRate = 1
		require.Contains(t, f.getBackupStatus().Error, "unverified")
		sale.destination.failureRate = 0
		f.startBackup()
	})
}

func TestLatestTimeSkipsAChainWithoutABase(t *testing.T) {
	t.Parallel()
	runWithBackup(t, 15*time.Second, func(*scenario) {}, func(f *injector, sale *backedUpSale) {
		until, windowCount := f.stopBackup().RecoverableUntil.AsTime(), len(sale.destination.listNames(t, "changes"))
		sale.destination.isLate = func(name string) bool { return strings.HasPrefix(name, "bases/") }
		require.NoError(t, f.requestBackupStart(backupURL))
		f.RunFor(15 * time.Second)
		require.Greater(t, len(sale.destination.listNames(t, "changes")), windowCount)
		require.Equal(t, until, sale.destination.findPath(t, time.Time{}).SnapshotTS.Time().UTC())
		sale.destination.isLate = nil
	})
}

func TestAcceptedLossHaltsTheBackupUntilItIsStarted(t *testing.T) {
	t.Parallel()
	other := newDestination(2)
	sale := runWithBackup(t, 20*time.Second, addDestination(other), func(f *injector, sale *backedUpSale) {
		f.operator.isLossUnfinished = true
		f.waitUntil("the end of the command", func() error {
			if f.operator.isLossUnfinished || f.operator.runningCount > 0 {
				return errors.New("no command has succeeded")
			}
			return nil
		})
		require.Contains(t, f.getBackupStatus().Error, "--accept-loss")
		files := sale.destination.disk.ListFiles("/backup")
		f.RunFor(10 * time.Second)
		require.Equal(t, files, sale.destination.disk.ListFiles("/backup"))
		// The first archive has the former cluster ID, and stays this cluster's own.
		require.NoError(t, f.requestBackupStart(otherBackupURL))
		f.stopBackup()
		f.startBackup()
	})
	require.NoError(t, sale.restoreAndCheck(t, 1, sale.startedAt))
	require.NoError(t, sale.restoreAndCheck(t, 2, time.Time{}))
}

func TestStatusSaysWhatABlockedBackupWaitsFor(t *testing.T) {
	t.Parallel()
	var delay time.Duration
	runWithBackup(t, time.Minute, func(settings *scenario) {
		settings.getBackupDelay = func(keyspace.Address) time.Duration { return delay }
	}, func(f *injector, _ *backedUpSale) {
		f.RunFor(20 * time.Second)
		require.Empty(t, f.getBackupStatus().Error)
		delay = 30 * time.Second
		f.RunFor(15 * time.Second)
		require.Regexp(t, "no changes have become recoverable for 1[0-9]s; waiting for .", f.getBackupStatus().Error)
		delay = 0
		require.Empty(t, f.waitForBackup(f.getWallTime().Add(30*time.Second)).Error)
	})
}

// Each call takes 100 ms and each object has 100 bytes, so the base needs several leaderships.
func TestBaseFinishesThroughChangesOfTheMetadataLeader(t *testing.T) {
	t.Parallel()
	for name, changeLeader := range map[string]func(*cluster){
		"transfer": (*cluster).transferMetadataLeadership, "restart": (*cluster).restartMetadataLeader,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var delay time.Duration
			sale := runWithBackup(t, 5*time.Second, func(settings *scenario) {
				settings.backups.ObjectBytes, settings.operationCount, settings.shopperCount, settings.couponCount = 100, 1000, 300, 1000
				settings.getBackupDelay = func(keyspace.Address) time.Duration { return delay }
			}, func(f *injector, _ *backedUpSale) {
				f.RunFor(5 * time.Second)
				f.workload.stopTraffic()
				f.RunFor(10 * time.Second)
				f.stopBackup()
				delay = 100 * time.Millisecond
				require.NoError(t, f.requestBackupStart(backupURL))
				changeCount := 0
				for f.RunFor(30 * time.Second); f.getBackupStatus().IsWritingBase; f.RunFor(30 * time.Second) {
					changeLeader(f.cluster)
					changeCount++
					require.Less(t, changeCount, 30)
				}
				t.Logf("the base took %d changes of the leader", changeCount)
				require.Greater(t, changeCount, 1)
			})
			require.NoError(t, sale.restoreAndCheck(t, 1, time.Time{}))
		})
	}
}

func TestLongestOutageCountsThroughChangesOfTheLeaderButNotThroughAStop(t *testing.T) {
	t.Parallel()
	const maxOutage = time.Minute
	runWithBackup(t, time.Minute, func(settings *scenario) { settings.backups.MaxOutage = maxOutage }, func(f *injector, sale *backedUpSale) {
		f.workload.stopTraffic()
		f.workload.waitForCalls()
		f.killServers()
		f.RunFor(2 * maxOutage)
		f.startAll()
		require.Equal(t, sale.startedAt, f.waitForBackup(f.getWallTime()).RecoverableFrom.AsTime())

		sale.destination.failureRate = 1
		for range 5 {
			f.RunFor(maxOutage / 3)
			f.transferMetadataLeadership()
		}
		sale.destination.failureRate = 0
		require.True(t, f.waitForBackup(f.getWallTime()).RecoverableFrom.AsTime().After(sale.startedAt), "the chain has held the safe point")
	})
}

// The damage keeps the object's size, so only the server that reads it can notice.
func TestRestoreFallsBackFromADamagedBase(t *testing.T) {
	t.Parallel()
	sale := runWithBackup(t, 15*time.Second, shortenBaseInterval, func(f *injector, _ *backedUpSale) { f.RunFor(15 * time.Second) })
	plan, err := archive.VerifySnapshot(t.Context(), sale.destination.Store, time.Time{}, 0, "")
	require.NoError(t, err)
	objects := slices.DeleteFunc(slices.Concat(plan.Sorted, plan.Unsorted), func(object archive.PlannedObject) bool { return !object.Window.IsBase() })
	disk, path := sale.destination.disk, "/backup/"+slices.MaxFunc(objects, func(a, b archive.PlannedObject) int { return int(a.Size - b.Size) }).Name
	disk.Overwrite(path, []byte{^disk.ReadFile(path)[9]}, 9)
	require.NoError(t, sale.restoreAndCheck(t, 1, time.Time{}))
}

func TestLagIgnoresTheClockOfTheMetadataLeader(t *testing.T) {
	t.Parallel()
	runWithBackup(t, time.Minute, func(*scenario) {}, func(f *injector, sale *backedUpSale) {
		leader := f.findMetadataLeader().server
		f.oracleMonitor.jumpedHosts[leader.Address()] = true
		leader.JumpClock(time.Hour)
		f.RunFor(10 * time.Second)
		require.Less(t, f.getBackupStatus().LagMs, maxBackupLag.Milliseconds())
		leader.JumpClock(-2 * time.Hour)
		sale.destination.failureRate = 1
		f.RunFor(40 * time.Second)
		require.InDelta(t, 45_000, f.getBackupStatus().LagMs, 5000)
		require.Equal(t, leader, f.findMetadataLeader().server)
		leader.JumpClock(time.Hour)
		sale.destination.failureRate = 0
	})
}

func TestUnverifiedStatusMakesNoRequest(t *testing.T) {
	t.Parallel()
	runWithBackup(t, time.Minute, func(*scenario) {}, func(f *injector, sale *backedUpSale) {
		stopped, requestCount := f.stopBackup(), sale.destination.requestCount
		backup, err := waitForResult(f.simulation, continuous.Client{Metadata: f.gateways[0].metaClient}.GetUnverified)
		require.NoError(t, err)
		require.Equal(t, stopped.RecoverableUntil.AsTime(), backup.RecoverableUntil.AsTime())
		require.Equal(t, requestCount, sale.destination.requestCount)
		f.startBackup()
	})
}

// A round takes about 7 s.
func TestStopWaitsForASlowDestination(t *testing.T) {
	t.Parallel()
	var delay time.Duration
	runWithBackup(t, time.Minute, func(settings *scenario) {
		settings.getBackupDelay = func(keyspace.Address) time.Duration { return delay }
	}, func(f *injector, _ *backedUpSale) {
		delay = 700 * time.Millisecond
		f.RunFor(30 * time.Second)
		stopTime := f.getWallTime()
		stopped := f.stopBackup()
		require.Empty(t, stopped.Error)
		require.False(t, stopped.RecoverableUntil.AsTime().Before(stopTime.Truncate(time.Millisecond)))
		require.Greater(t, f.getWallTime().Sub(stopTime), 6*time.Second)
		delay = 0
		f.startBackup()
	})
}

func TestLargeBaseFinishesWithoutTheLeadersDestination(t *testing.T) {
	t.Parallel()
	var mount faultyMount
	sale := runWithBackup(t, time.Hour, func(settings *scenario) {
		mount.install(settings)
		settings.backups.ObjectBytes, settings.couponCount = 8, 5000
	}, func(f *injector, _ *backedUpSale) {
		f.stopBackup()
		mount = faultyMount{f.findMetadataLeader().server.Address(), func(context.Context, string, []byte) error { return objectstore.ErrTimeout }}
		f.startBackup()
		require.Equal(t, mount.address, f.findMetadataLeader().server.Address())
	})
	plan, err := archive.VerifySnapshot(t.Context(), sale.destination.Store, time.Time{}, 0, "")
	require.NoError(t, err)
	require.Greater(t, len(plan.Sorted)+len(plan.Unsorted), 4096)
	require.NoError(t, sale.restoreAndCheck(t, 1, time.Time{}))
}
