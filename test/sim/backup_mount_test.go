package sim

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// serverMounts gives each server a view of the destination that a test can replace.
type serverMounts map[keyspace.Address]*destination

func (m serverMounts) install(settings *scenario) {
	settings.serverCount = 3
	settings.wrapBackupStore = func(server keyspace.Address, store objectstore.Store) objectstore.Store {
		if m[server] == nil {
			m[server] = &destination{Store: store, random: rand.New(rand.NewPCG(0, 0))}
		}
		return m[server]
	}
}

func (m serverMounts) mountOnAll(store objectstore.Store, failureRate float64) {
	for _, mount := range m {
		mount.Store, mount.failureRate = store, failureRate
	}
}

func TestStartFailsOnAMetadataLeaderWithoutItsMount(t *testing.T) {
	t.Parallel()
	mounts := serverMounts{}
	sale := runWithBackup(t, time.Minute, mounts.install, func(f *injector, sale *backedUpSale) {
		f.stopBackup()
		// The shared destination has the earlier archive, or is empty.
		for _, shared := range []*destination{sale.destination, newDestination(3)} {
			mounts.mountOnAll(shared, 0)
			mounts[f.findMetadataLeader().server.Address()].Store = newDestination(2)
			for range 2 { // The repeat finds the header of the first attempt.
				require.ErrorContains(t, f.requestBackupStart(backupURL), "no other server finds")
				require.False(t, f.getBackupStatus().IsRunning)
			}
		}
		mounts.mountOnAll(sale.destination, 0)
		f.startBackup()
	})
	require.NoError(t, sale.restoreAndCheck(t, 1, time.Time{}))
}

func TestHeaderOfARefusedStartTakesNoLaterBackup(t *testing.T) {
	t.Parallel()
	mounts := serverMounts{}
	runWithBackup(t, time.Minute, mounts.install, func(f *injector, sale *backedUpSale) {
		f.stopBackup()
		shared, localDisk := newDestination(3), newDestination(2)
		leaderMount := mounts[f.findMetadataLeader().server.Address()]
		mounts.mountOnAll(shared, 0)
		leaderMount.Store = localDisk
		require.ErrorContains(t, f.requestBackupStart(backupURL), "no other server finds")
		mounts.mountOnAll(shared, 0)
		f.startBackup()
		f.waitForBackup(f.getWallTime())

		mounts.mountOnAll(newDestination(4), 0)
		leaderMount.Store = localDisk
		f.RunFor(30 * time.Second)
		require.NotEmpty(t, f.getBackupStatus().Error)
		require.NotEmpty(t, f.stopBackup().Error)
		mounts.mountOnAll(sale.destination, 0)
		f.startBackup()
	})
}

// The other voters fail during the start, so only the confirmation of the manifests can notice.
func TestHeaderOfAnotherArchiveDeniesAManifest(t *testing.T) {
	t.Parallel()
	mounts := serverMounts{}
	runWithBackup(t, time.Minute, mounts.install, func(f *injector, sale *backedUpSale) {
		f.stopBackup()
		mounts.mountOnAll(sale.destination, 1)
		leaderMount, localDisk := mounts[f.findMetadataLeader().server.Address()], newDestination(2)
		leaderMount.Store, leaderMount.failureRate = localDisk, 0
		require.NoError(t, f.requestBackupStart(backupURL))
		mounts.mountOnAll(sale.destination, 0)
		leaderMount.Store = localDisk
		f.RunFor(30 * time.Second)
		backup := f.getBackupStatus()
		require.Nil(t, backup.RecoverableUntil)
		require.NotEmpty(t, backup.Error)
		require.NotEmpty(t, f.stopBackup().Error)
		mounts.mountOnAll(sale.destination, 0)
		f.startBackup()
	})
}

// The following tests pass only while their bugs exist. docs/known-issues.md lists them.

func TestKnownBugBackupStartNeedsTheMountOfTheMetadataLeader(t *testing.T) {
	t.Parallel()
	var mount faultyMount
	runWithBackup(t, time.Minute, func(settings *scenario) {
		addDestination(newDestination(2))(settings)
		mount.install(settings)
	}, func(f *injector, _ *backedUpSale) {
		f.stopBackup()
		mount = faultyMount{f.findMetadataLeader().server.Address(), func(context.Context, string, []byte) error { return errDestinationDown }}
		require.ErrorContains(t, f.requestBackupStart(otherBackupURL), errDestinationDown.Error())
		f.transferMetadataLeadership()
		f.RunFor(5 * time.Second)
		require.NoError(t, f.requestBackupStart(otherBackupURL))
		f.waitForBackup(time.Time{})
		f.stopBackup()
		mount.address = ""
		f.startBackup()
	})
}

func TestKnownBugUnconfirmedManifestInACopyOfTheDestinationCounts(t *testing.T) {
	t.Parallel()
	mounts := serverMounts{}
	runWithBackup(t, time.Minute, mounts.install, func(f *injector, sale *backedUpSale) {
		mounts.mountOnAll(sale.destination, 1)
		leaderMount := mounts[f.findMetadataLeader().server.Address()]
		leaderMount.Store, leaderMount.failureRate = sale.destination.copyDestination(), 0
		backup := f.waitForBackup(f.getWallTime().Add(10 * time.Second))
		_, err := archive.VerifySnapshot(t.Context(), sale.destination.Store, backup.RecoverableUntil.AsTime(), 0, "")
		require.ErrorIs(t, err, archive.ErrNotRecoverable)

		f.stopBackup()
		mounts.mountOnAll(sale.destination, 0)
		f.startBackup()
	})
}
