package sim

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const haltMessage = "the backup has halted"

// clusterCopy runs on copies of a cluster's disks, in another network, and reaches the same destination.
type clusterCopy struct {
	*cluster
	itemCount int
}

// copyCluster returns a copy whose servers are down. Its clock follows that of the original.
func (c *cluster) copyCluster(seed uint64) *clusterCopy {
	s := &simulation{Simulator: simenv.New(seed+1<<32, simenv.Config{Log: getLogWriter()}), scenario: c.scenario, logState: func() {}}
	s.logger = s.NewLogger("copy")
	s.RunFor(c.Now())
	copied := &cluster{
		simulation: s, clusterID: c.clusterID,
		replicaMonitor: &replicaMonitor{simulation: s, applied: map[logPosition]appliedProposal{}, shards: map[keyspace.ShardID]*shardHistory{}},
		oracleMonitor:  &oracleMonitor{simulation: s, jumpedHosts: map[keyspace.Address]bool{}},
		gateways:       []*gateway{{Host: s.AddHost("gateway-1")}},
	}
	for _, each := range c.servers {
		copied.addServer().ReplaceDisk(each.Disk().Clone())
	}
	c.repeatWhile(func() bool { return true }, 10*time.Millisecond, func() { s.RunFor(max(c.Now()-s.Now(), 0)) })
	return &clusterCopy{cluster: copied}
}

// start also creates items, which a restore of the original must not have.
func (c *clusterCopy) start() {
	c.startAll()
	c.repeatWhile(func() bool { return c.gateways[0].Process() != nil }, 200*time.Millisecond, func() {
		c.itemCount++
		items := []*jorvikv1.Item{{ItemId: formatID("copy", c.itemCount), Stock: 1}}
		c.gateways[0].service.CreateItems(&jorvikv1.CreateItemsRequest{Items: items}, func(*jorvikv1.CreateItemsResponse, error) {})
	})
}

func (c *cluster) killServers() {
	for _, each := range c.servers {
		each.Kill()
	}
}

func (c *clusterCopy) stop() {
	c.killServers()
	c.gateways[0].Kill()
	c.closeExports()
}

func (d *destination) listNames(t *testing.T, directory string) (names []string) {
	entries, err := d.Store.List(t.Context(), directory, "")
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name)
	}
	return names
}

// requireNoFork requires that each window starts where the one before it ends, or later.
func (d *destination) requireNoFork(t *testing.T) {
	names := d.listNames(t, "changes")
	for index := 1; index < len(names); index++ {
		previousEnd, _, _ := strings.Cut(strings.TrimPrefix(names[index-1], "changes/"), "-")
		_, start, _ := strings.Cut(names[index], "-")
		require.LessOrEqual(t, previousEnd, start, "the windows overlap")
	}
}

func (d *destination) findPath(t *testing.T, until time.Time) archive.Path {
	plan, err := archive.VerifySnapshot(t.Context(), d.Store, until, 0, "")
	require.NoError(t, err)
	return plan.Path
}

// A copy starts at about the time at which the original could write its next window, so either may write first.
// Writes take effect late, calls block, and the original's leader changes.
func TestCopiesLeaveOneHistoryInTheBackup(t *testing.T) {
	t.Parallel()
	firstSeed, seedCount := getSeedRange(min(quickSeedCount/2, 8))
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			defer reportFailure(t)
			checkCopy(t, seed)
		})
	}
}

