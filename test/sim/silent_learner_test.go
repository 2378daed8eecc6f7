package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// demoteServer kills one of three servers, and waits until observer has stored its demotion in every group.
func (f *injector) demoteServer(demoted, observer *server) {
	demoted.Kill()
	f.waitUntil("the demotion", func() error {
		for _, status := range observer.getReplicas() {
			if len(status.Descriptor.ListVoters()) != 2 {
				return fmt.Errorf("shard %d has %+v", status.Descriptor.ID, status.Descriptor.Replicas)
			}
		}
		return nil
	})
}

// requireWaitFor fails if a group continues without the silent server, or does not name it.
func (f *injector) requireWaitFor(silent *server) {
	f.RunFor(20 * time.Second)
	for _, shard := range f.replicaMonitor.refreshShards() {
		if shard.leader != nil && shard.leader.process.IsAlive() || !f.operator.isReportedAsAwaited(shard.newest.ID, silent) {
			f.failf("shard %d does not wait for %s", shard.newest.ID, silent.Address())
		}
	}
}

// TestDeclaredDiskBesideEmptyDiskAwaitsItsLearner has two faulty disks, which no random seed injects. The
// declared disk knows the server with the latest commits only as a learner.
func TestDeclaredDiskBesideEmptyDiskAwaitsItsLearner(t *testing.T) {
	t.Parallel()
	const seed = 1
	settings := drawScenario(seed)
	settings.serverCount, settings.meta.DeadNodeDelay = 3, 2*time.Second
	_, err := runSimulation(seed, settings, getLogWriter(), func(f *injector) {
		learner, erased, declared := f.servers[0], f.servers[1], f.servers[2]
		f.demoteServer(learner, declared)
		f.RunFor(time.Second)
		declared.Kill()
		f.startServer(learner)
		f.RunFor(time.Second)
		f.operator.declareLost([]*server{declared}, func() {})
		f.waitForCommitsWithout(declared)
		f.workload.startBurst()
		f.RunFor(2 * declarationTimeout)
		require.Len(t, f.replicaMonitor.shards[keyspace.MetaShardID].newest.ListVoters(), 2)

		learner.Kill()
		erased.Kill()
		erased.replaceDisk(simenv.NewDisk())
		f.startServer(erased)
		f.startServer(declared)
		f.requireWaitFor(learner)
	})
	require.NoError(t, err)
}

// The remaining voter has restarted, so the command that names the other asks for the learner too.
func TestDeadVoterAndDeadLearnerAreBothDeclared(t *testing.T) {
	t.Parallel()
	settings := quietScenario
	settings.maxBurstSize, settings.maxLineCount, settings.meta.DeadNodeDelay = 10, 1, 2*time.Second
	_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
		learner, voter, survivor := f.servers[0], f.servers[1], f.servers[2]
		f.demoteServer(learner, survivor)
		f.removeServer(learner)
		f.RunFor(time.Second)
		survivor.Kill()
		f.loseServer(voter)
		f.startServer(survivor)
		f.addAndStartServer()
		f.isActive = false // The operator accepts the loss of one of two voters only then (S33).
		f.waitForCommitsWithout(voter)
		require.Contains(t, f.operator.silentAddresses, learner.Address())
	})
	require.NoError(t, err)
}

// The survivor has restarted, so it may be an old copy, and the learner that its log adds may be a voter with later commits.
func TestDeadVoterAndDeadPendingLearnerAreBothNamed(t *testing.T) {
	t.Parallel()
	settings := quietScenario
	settings.maxBurstSize, settings.maxLineCount, settings.meta.DeadNodeDelay = 10, 1, 10*time.Second
	_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
		demoted := f.servers[0]
		f.demoteServer(demoted, f.servers[1])
		f.RunFor(time.Second)
		leader := f.findLeaders()[0]
		survivor, voter := leader.server, f.servers[2]
		if survivor == voter {
			voter = f.servers[1]
		}
		voter.Kill()
		pending := f.addServer()
		f.startServer(pending)
		for _, leader := range f.findLeaders() {
			leader.requestChange(reconfig.Change{Kind: reconfig.AddLearner, NodeID: pending.node.ID(), Address: pending.Address()}, ignoreDescriptor)
		}
		f.RunFor(100 * time.Millisecond)
		pending.Kill()
		survivor.Kill()
		f.startServer(survivor)
		f.startServer(demoted)
		f.RunFor(10 * time.Second)
		require.True(t, f.operator.isReportedAsAwaited(leader.Descriptor.ID, voter))
		require.True(t, f.operator.isReportedAsAwaited(leader.Descriptor.ID, pending))
		require.ErrorContains(t, survivor.node.Host().CheckReadiness(), fmt.Sprintf("the servers at [%s] must answer or be named too", pending.Address()))

		f.loseServer(pending)
		f.loseServer(voter)
		f.addAndStartServer()
		f.isActive = false // The operator accepts the loss of one of two voters only then (S33).
		f.waitForCommitsWithout(voter)
	})
	require.NoError(t, err)
}
