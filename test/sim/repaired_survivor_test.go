package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// The only intact voter is lost just after its recovery has stopped the damaged ones, so it may have removed them.
func TestAcceptedLossBesideARepairedSurvivorKeepsEveryCommit(t *testing.T) {
	t.Parallel()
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

// The refusal is about the repaired voter, but --accept-loss continues from the learner, whose log is longer.
func TestAcceptedLossFromALearnerBesideARepairedVoterKeepsEveryCommit(t *testing.T) {
	t.Parallel()
	settings := quietScenario
	settings.maxBurstSize, settings.maxLineCount, settings.meta.DeadNodeDelay, settings.damagesManyStores = 10, 1, time.Minute, true
	settings.timing.Network.MaxDelay, settings.network.MaxDelay = 5*time.Millisecond, 5*time.Millisecond
	_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
		f.workload.startBurst()
		f.RunFor(2 * time.Second)
		shard := f.replicaMonitor.refreshShards()[1]
		shard.hadCorruptStore = true
		leader := f.findServer(shard.getLeader().process.LocalAddress())
		followers := slices.DeleteFunc(slices.Clone(f.servers), func(s *server) bool { return s == leader })
		learner, repaired := followers[0], followers[1]
		status, _ := f.findLeaderStatus(shard)
		leadership{status, leader}.requestChange(reconfig.Change{Kind: reconfig.Demote, NodeID: learner.node.ID(), Address: learner.Address()}, ignoreDescriptor)
		require.True(t, f.RunUntil(func() bool {
			member, _ := repaired.findReplica(shard.newest.ID, findReplicaID(shard, repaired))
			return len(member.Descriptor.ListVoters()) == 2
		}, time.Second))
		repaired.Kill()
		store := storeID{shard.newest.ID, findReplicaID(shard, repaired)}
		repaired.Disk().Overwrite(store.getPath()+"/checkpoint", []byte("damaged"), 30)
		f.workload.startBurst() // Only the leader and the learner get its entries.
		f.RunFor(200 * time.Millisecond)
		f.startServer(repaired)
		isStopped := false
		for ; !isStopped; f.RunFor(200 * time.Microsecond) {
			require.Less(t, f.Now(), 12*time.Second)
			repaired.surveyReplica(shard.newest.ID, func(report recovery.ReplicaReport) { isStopped = isStopped || report.Token != 0 })
		}
		f.loseServer(leader)
		f.RunFor(100 * time.Millisecond) // The stop is synced.
		repaired.Kill()
		repaired.Disk().UndoDamage(store.getPath())
		f.startServer(repaired)
		f.addAndStartServer()
		f.isActive = false
		f.waitUntil("the refusal", func() error {
			if !slices.ContainsFunc(f.operator.lastResults, func(result recovery.Result) bool {
				return errors.Is(result.Err, recovery.ErrSurvivorMayBeRemoved) && result.Plan.Survivor.Address == learner.Address()
			}) {
				return errors.New("no command has offered to continue from the learner")
			}
			return nil
		})
		f.waitForCommitsWithout(leader)
	})
	require.NoError(t, err)
}

func findReplicaID(shard *shardHistory, s *server) keyspace.ReplicaID {
	members := shard.newest.Replicas
	return members[slices.Index(keyspace.ListAddresses(members), s.Address())].ID
}