func checkCopy(t *testing.T, seed uint64) {
	var blocked *destination
	// These are the times that the original has called recoverable, and their snapshots.
	var times []time.Time
	var snapshots []keyspace.Timestamp
	sale := runSeedWithBackup(t, seed, 40*time.Second, func(settings *scenario) {
		settings.backups.BaseInterval = time.Duration(seed%2) * 5 * time.Second
		settings.getBackupDelay = func(server keyspace.Address) time.Duration {
			if blocked == nil {
				return 0
			}
			return blocked.drawDelay(server)
		}
	}, func(f *injector, sale *backedUpSale) {
		hasDelays := true
		blocked = sale.destination
		sale.destination.injectDelays(f.simulation, func() bool { return hasDelays })
		recordTime := func() {
			times = append(times, f.getBackupStatus().RecoverableUntil.AsTime())
			snapshots = append(snapshots, sale.destination.findPath(t, times[len(times)-1]).SnapshotTS)
		}
		f.RunFor(f.DrawDuration(0, 6*time.Second))
		recordTime()
		isLive := f.DrawBool(0.3)
		if !isLive {
			f.killServers()
		}
		copied := f.copyCluster(seed)
		f.After(drawElement(f.Random(), 0, f.DrawDuration(0, 8*time.Second)), copied.start)
		f.RunFor(drawElement(f.Random(), 0, f.DrawDuration(0, 8*time.Second)))
		f.startAll()
		for range 3 {
			f.RunFor(f.DrawDuration(time.Second, 6*time.Second))
			recordTime()
			f.transferLeadership()
		}
		hasDelays = false
		f.RunFor(25 * time.Second)
		recordTime()
		isHalted := strings.Contains(f.getBackupStatus().Error, haltMessage)
		isCopyHalted := strings.Contains(copied.getBackupStatus().Error, haltMessage)
		t.Logf("halted: the original %t, the copy %t", isHalted, isCopyHalted)
		require.True(t, isHalted || isCopyHalted)
		if !isCopyHalted {
			require.ErrorContains(t, f.requestBackupStart(backupURL), "is still writing")
		}
		copied.stop()
		f.RunFor(time.Second)
		f.startBackup()
		for len(sale.destination.lateWrites) > 0 {
			sale.destination.applyLateWrite(f.simulation)
		}
	})
	sale.destination.requireNoFork(t)
	for index, until := range times {
		require.Equal(t, snapshots[index], sale.destination.findPath(t, until).SnapshotTS)
	}
	require.NoError(t, sale.restoreAndCheck(t, seed, slices.MaxFunc(times, time.Time.Compare)))
	require.NoError(t, sale.restoreAndCheck(t, seed+1, time.Time{}))
}

// The copy has the record of an earlier window, as old disks have.
func TestOldDisksWriteNothingToTheBackup(t *testing.T) {
	t.Parallel()
	sale := runWithBackup(t, 20*time.Second, func(*scenario) {}, func(f *injector, sale *backedUpSale) {
		copied := f.copyCluster(1)
		f.RunFor(10 * time.Second)
		f.killServers()
		files := sale.destination.disk.ListFiles("/backup")
		copied.start()
		f.RunFor(10 * time.Second)
		backup := copied.getBackupStatus()
		require.Contains(t, backup.Error, haltMessage)
		require.True(t, backup.IsRunning, "the lag must raise the alert")
		require.Contains(t, copied.stopBackup().Error, archive.ErrOtherWriter.Error())
		copied.stop()
		require.Equal(t, files, sale.destination.disk.ListFiles("/backup"))
		f.startAll()
	})
	require.Equal(t, sale.startedAt, sale.backup.RecoverableFrom.AsTime())
	require.NoError(t, sale.restoreAndCheck(t, 1, time.Time{}))
}

// The only server has lost the end of its log, and a checkpoint has kept the metadata group's record of the backup.
// If that checkpoint also has the shards' later commits, which is rare, they get no leader, and the backup only waits.
func TestShardThatHasLostBackedUpChangesHaltsTheBackup(t *testing.T) {
	t.Parallel()
	haltCount := 0
	for seed := uint64(1); seed <= 8; seed++ {
		if message := runOnLostLog(t, seed); strings.Contains(message, "has since lost a part of its log") {
			haltCount++
		} else {
			require.Contains(t, message, "to have a leader", "seed %d", seed)
		}
	}
	require.GreaterOrEqual(t, haltCount, 4)
}

