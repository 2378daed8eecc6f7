package sim

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// injector injects faults into a cluster until heal.
type injector struct {
	*cluster
	workload *workload
	operator *operator
	isActive bool

	// messageFilters hold or drop the messages for which they return false.
	messageFilters []*messageFilter
	deferredFaults []deferredFault
	splitCount     int
	// endTime is when the random faults end.
	endTime, maxEndTime time.Duration
}

// maxFaultExtension bounds the cost of a run.
const maxFaultExtension = 8 * time.Second

func startInjector(c *cluster, w *workload) *injector {
	f := &injector{cluster: c, workload: w, isActive: true}
	f.operator = &operator{injector: f}
	f.repeatWhile(func() bool { return f.isActive }, accountingInterval, f.injectDeferredFault)
	f.repeatWhile(func() bool { return true }, 500*time.Millisecond, f.operator.superviseShards)
	return f
}

func (f *injector) injectRandomFaults() {
	mix := drawMix(f.Random(), []weightedAction{
		{3, f.crashServer},
		{2, f.crashServerAtDiskOperation},
		{1, f.crashManyServers},
		{1, f.restartServerGracefully},
		{2, f.crashGatewayAtMessage},
		{2, f.pauseServer},
		{1, f.pauseGateway},
		{1, f.jumpClock},
		{1, f.transferLeadership},

		{2, f.partitionRandomly},
		{2, f.isolateLeader},
		{1, f.reportFalseDisconnect},
		{3, f.holdMessages},
		{2, f.replayMessages},
		{1, f.degradeServer},
		{1, f.breakLink},

		{1, f.stallDisk},
		{1, f.slowDisk},
		{1, f.fillDisk},
		{2, f.newDiskFault(f.restoreOldDiskOf)},
		{1, f.rollBackRecentAcknowledgements},
		{1, f.newDiskFault(f.eraseDiskOf)},
		{3, f.newDiskFault(f.damageFilesOf)},
		{2, f.newDiskFault(f.failLogWritesOf)},
		{1, f.damageManyStores},
		{1, f.damageCoveredFrames},
		{1, f.failReads},

		{1, f.restartBesideDeadServer},
		{1, f.loseDiskBesideDemotedVoter},
		{1, f.newDiskFault(f.declareCutOffServer)},

		{2, f.splitShard},
		{2, f.splitAtFastPrewrite},
		{3, f.injectRandomLateLock},
		{3, f.stallCapture},
		{3, f.stallRejection},
		{3, f.stallLastUnit},
		{2, f.moveReplica},
		{1, f.addAndStartServer},
		{1, f.decommissionServer},
		{1, f.newDiskFault(f.replaceServer)},
	})
	if f.scenario.damagesManyStores {
		mix = append(mix, slices.Repeat([]func(){f.damageManyStores}, 1+len(mix)/6)...)
	}
	isActive := func() bool { return f.isActive }
	f.SetNetworkConditions(f.scenario.network)
	f.Intercept(f.filterMessage)
	f.repeatWhile(isActive, f.scenario.faultDuration/6, func() { f.copyDiskOf(f.drawServer()) })
	// A burst precedes each fault, so that the fault finds transactions at every step.
	lastStartTime := f.Now() + f.scenario.faultDuration
	f.repeatWhile(func() bool { return f.Now() < lastStartTime }, f.scenario.faultDuration/time.Duration(f.scenario.faultCount), func() {
		f.workload.startBurst()
		f.runWhileActive(f.drawShortDelay(), drawElement(f.Random(), mix...))
	})
	f.endTime = f.Now() + f.scenario.faultDuration
	f.maxEndTime = f.endTime + maxFaultExtension
	for f.Now() < f.endTime {
		f.RunFor(f.endTime - f.Now())
	}
}

// extendFaults leaves duration for the remaining steps of a fault.
func (f *injector) extendFaults(duration time.Duration) {
	f.endTime = min(max(f.endTime, f.Now()+duration), f.maxEndTime)
}

// heal ends every fault. Messages that are held or duplicated may still arrive.
func (f *injector) heal() {
	f.logger.Info("heal")
	f.isActive = false
	f.SetNetworkConditions(simenv.NetworkConditions{})
	f.Intercept(nil)
	f.Heal()
	for _, each := range f.servers {
		each.SetDiskFull(false)
		each.StallDisk(0)
		each.Degrade(simenv.Degradation{})
		each.earliestStartTime = 0
		if each.Process() != nil {
			each.CrashAtDiskOperation(0, simenv.CrashMode{}, nil)
		}
	}
	for _, host := range f.getHosts() {
		host.Resume()
	}
	for _, each := range f.servers {
		if each.Process() == each.drainingProcess {
			each.Kill()
		}
	}
	f.addMissingServers()
	f.startAll()
}

func (f *injector) runWhileActive(delay time.Duration, action func()) {
	f.After(delay, func() {
		if f.isActive {
			action()
		}
	})
}

func (f *injector) logFault(name string, attributes ...any) {
	f.logger.Info("fault: "+name, attributes...)
}

func (f *injector) drawShortDelay() time.Duration {
	return f.DrawDuration(0, drawElement(f.Random(), 2*time.Millisecond, 10*time.Millisecond, 50*time.Millisecond))
}

