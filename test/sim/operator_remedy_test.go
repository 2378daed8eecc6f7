package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// After each restart, a replica with an unreadable store is loading for longer than declarationTimeout.
// So the command that restarts the servers cannot recover its shard, and only one without --accept-loss does.
func TestTimedOutAcceptedLossIsFinishedWithoutTheFlag(t *testing.T) {
	t.Parallel()
	settings := quietScenario
	settings.maxBurstSize, settings.maxLineCount, settings.meta.DeadNodeDelay = 10, 1, 2*time.Second
	settings.damagesManyStores, settings.usesMemoryEngine = true, false
	_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
		f.workload.startBurst()
		f.RunFor(2 * time.Second)
		shard, unreadable, lost := f.replicaMonitor.refreshShards()[1], f.servers[0], f.servers[1]
		shard.hadCorruptStore = true
		unreadable.Kill()
		store := storeID{shard.newest.ID, findReplicaID(shard, unreadable)}
		unreadable.Disk().MakeUnreadable(store.getPath()+"/MANIFEST", 0, 1)
		f.loseServer(lost)
		f.startServer(unreadable)
		f.addAndStartServer()
		f.operator.silentAddresses, f.operator.isLossUnfinished = []keyspace.Address{lost.Address()}, true
		f.waitUntil("the end of the recovery", func() error {
			if f.operator.isLossUnfinished {
				return errors.New("no command has succeeded")
			}
			return nil
		})
		require.False(t, f.operator.isAcceptingLoss, "the last command has --accept-loss")
	})
	require.NoError(t, err)
}

// One voter of a child was never created and another is incomplete, so the third has every commit, and cannot know it.
func TestChildWithAnUncreatedAndAnIncompleteVoterNamesItsRemedy(t *testing.T) {
	t.Parallel()
	settings := quietScenario
	settings.maxBurstSize, settings.maxLineCount = 10, 1
	settings.damagesManyStores, settings.usesMemoryEngine = true, false
	_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
		f.workload.startBurst()
		f.RunFor(2 * time.Second)
		position := schema.GetStockPosition(reservedID)
		shards := f.replicaMonitor.refreshShards()
		parent := shards[slices.IndexFunc(shards, func(shard *shardHistory) bool { return shard.newest.Range.Contains(position) })]
		parent.hadCorruptStore = true
		incomplete := f.findServer(parent.getLeader().process.LocalAddress())
		uncreated := f.servers[(slices.Index(f.servers, incomplete)+1)%len(f.servers)]
		uncreated.Kill()
		store := storeID{parent.newest.ID, findReplicaID(parent, uncreated)}
		uncreated.Disk().Overwrite(store.getPath()+"/MANIFEST", make([]byte, 64), 0)
		f.splitAt(position)
		// The third voter applies the split, and the child has no leader yet.
		require.True(t, f.RunUntil(func() bool {
			return slices.ContainsFunc(f.replicaMonitor.listShards(), func(shard *shardHistory) bool {
				return shard.parent == parent && shard.newest.Range.Start == position && len(shard.openedReplicas) == 2
			})
		}, time.Second))
		incomplete.Kill()
		incomplete.Disk().Truncate(logDirectory+"/END", 7)
		incomplete.markFaulty()
		f.startAll()
		f.waitUntil("the child's remedy in the status", func() error {
			status, err := waitForResult(f.simulation, f.gateways[0].metaClient.GetStatus)
			if err != nil {
				return err
			}
			if len(status.UnlistedBlockingErrors) == 0 {
				return fmt.Errorf("the missing ranges are %v, and the shards are %+v", status.MissingRanges, status.Shards)
			}
			require.Len(t, status.UnlistedBlockingErrors, 1)
			for _, blockingError := range status.UnlistedBlockingErrors {
				require.Contains(t, blockingError, "`jorvik node declare-lost --accept-loss` and no address")
			}
			return nil
		})
	})
	require.NoError(t, err)
}
