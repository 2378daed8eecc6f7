package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// The only intact voter is lost just after its recovery has stopped the damaged ones, so it may have removed them.
func TestAcceptedLossBesideARepairedSurvivorKeepsEveryCommit(t *testing.T) {
	settings := quietScenario
	settings.maxBurstSize, settings.maxLineCount, settings.meta.DeadNodeDelay, settings.damagesManyStores = 10, 1, 10*time.Second, true
	settings.timing.Network.MaxDelay, settings.network.MaxDelay = 5*time.Millisecond, 5*time.Millisecond
	_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
		f.workload.startBurst()
		f.RunFor(2 * time.Second)
		shard, intact := f.replicaMonitor.refreshShards()[1], f.servers[0]
		shard.hadCorruptStore = true
		for _, s := range f.servers[1:] {
			s.Kill()
			for _, store := range listStores(s.Disk()) {
				if store.shard == shard.newest.ID {
					s.Disk().Overwrite(store.getPath()+"/checkpoint", []byte("damaged"), 30)
				}
			}
		}
		f.startAll()
		stopped := map[*server]bool{}
		for ; len(stopped) < 2; f.RunFor(200 * time.Microsecond) {
			require.Less(t, f.Now(), 12*time.Second)
			for _, s := range f.servers[1:] {
				s.surveyReplica(shard.newest.ID, func(report recovery.ReplicaReport) {
					if report.Token != 0 {
						stopped[s] = true
					}
				})
			}
		}
		f.loseServer(intact)
		f.RunFor(100 * time.Millisecond) // The stops are synced.
		for _, s := range f.servers {
			s.Kill()
			for _, store := range listStores(s.Disk()) {
				s.Disk().UndoDamage(store.getPath())
			}
		}
		f.startAll()
		f.waitUntil("the refusal", func() error {
			if !slices.ContainsFunc(f.operator.lastResults, func(result recovery.Result) bool { return errors.Is(result.Err, recovery.ErrSurvivorMayBeRemoved) }) {
				return errors.New("no command has asked for --accept-loss")
			}
			return nil
		})
	})
	require.NoError(t, err)
}