// drawFaultDuration spans the lock timeout, the failure timeout, the sweep of old
// locks and, rarely, the default timeouts of calls.
func (f *injector) drawFaultDuration() time.Duration {
	if f.DrawBool(0.02) {
		return f.DrawDuration(10*time.Second, 15*time.Second)
	}
	return f.DrawDuration(0, drawElement(f.Random(), 50*time.Millisecond, 500*time.Millisecond, 2*time.Second, 5*time.Second))
}

func (f *injector) drawCrashMode() simenv.CrashMode {
	return simenv.CrashMode{LosesPower: f.DrawBool(0.7), IsSilent: f.DrawBool(0.3)}
}

// drawServer favors leaders, and above all the oracle's.
func (f *injector) drawServer() *server {
	leaders := f.findLeaders()
	for _, leader := range leaders {
		if leader.Descriptor.ID == keyspace.MetaShardID && f.DrawBool(0.3) {
			return leader.server
		}
	}
	if len(leaders) > 0 && f.DrawBool(0.5) {
		return drawElement(f.Random(), leaders...).server
	}
	return drawElement(f.Random(), f.servers...)
}

func (f *injector) getServerHosts() []*simenv.Host {
	var hosts []*simenv.Host
	for _, each := range f.servers {
		hosts = append(hosts, each.Host)
	}
	return hosts
}

func (f *injector) getHosts() []*simenv.Host {
	hosts := f.getServerHosts()
	for _, each := range f.gateways {
		hosts = append(hosts, each.Host)
	}
	return hosts
}

// scheduleRestart sometimes crashes the server again while it recovers.
func (f *injector) scheduleRestart(s *server) {
	f.runWhileActive(f.drawFaultDuration(), func() {
		f.startServerWith(s, func() {
			if f.DrawBool(0.15) {
				f.armCrash(s)
			}
		})
	})
}

func (f *injector) crashAndRestart(s *server, mode simenv.CrashMode) {
	f.logFault("crash", "host", s.Address(), "mode", mode)
	s.Crash(mode)
	f.scheduleRestart(s)
}

func (f *injector) crashServer() { f.crashAndRestart(f.drawServer(), f.drawCrashMode()) }

func (f *injector) crashManyServers() {
	mode, crashRate := f.drawCrashMode(), drawElement(f.Random(), 0.6, 1)
	for _, each := range f.servers {
		if f.DrawBool(crashRate) {
			f.crashAndRestart(each, mode)
		}
	}
}

func (f *injector) crashServerAtDiskOperation() {
	if s := f.drawServer(); s.Process() != nil {
		f.armCrash(s)
	}
}

func (f *injector) armCrash(s *server) {
	mode, operationCount := f.drawCrashMode(), 1+f.Random().IntN(drawElement(f.Random(), 10, 60))
	s.CrashAtDiskOperation(operationCount, mode, func() {
		f.logFault("crash in a task", "host", s.Address(), "mode", mode)
		f.scheduleRestart(s)
	})
}

func (f *injector) restartServerGracefully() { f.drainAndRestart(f.drawServer()) }

func (f *injector) drainAndRestart(s *server) {
	process := s.Process()
	if process == nil || process == s.drainingProcess {
		return
	}
	s.drainingProcess = process
	f.logFault("drain", "host", s.Address())
	stop := func() {
		if process.IsAlive() {
			s.Kill()
			f.After(f.drawShortDelay(), func() { f.startServer(s) })
		}
	}
	draining := s.node
	draining.Drain(func() { draining.Close(func() { f.After(0, stop) }) })
	f.After(2*time.Second, stop)
}

func (f *injector) pauseHost(host *simenv.Host) {
	duration := f.drawFaultDuration()
	f.logFault("pause", "host", host.Address(), "duration", duration)
	host.Pause()
	// Requests wait in the paused process, and race with its timers once it resumes.
	f.runWhileActive(max(0, duration-f.drawShortDelay()), f.workload.startBurst)
	f.After(duration, host.Resume)
}

func (f *injector) pauseServer() { f.pauseHost(f.drawServer().Host) }

func (f *injector) pauseGateway() {
	g := drawElement(f.Random(), f.gateways...)
	g.pauseCount++
	f.pauseHost(g.Host)
}

func (f *injector) jumpClock() {
	host := drawElement(f.Random(), f.drawServer().Host, drawElement(f.Random(), f.getHosts()...))
	magnitude := drawElement(f.Random(), time.Second, time.Minute, 24*time.Hour)
	delta := f.DrawDuration(-magnitude, magnitude)
	f.logFault("clock jump", "host", host.Address(), "delta", delta)
	host.JumpClock(delta)
	f.oracleMonitor.jumpedHosts[host.Address()] = true
	if f.DrawBool(0.5) {
		f.After(f.drawFaultDuration(), func() { host.JumpClock(-delta) })
	}
}

func (f *injector) transferLeadership() {
	for _, leader := range f.findLeaders() {
		if f.DrawBool(0.5) {
			continue
		}
		target := drawElement(f.Random(), leader.Descriptor.Replicas...)
		f.logFault("transfer leadership", "shard", leader.Descriptor.ID, "to", target.Address)
		leader.requestTransfer(target)
	}
}
