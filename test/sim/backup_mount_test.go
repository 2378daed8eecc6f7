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

// Each test passes only while its bug exists. docs/known-issues.md lists them.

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
	mounts := map[keyspace.Address]*destination{}
	runWithBackup(t, time.Minute, func(settings *scenario) {
		settings.serverCount = 3
		settings.wrapBackupStore = func(server keyspace.Address, store objectstore.Store) objectstore.Store {
			if mounts[server] == nil {
				mounts[server] = &destination{Store: store, random: rand.New(rand.NewPCG(0, 0))}
			}
			return mounts[server]
		}
	}, func(f *injector, sale *backedUpSale) {
		for _, mount := range mounts {
			mount.failureRate = 1
		}
		leaderMount := mounts[f.findMetadataLeader().server.Address()]
		leaderMount.Store, leaderMount.failureRate = sale.destination.copyDestination(), 0
		backup := f.waitForBackup(f.getWallTime().Add(10 * time.Second))
		_, err := archive.VerifySnapshot(t.Context(), sale.destination.Store, backup.RecoverableUntil.AsTime(), 0, "")
		require.ErrorIs(t, err, archive.ErrNotRecoverable)

		f.stopBackup()
		for _, mount := range mounts {
			mount.Store, mount.failureRate = sale.destination, 0
		}
		f.startBackup()
	})
}
