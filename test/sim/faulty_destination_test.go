package sim

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/continuous"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

func (c *cluster) getBackupSettings(s *server) *continuous.Settings {
	if c.scenario.wrapBackupStore == nil {
		return c.scenario.backups
	}
	settings := *c.scenario.backups
	settings.OpenStore = func(url string) (objectstore.Store, error) {
		store, err := c.scenario.backups.OpenStore(url)
		return c.scenario.wrapBackupStore(s.Address(), store), err
	}
	return &settings
}

type putFunc func(ctx context.Context, name string, data []byte) error

// interceptedStore replaces the writes of a store.
type interceptedStore struct {
	objectstore.Store
	put putFunc
}

func (s interceptedStore) Put(ctx context.Context, name string, data []byte) error {
	return s.put(ctx, name, data)
}

// faultyMount passes the writes of the server at address to put.
type faultyMount struct {
	address keyspace.Address
	put     putFunc
}

func (m *faultyMount) install(settings *scenario) {
	settings.wrapBackupStore = func(server keyspace.Address, store objectstore.Store) objectstore.Store {
		return interceptedStore{store, func(ctx context.Context, name string, data []byte) error {
			if server == m.address {
				return m.put(ctx, name, data)
			}
			return store.Put(ctx, name, data)
		}}
	}
}

// findLeaderOfSale returns a server that leads a shard with changes, and that does not lead the metadata group.
func (f *injector) findLeaderOfSale(t *testing.T) keyspace.Address {
	leaders := f.findLeaders()
	oracle := leaders[slices.IndexFunc(leaders, func(l leadership) bool { return l.Descriptor.ID == keyspace.MetaShardID })].server
	index := slices.IndexFunc(leaders, func(l leadership) bool {
		table := l.Descriptor.Range.Start.Table()
		return l.server != oracle && (table == schema.TableOrder || table == schema.TableShopper)
	})
	require.NotEqual(t, -1, index)
	return leaders[index].server.Address()
}

func TestLaterWindowsAvoidAServerWhoseWritesTimeOut(t *testing.T) {
	t.Parallel()
	var failureTimes []time.Duration
	var mount faultyMount
	sale := runWithBackup(t, 25*time.Second, mount.install, func(f *injector, _ *backedUpSale) {
		mount = faultyMount{f.findLeaderOfSale(t), func(context.Context, string, []byte) error {
			failureTimes = append(failureTimes, f.Now())
			return objectstore.ErrTimeout
		}}
		f.RunFor(25 * time.Second)
		mount.address = ""
		require.Less(t, f.getBackupStatus().LagMs, maxBackupLag.Milliseconds())
	})
	require.NotEmpty(t, failureTimes)
	require.Less(t, failureTimes[len(failureTimes)-1]-failureTimes[0], time.Second, "a later window has tried the server")
	require.NoError(t, sale.restoreAndCheck(t, 1, time.Time{}))
}

// The server has mounted a copy of the destination, so its check of the header succeeds.
func TestObjectsThatAServerWritesElsewhereAreWrittenAgain(t *testing.T) {
	t.Parallel()
	lostCount := 0
	var mount faultyMount
	sale := runWithBackup(t, 10*time.Second, mount.install, func(f *injector, _ *backedUpSale) {
		mount = faultyMount{f.findLeaderOfSale(t), func(context.Context, string, []byte) error {
			lostCount++
			return nil
		}}
		f.RunFor(10 * time.Second)
	})
	require.Positive(t, lostCount)
	require.NoError(t, sale.restoreAndCheck(t, 1, time.Time{}))
}

func TestBaseCompletesOnceItsFullDestinationIsEnlarged(t *testing.T) {
	t.Parallel()
	capacity := int64(1 << 30)
	measureData := func(store objectstore.Store) (size int64) {
		entries, err := store.List(t.Context(), "data", "")
		require.NoError(t, err)
		for _, entry := range entries {
			size += entry.Size
		}
		return size
	}
	runWithBackup(t, 5*time.Second, func(settings *scenario) {
		settings.backups.ObjectBytes = 200
		settings.wrapBackupStore = func(_ keyspace.Address, store objectstore.Store) objectstore.Store {
			return interceptedStore{store, func(ctx context.Context, name string, data []byte) error {
				if measureData(store) > capacity {
					return syscall.ENOSPC
				}
				return store.Put(ctx, name, data)
			}}
		}
	}, func(f *injector, sale *backedUpSale) {
		f.RunFor(5 * time.Second)
		f.workload.stopTraffic()
		f.workload.waitForCalls()
		f.RunFor(10 * time.Second)
		stopBackup := func() (size int64) {
			_, err := callBackups(f.cluster, continuous.Client.Stop, new(jorvikv1.StopContinuousBackupRequest))
			require.NoError(t, err)
			return measureData(sale.destination.Store)
		}
		sizeWithoutBase := stopBackup()
		f.startBackup()
		size := stopBackup()
		baseSize := size - sizeWithoutBase

		capacity = size + baseSize*8/10
		_, err := callBackups(f.cluster, continuous.Client.Start, &jorvikv1.StartContinuousBackupRequest{Url: backupURL})
		require.NoError(t, err)
		f.RunFor(20 * time.Second)
		require.Contains(t, f.getBackupStatus().Error, syscall.ENOSPC.Error())
		capacity = size + baseSize*12/10
		f.waitForBackup(f.getWallTime())
	})
}
