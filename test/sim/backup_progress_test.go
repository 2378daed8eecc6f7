package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/continuous"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// maxBackupLag is the documented bound, also through a failover, a split and a move.
const maxBackupLag = 10 * time.Second

// runWithBackup runs a sale of duration beside a backup, whose destination starts healthy, and calls run.
func runWithBackup(t *testing.T, duration time.Duration, tune func(*scenario), run func(*injector, *backedUpSale)) *backedUpSale {
	return runSeedWithBackup(t, 1, duration, tune, run)
}

func runSeedWithBackup(t *testing.T, seed uint64, duration time.Duration, tune func(*scenario), run func(*injector, *backedUpSale)) *backedUpSale {
	if quickSeedCount < coverageSeedCount {
		t.Skip("a run has one thread, and the random seeds cover the state that runs share")
	}
	sale, settings := &backedUpSale{destination: newDestination(seed)}, quietScenario
	settings.serverCount, settings.usesMemoryEngine, settings.backups = 4, false, sale.destination.getSettings()
	settings.itemCount, settings.shopperCount, settings.couponCount, settings.maxStock, settings.maxBalance = 3, 10, 10, 100, 1000
	settings.maxLineCount, settings.maxBurstSize, settings.operationCount, settings.faultDuration = 2, 10, 200, duration
	tune(&settings)
	_, err := runSimulation(seed, settings, getLogWriter(), func(f *injector) {
		sale.startedAt, sale.clusterID = f.startBackup().RecoverableFrom.AsTime(), f.clusterID
		run(f, sale)
		f.workload.stopTraffic()
		f.workload.waitForCalls()
		sale.recordEnd(f.workload)
	})
	require.NoError(t, err)
	return sale
}

func (c *cluster) getWallTime() time.Time { return c.gateways[0].Process().WallTime() }

// A killed leader of each shard takes its tasks with it, and that of the metadata group the coordinator.
func TestBackupLagIsBoundedThroughFailovers(t *testing.T) {
	t.Parallel()
	runWithBackup(t, time.Minute, func(*scenario) {}, func(f *injector, _ *backedUpSale) {
		var highestLag time.Duration
		observeLag := func(duration time.Duration) {
			for endTime := f.Now() + duration; f.Now() < endTime; f.RunFor(100 * time.Millisecond) {
				highestLag = max(highestLag, time.Duration(f.getBackupStatus().LagMs)*time.Millisecond)
			}
		}
		for index := range 8 {
			leaders := f.findLeaders()
			isMetadata := func(l leadership) bool { return (l.Descriptor.ID == keyspace.MetaShardID) == (index%2 == 0) }
			leaders[slices.IndexFunc(leaders, isMetadata)].server.LosePower()
			observeLag(5*time.Second + time.Duration(index)*400*time.Millisecond)
			f.startAll()
			observeLag(3 * time.Second)
			drawElement(f.Random(), f.splitShard, f.moveReplica)()
			observeLag(3 * time.Second)
		}
		t.Logf("the highest lag was %v", highestLag)
		require.Less(t, highestLag, maxBackupLag)
	})
}

func shortenRetention(settings *scenario) {
	settings.meta.Retention, settings.meta.GCInterval = 5*time.Second, time.Second
}

// The outage lasts many retention periods, through a restart of every server.
func TestBackupCatchesUpAfterAnOutageOfTheDestination(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{time.Minute, time.Hour} {
		t.Run(outage.String(), func(t *testing.T) { checkCatchUpAfterOutage(t, outage) })
	}
}

func checkCatchUpAfterOutage(t *testing.T, outage time.Duration) {
	var outageTime time.Time
	sale := runWithBackup(t, outage, shortenRetention, func(f *injector, sale *backedUpSale) {
		sale.destination.failureRate = 1
		f.RunFor(outage / 2)
		outageTime = f.getWallTime().Truncate(time.Millisecond)
		f.restartAfterPowerLoss()
		f.RunFor(outage / 2)
		backup := f.getBackupStatus()
		require.GreaterOrEqual(t, backup.LagMs, outage.Milliseconds())
		require.Contains(t, backup.Error, errDestinationDown.Error())
		require.Less(t, sale.destination.requestCount, 100*int(outage/time.Minute), "no server should read its shards during the outage")
		sale.destination.failureRate = 0
		f.RunFor(maxBackupLag)
		backup = f.getBackupStatus()
		require.Less(t, backup.LagMs, maxBackupLag.Milliseconds())
		require.Empty(t, backup.Error)
	})
	require.Equal(t, sale.startedAt, sale.backup.RecoverableFrom.AsTime())
	require.NoError(t, sale.restoreAndCheck(t, 1, outageTime))
}

func TestBackupReleasesTheSafePointAfterTheLongestOutage(t *testing.T) {
	t.Parallel()
	const maxOutage = 15 * time.Second
	var outageTime time.Time
	sale := runWithBackup(t, 2*maxOutage, func(settings *scenario) {
		shortenRetention(settings)
		settings.backups.MaxOutage = maxOutage
	}, func(f *injector, sale *backedUpSale) {
		f.RunFor(5 * time.Second)
		sale.destination.failureRate = 1
		outageTime = f.getWallTime().Add(time.Second)
		f.RunFor(2 * maxOutage)
		layout, err := waitForResult(f.simulation, f.gateways[0].metaClient.GetStatus)
		require.NoError(t, err)
		require.True(t, layout.SafePoint.Time().After(outageTime))
		sale.destination.failureRate = 0
	})
	require.True(t, sale.backup.RecoverableFrom.AsTime().After(outageTime))
	require.Equal(t, codes.OutOfRange, status.Code(sale.restoreAndCheck(t, 1, outageTime)))
	require.NoError(t, sale.restoreAndCheck(t, 2, sale.startedAt.Add(time.Second)))
	require.NoError(t, sale.restoreAndCheck(t, 3, time.Time{}))
}

