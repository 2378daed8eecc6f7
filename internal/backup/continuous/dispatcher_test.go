package continuous

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
)

// slowStore delays each read, until its context ends.
type slowStore struct {
	objectstore.Store
	delay time.Duration
}

func (s slowStore) Get(ctx context.Context, names ...string) ([][]byte, error) {
	select {
	case <-time.After(s.delay):
		return s.Store.Get(ctx, names...)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// runWithSlowStore passes run a function that dispatches one manifest task to the only server.
func runWithSlowStore(t *testing.T, delay time.Duration, run func(t *testing.T, dispatch func() <-chan error)) {
	synctest.Test(t, func(t *testing.T) {
		store := objectstore.NewDirectory(vfs.NewMem(), "/backup")
		require.NoError(t, archive.Create(t.Context(), store, "id", "cluster"))
		openStore := func(string) (objectstore.Store, error) { return slowStore{store, delay}, nil }
		s := NewService(Config{Settings: Settings{OpenStore: openStore}, Address: "server", Runtime: loop.NewSystem()})
		run(t, func() <-chan error {
			result := make(chan error, 1)
			sent := task{Destination: destination{BackupID: "id"}, Manifest: &archive.Manifest{ID: "id", Window: archive.Window{AfterTS: 1, UntilTS: 2}}}
			s.post(func() {
				s.dispatchTask(s.scope, []keyspace.Address{"server"}, sent, func(_ keyspace.Address, _ *taskResult, err error) { result <- err })
			})
			return result
		})
		s.Close()
		time.Sleep(time.Minute) // The idle background workers end.
	})
}

func TestQueuedTasksFailWithTheFirstTimeout(t *testing.T) {
	runWithSlowStore(t, time.Hour, func(t *testing.T, dispatch func() <-chan error) {
		startedAt := time.Now()
		var results []<-chan error
		for range 10 * maxRunningCounts[kindManifest] {
			results = append(results, dispatch())
		}
		for _, result := range results {
			require.Equal(t, codes.DeadlineExceeded, getErrorCode(<-result))
		}
		require.Equal(t, minTimeouts[kindManifest], time.Since(startedAt))
	})
}

func TestTimeoutAdaptsToADestinationThatIsSlowForAllServers(t *testing.T) {
	runWithSlowStore(t, 7*time.Second, func(t *testing.T, dispatch func() <-chan error) {
		for range 3 { // The timeouts are 2 s, 2 s and 4 s.
			require.Equal(t, codes.DeadlineExceeded, getErrorCode(<-dispatch()))
		}
		for range 20 {
			require.NoError(t, <-dispatch())
		}
	})
}
