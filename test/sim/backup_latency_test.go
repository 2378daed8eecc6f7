package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// latencyRuntime ends each background call of the backup service after the latency of its requests.
type latencyRuntime struct {
	*simenv.Process
	sumLatency func() time.Duration
}

func (r latencyRuntime) NewLoop(name string) loop.Loop {
	if name != "backup" {
		return r.Process.NewLoop(name)
	}
	return latencyLoop{r.Process.NewLoop(name), r.sumLatency}
}

type latencyLoop struct {
	loop.Loop
	sumLatency func() time.Duration
}

func (l latencyLoop) Background(work, done func()) {
	var latency time.Duration
	l.Loop.Background(func() {
		formerSum := l.sumLatency()
		work()
		latency = l.sumLatency() - formerSum
	}, func() { l.After(latency, done) })
}

// confirmationCounter adds the lookups of manifests to requestCount. It omits those of data, which a bucket runs beside the read of the header.
type confirmationCounter struct{ *destination }

func (c confirmationCounter) GetSizes(ctx context.Context, names []string) (map[string]int64, error) {
	if len(names) > 0 && !strings.HasPrefix(names[0], "data/") {
		c.requestCount++
	}
	return c.destination.GetSizes(ctx, names)
}

// runWithLatency gives each request the latency, and calls run once the rounds have adapted to it.
func runWithLatency(t *testing.T, latency time.Duration, run func(*injector)) {
	var counted *destination
	sale := runWithBackup(t, time.Minute, func(settings *scenario) {
		settings.wrapBackupStore = func(_ keyspace.Address, store objectstore.Store) objectstore.Store {
			return confirmationCounter{store.(*destination)}
		}
		settings.sumBackupLatency = func() time.Duration {
			if counted == nil {
				return 0
			}
			return time.Duration(counted.requestCount) * latency
		}
	}, func(f *injector, sale *backedUpSale) {
		counted = sale.destination
		f.RunFor(15 * time.Second)
		run(f)
		counted = nil
		f.startBackup()
	})
	require.NoError(t, sale.restoreAndCheck(t, 1, time.Time{}))
}

func measureHighestLag(t *testing.T, latency time.Duration) (highestLag time.Duration) {
	runWithLatency(t, latency, func(f *injector) {
		for range 400 {
			f.RunFor(100 * time.Millisecond)
			highestLag = max(highestLag, time.Duration(f.getBackupStatus().LagMs)*time.Millisecond)
		}
	})
	t.Logf("the highest lag is %v", highestLag)
	return highestLag
}

// It passes only while the bug exists. docs/known-issues.md lists it.
func TestKnownBugSlowDestinationExceedsTheBackupLag(t *testing.T) {
	t.Parallel()
	require.Greater(t, measureHighestLag(t, 400*time.Millisecond), 5*time.Second)
}

// A window takes 3.2 s. The lag spans two windows and one settling second, and without the overlap two of each.
func TestSlowWindowOverlapsTheStartOfTheNextRound(t *testing.T) {
	t.Parallel()
	require.Less(t, measureHighestLag(t, 400*time.Millisecond), 8*time.Second)
}

func TestStopAfterAFailoverWaitsForASlowDestination(t *testing.T) {
	t.Parallel()
	runWithLatency(t, 600*time.Millisecond, func(f *injector) {
		formerLeader := f.findMetadataLeader().server
		f.transferMetadataLeadership()
		f.RunFor(500 * time.Millisecond)
		require.NotEqual(t, formerLeader.Address(), f.findMetadataLeader().server.Address())
		stopTime := f.getWallTime()
		stopped := f.stopBackup()
		require.Empty(t, stopped.Error)
		require.False(t, stopped.RecoverableUntil.AsTime().Before(stopTime.Truncate(time.Millisecond)))
	})
}