func TestStoppedBackupMakesNoRequest(t *testing.T) {
	t.Parallel()
	runWithBackup(t, 10*time.Second, func(*scenario) {}, func(f *injector, sale *backedUpSale) {
		stopTime := f.getWallTime()
		stopped, err := callBackups(f.cluster, continuous.Client.Stop, new(jorvikv1.StopContinuousBackupRequest))
		require.NoError(t, err)
		require.WithinRange(t, stopped.Backup.RecoverableUntil.AsTime(), stopTime, f.getWallTime())
		requestCount := sale.destination.requestCount
		f.restartAfterPowerLoss()
		f.RunFor(10 * time.Second)
		backup, err := waitForResult(f.simulation, continuous.Client{Metadata: f.gateways[0].metaClient}.GetUnverified)
		require.NoError(t, err)
		require.False(t, backup.IsRunning)
		require.Equal(t, requestCount, sale.destination.requestCount)
		f.getBackupStatus() // Only `backup status` verifies the times, with the header twice, the bases twice and the windows.
		requestCount += 5
		f.RunFor(time.Minute)
		require.Equal(t, requestCount, sale.destination.requestCount)
		f.startBackup()
	})
}

// The damage keeps the object's size, so only the server that reads it can notice.
func TestRestoreNamesADamagedObjectAndResumesAfterItsRepair(t *testing.T) {
	t.Parallel()
	sale := runWithBackup(t, 5*time.Second, func(*scenario) {}, func(f *injector, _ *backedUpSale) { f.RunFor(5 * time.Second) })
	disk := sale.destination.disk
	path := slices.MaxFunc(disk.ListFiles("/backup/data"), func(a, b string) int { return len(disk.ReadFile(a)) - len(disk.ReadFile(b)) })
	disk.Overwrite(path, []byte{^disk.ReadFile(path)[9]}, 9)
	w := startRestoreTarget(t, 1, sale.destination, sale.backup.RecoverableUntil.AsTime())
	_, err := w.cluster.restoreBackup(time.Time{}, nil)
	require.Equal(t, codes.DataLoss, status.Code(err))
	require.ErrorContains(t, err, strings.TrimPrefix(path, "/backup/"))
	state, err := waitForResult(w.simulation, w.cluster.gateways[0].service.GetClusterState)
	require.NoError(t, err)
	require.Equal(t, order.PhaseRestoring, state.Phase)

	disk.UndoDamage(path)
	_, err = w.cluster.restoreBackup(sale.startedAt, nil)
	require.ErrorContains(t, err, "resume that restore, or use a new cluster")
	result, err := w.cluster.restoreBackup(time.Time{}, nil)
	require.NoError(t, err)
	sale.checkRows(t, w, result.SnapshotTs)
	_, err = w.cluster.restoreBackup(time.Time{}, nil)
	require.ErrorContains(t, err, "an earlier restore of this backup has finished")
}

// The sweep settles such locks after 3 s, which is later than the seal of their commit_ts.
func TestBackupWaitsForTheLocksOfAStoppedGateway(t *testing.T) {
	t.Parallel()
	sale := runWithBackup(t, time.Second, func(*scenario) {}, func(f *injector, _ *backedUpSale) {
		f.workload.stopTraffic()
		f.workload.waitForCalls()
		for range 6 {
			f.commitOnlyPrimary()
			f.RunFor(700 * time.Millisecond)
		}
	})
	require.NoError(t, sale.restoreAndCheck(t, 1, time.Time{}))
}

// A window starts while the directory still gives the child's range to the parent.
func TestBackupHasTheChildOfAnUnlistedSplit(t *testing.T) {
	t.Parallel()
	sale := runWithBackup(t, 5*time.Second, func(*scenario) {}, func(f *injector, _ *backedUpSale) {
		f.RunFor(4 * time.Second)
		f.Intercept(f.filterMessage)
		f.addMessageFilter(3*time.Second, func(message simenv.Message) bool { return !bytes.Contains(message.Data, []byte(`"Leadership"`)) })
		keys := schema.TableOrder.Range()
		f.splitAt(keys.Start + (keys.End-keys.Start)/2)
		f.RunFor(4 * time.Second)
	})
	require.NoError(t, sale.restoreAndCheck(t, 1, time.Time{}))
}

// Each seal is a log entry, and they come more often than the idle delay.
func TestIdleShardsCheckpointDuringABackup(t *testing.T) {
	t.Parallel()
	runWithBackup(t, time.Second, func(settings *scenario) { settings.idleCheckpointDelay = 0 }, func(f *injector, _ *backedUpSale) {
		f.RunFor(time.Second)
		f.workload.stopTraffic()
		f.RunFor(20 * time.Second)
		for _, each := range f.servers {
			for _, replica := range each.getReplicas() {
				if table := replica.Descriptor.Range.Start.Table(); table == schema.TableOrder || table == schema.TableShopper {
					files := each.Disk().ListFiles(fmt.Sprintf("%s/store/stores/%d-%d", dataDirectory, replica.Descriptor.ID, replica.ReplicaID))
					require.True(t, slices.ContainsFunc(files, func(name string) bool { return strings.HasSuffix(name, ".segment") }), files)
				}
			}
		}
	})
}