// runOnLostLog requires that the server writes no manifest, and returns the error of its backup's status.
func runOnLostLog(t *testing.T, seed uint64) (message string) {
	runSeedWithBackup(t, seed, 20*time.Second, func(settings *scenario) { settings.serverCount = 1 }, func(f *injector, sale *backedUpSale) {
		f.waitForBackup(f.getWallTime())
		f.RunFor(2500 * time.Millisecond)
		copied := f.copyCluster(1) // The next seal follows before the metadata group records the shards' commits again.
		f.waitForBackup(f.getBackupStatus().RecoverableUntil.AsTime().Add(time.Millisecond))
		disk := f.servers[0].Disk()
		stores := disk.ListFiles(dataDirectory + "/store/stores")
		metadataStore := path.Dir(stores[slices.IndexFunc(stores, func(name string) bool {
			return strings.HasPrefix(path.Base(path.Dir(name)), fmt.Sprint(keyspace.MetaShardID, "-"))
		})])
		readStore := func() (contents string) {
			for _, name := range disk.ListFiles(metadataStore) {
				contents += string(disk.ReadFile(name))
			}
			return contents
		}
		formerContents := readStore()
		for deadline := f.Now() + recoveryTimeout; readStore() == formerContents; f.RunFor(10 * time.Millisecond) {
			require.Less(t, f.Now(), deadline, "the metadata group has written no checkpoint")
		}
		f.RunFor(20 * time.Millisecond) // The checkpoint ends.
		f.killServers()
		copied.servers[0].Disk().CopyFrom(metadataStore, disk, metadataStore)
		files := sale.destination.listNames(t, "changes")
		copied.start()
		f.RunFor(10 * time.Second)
		message = copied.getBackupStatus().Error
		copied.stop()
		require.Equal(t, files, sale.destination.listNames(t, "changes"))
		f.startAll()
	})
	return message
}

// copyDestination returns a destination with the same objects.
func (d *destination) copyDestination() *destination {
	copied := newDestination(2)
	copied.disk = d.disk.Clone()
	copied.Store = objectstore.NewDirectory(copied.disk.FS(), "/backup")
	return copied
}

func TestCopyOfTheDestinationOnTheMetadataLeaderTakesNothing(t *testing.T) {
	t.Parallel()
	mounts := map[keyspace.Address]*destination{}
	sale := runWithBackup(t, time.Minute, func(settings *scenario) {
		settings.serverCount = 3
		settings.wrapBackupStore = func(server keyspace.Address, store objectstore.Store) objectstore.Store {
			if mounts[server] == nil {
				mounts[server] = &destination{Store: store, random: rand.New(rand.NewPCG(0, 0))}
			}
			return mounts[server]
		}
	}, func(f *injector, sale *backedUpSale) {
		f.RunFor(5 * time.Second)
		mounts[f.findMetadataLeader().server.Address()].Store = sale.destination.copyDestination()
		for range 70 {
			f.RunFor(time.Second)
			backup := f.getBackupStatus()
			require.Less(t, backup.LagMs, maxBackupLag.Milliseconds())
			sale.destination.findPath(t, backup.RecoverableUntil.AsTime())
		}
	})
	require.Equal(t, sale.startedAt, sale.backup.RecoverableFrom.AsTime())
	require.NoError(t, sale.restoreAndCheck(t, 1, time.Time{}))
}

// A test copy has continued a copy of the archive, which has the same ID and covers the same times.
func TestRestoreResumesOnlyFromTheSameHistory(t *testing.T) {
	t.Parallel()
	var staging *destination
	sale := runWithBackup(t, 20*time.Second, func(*scenario) {}, func(f *injector, sale *backedUpSale) {
		staging = sale.destination.copyDestination()
		copied := f.copyCluster(1)
		copied.scenario.backups = staging.getSettings()
		copied.start()
		f.RunFor(10 * time.Second)
		copied.stop()
		f.RunFor(5 * time.Second)
	})
	mounted := &destination{Store: staging, random: staging.random}
	w := startRestoreTarget(t, 1, mounted, sale.backup.RecoverableUntil.AsTime())
	_, err := w.cluster.restoreBackup(time.Time{}, func(progress *jorvikv1.RestoreContinuousBackupResponse) bool { return progress.SnapshotTs == 0 })
	require.NoError(t, err)
	w.RunFor(5 * time.Second)
	mounted.Store = sale.destination
	_, err = w.cluster.restoreBackup(time.Time{}, nil)
	require.ErrorContains(t, err, "with another history")
	mounted.Store = staging
	_, err = w.cluster.restoreBackup(time.Time{}, nil)
	require.NoError(t, err)
}
