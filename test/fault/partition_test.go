package fault

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// partitionKinds report whether a direction is blocked. Under each, the other servers must take over.
var partitionKinds = map[string]func(target, from, to string) bool{
	"isolated": func(target, from, to string) bool { return from == target || to == target },
	// The deposed leader keeps receiving requests.
	"reachable_only_by_gateways": func(target, from, to string) bool {
		return (from == target || to == target) && from != anyGateway && to != anyGateway
	},
	"cannot_send":    func(target, from, _ string) bool { return from == target },
	"cannot_receive": func(target, _, to string) bool { return to == target },
}

func TestPartitionLeaders(t *testing.T) {
	for kind, isBlocked := range partitionKinds {
		t.Run(kind, func(t *testing.T) {
			network := newNetwork(t)
			runScenario(t, localcluster.Config{Advertise: network.startProxy}, 2, func(s *scenario) {
				s.forEachLeader(func(name string) {
					s.logf("partition: %s is %s", name, kind)
					network.partition(func(from, to string) bool { return isBlocked(name, from, to) })
					s.waitUntilAvailable()
					network.heal()
					s.waitUntilAvailable()
				})
			})
		})
	}
}

// Faults overlap and follow one another without waiting for recovery, so that they also hit
// elections, catch-up and lock resolution.
func TestRandomFaults(t *testing.T) {
	network := newNetwork(t)
	random := rand.New(rand.NewPCG(*seed, 0))
	config := localcluster.Config{Advertise: network.startProxy, GatewayFlags: []string{"--fault-abandon-rate=0.01"}}
	runScenario(t, config, 5, func(s *scenario) {
		var undoPrevious func()
		var previous string
		for range 12 {
			names := append(s.listProcesses(), s.listServers()...) // Servers are twice as likely.
			name := names[random.IntN(len(names))]
			if name == previous {
				continue
			}
			undo := s.injectRandomFault(random, network, name)
			// The delays are part of the fault, not a wait for a condition.
			time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
			if undoPrevious != nil {
				undoPrevious()
			}
			time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
			undoPrevious, previous = undo, name
		}
		undoPrevious()
		s.waitUntilReady()
		s.waitUntilAvailable()
	})
}

func (s *scenario) injectRandomFault(random *rand.Rand, network *network, name string) (undo func()) {
	switch random.IntN(3) {
	case 0:
		s.kill(name)
		return func() { s.restart(name) }
	case 1:
		s.pause(name)
		return func() { s.resume(name) }
	}
	blocked := map[[2]string]bool{}
	endpoints := append(s.listServers(), anyGateway)
	for range 2 * len(endpoints) {
		blocked[[2]string{endpoints[random.IntN(len(endpoints))], endpoints[random.IntN(len(endpoints))]}] = true
	}
	s.logf("partition: %v", blocked)
	network.partition(func(from, to string) bool { return blocked[[2]string{from, to}] })
	return network.heal
}
