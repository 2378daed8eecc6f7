package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/simenv"
	"github.com/jorvik-market/jorvik/internal/transport"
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
