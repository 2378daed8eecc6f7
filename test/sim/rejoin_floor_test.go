package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// TestLeaderLossWhileRestartedVoterIsBelowItsFloor has a restarted voter hear of entries that only the leader
// has. Its disk may be an old copy that acknowledged them, so the shard waits until the leader is declared lost.
func TestLeaderLossWhileRestartedVoterIsBelowItsFloor(t *testing.T) {
	var faults *injector
	_, err := runSimulation(1, quietScenario, getLogWriter(), func(f *injector) {
		faults = f
		f.workload.stopTraffic()
		lost, restarted := f.servers[0], f.servers[1]
		restarted.Kill()
		f.RunFor(300 * time.Millisecond)
		f.Intercept(func(message simenv.Message) bool {
			return message.From != lost.Address() || message.Channel != transport.ChannelRaft
		})
		for _, leader := range f.findLeaders() {
			if keys := leader.Descriptor.Range; leader.server == lost && keys.End > keys.Start {
				f.requestSplit(leader, keys.Start+1, ignoreDescriptor) // It appends an entry.
			}
		}
		f.RunFor(100 * time.Millisecond)
		f.startServer(restarted)
		f.RunFor(300 * time.Millisecond)
		f.loseServer(lost)
		f.Intercept(nil)
	})
	require.NoError(t, err)
	require.Positive(t, faults.operator.commandCount, "declare-lost commands")
}

// The simulated operator may act beside any rejoining voter. Here the third voter has every entry of the floor, so it must not have to.
func TestLeaderLossNeedsNoOperatorIfTheThirdVoterHasTheFloor(t *testing.T) {
	settings := quietScenario
	settings.maxBurstSize, settings.maxLineCount, settings.meta.DeadNodeDelay = 10, 1, 10*time.Second
	var faults *injector
	_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
		faults = f
		lost, restarted := f.servers[0], f.servers[1]
		restarted.Kill()
		f.Intercept(func(message simenv.Message) bool {
			return message.To != restarted.Address() || message.Channel != transport.ChannelRaft
		})
		f.workload.startBurst()
		f.RunFor(400 * time.Millisecond)
		f.startServer(restarted)
		f.RunFor(300 * time.Millisecond)
		isBelowFloor := func(status replica.Status) bool { return status.IsRejoining && len(status.AwaitedVoters) == 0 }
		require.True(t, slices.ContainsFunc(f.findLeaders(), func(leader leadership) bool {
			return leader.server == lost && slices.ContainsFunc(restarted.getReplicas(), func(status replica.Status) bool {
				return status.Descriptor.ID == leader.Descriptor.ID && isBelowFloor(status)
			})
		}))
		f.loseServer(lost)
		f.Intercept(nil)
	})
	require.NoError(t, err)
	require.Zero(t, faults.operator.commandCount, "declare-lost commands")
}
