package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestFenceRecordsTheLatestKnownTimestamp(t *testing.T) {
	for name, test := range map[string]struct {
		safePoint, startTS keyspace.Timestamp
		expectedVersion    uint64
	}{
		"attempt":    {50, 70, storage.FirstUncommittedVersion + 70},
		"no attempt": {50, 0, storage.FirstUncommittedVersion + 50},
		"neither":    {0, 0, undatedFenceVersion},
	} {
		t.Run(name, func(t *testing.T) {
			h, key := newHarness(t), makeKey("order")
			h.evaluator.SetSafePoint(test.safePoint)
			require.Equal(t, kv.StatusRolledBack, h.evaluate(newCommand(kv.OpRollbackPrimary, key, 1000)).Status)
			require.Equal(t, kv.StatusFenced, h.evaluate(newCommand(kv.OpFence, key, test.startTS)).Status)
			h.restart()
			var versions []uint64
			require.NoError(t, h.state.view.Lookup([][]byte{key}, func(_ int, cell storage.Cell) bool {
				versions = append(versions, cell.Version)
				return true
			}))
			require.Equal(t, []uint64{test.expectedVersion, 1000}, versions)

			collectGarbage(h, 2000)
			require.Equal(t, kv.StatusFenced, h.evaluate(newCommand(kv.OpFence, key, 0)).Status)
			require.Equal(t, kv.RowAbsent, h.read(key, 2000).Kind)
		})
	}
}
