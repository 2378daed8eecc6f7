package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// runScriptedSeeds runs injectFaults on three to five servers of the latest version, for a few seeds or those of the flags.
func runScriptedSeeds(t *testing.T, injectFaults func(*injector)) {
	const defaultSeedCount = 3
	firstSeed := max(*firstSeedFlag, 1)
	for seed := firstSeed; seed < firstSeed+max(*seedCountFlag, defaultSeedCount); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			settings := drawScenario(seed)
			settings.serverCount, settings.damagesManyStores = 3+int(seed%3), false
			_, err := runSimulation(seed, settings, getLogWriter(), injectFaults)
			require.NoError(t, err)
		})
	}
}

// TestServerOnDivergedCopy starts one server on its disk from a copy of the cluster that has run by itself.
func TestServerOnDivergedCopy(t *testing.T) {
	t.Parallel()
	runScriptedSeeds(t, func(f *injector) {
		f.waitForConvergence()
		diverged := drawElement(f.Random(), f.servers...)
		divergedDisk := f.runCopy()[diverged]
		f.startAll()
		f.waitForConvergence()

		diverged.Kill()
		ownDisk := diverged.Disk()
		diverged.ReplaceDisk(divergedDisk)
		f.runUnmonitored(func() { f.startServer(diverged) })
		f.RunFor(f.DrawDuration(time.Second, 8*time.Second))
		diverged.Kill()
		if f.DrawBool(0.5) {
			f.waitForCommitsWithout(diverged)
		}
		diverged.ReplaceDisk(ownDisk)
	})
}

// runUnmonitored compares the replicas of the processes that action starts only with each other.
func (c *cluster) runUnmonitored(action func()) {
	monitor := c.replicaMonitor
	c.replicaMonitor = &replicaMonitor{simulation: c.simulation, applied: map[logPosition]appliedProposal{}, shards: map[keyspace.ShardID]*shardHistory{}}
	action()
	c.replicaMonitor = monitor
}

// runCopy stops the servers, runs a recovery exercise on copies of their disks, and returns those copies.
func (f *injector) runCopy() (copies map[*server]*simenv.Disk) {
	// No message may cross from one history to the other.
	drainDelay := f.scenario.network.MaxDuplicateDelay + time.Second
	var servers, gateways []*simenv.Host
	disks := map[*server]*simenv.Disk{}
	for _, s := range f.servers {
		s.Kill()
		servers, disks[s] = append(servers, s.Host), s.Disk().Clone()
	}
	for _, g := range f.gateways {
		gateways = append(gateways, g.Host)
	}
	f.Partition(servers, gateways)
	f.RunFor(drainDelay)
	f.runUnmonitored(func() {
		f.startAll()
		f.waitForConvergence()
		for range f.Random().IntN(4) {
			s := drawElement(f.Random(), f.servers...)
			if s.Kill(); f.DrawBool(0.6) {
				s.ReplaceDisk(simenv.NewDisk())
			} else {
				f.RunFor(5 * time.Second)
			}
			f.startServer(s)
			f.waitForConvergence()
		}
	})
	copies = map[*server]*simenv.Disk{}
	for _, s := range f.servers {
		s.Kill()
		copies[s] = s.Disk()
		s.ReplaceDisk(disks[s])
	}
	f.RunFor(drainDelay)
	f.Heal()
	return copies
}

// TestServerResumedFromImage reverts a machine while one peer lags and another is paused.
func TestServerResumedFromImage(t *testing.T) {
	t.Parallel()
	runScriptedSeeds(t, func(f *injector) {
		f.waitForConvergence()
		reverted, paused, lagging := f.servers[0], f.servers[1], f.servers[2]
		image, imageNode := reverted.SaveImage(), reverted.node
		f.startServer(reverted)
		f.waitForConvergence()
		f.Isolate(lagging.Host)
		f.RunFor(f.DrawDuration(time.Second, 6*time.Second))
		paused.Pause()
		reverted.Kill()
		f.Heal()
		reverted.node = imageNode
		reverted.ResumeImage(image, f.DrawBool(0.5))
		reverted.ResetConnections()
		f.RunFor(5 * time.Second)
		paused.Resume()
	})
}
