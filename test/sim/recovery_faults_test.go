package sim

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// These faults take several steps in an order that independent faults rarely produce.

// demotionDelay is the silence after which a leader demotes a voter (S26).
const demotionDelay = 3 * time.Second

var (
	pathRestartBesideDeadServer = coverage.NewPath("sim_restart_beside_dead_server")
	pathLossBesideDemotedVoter  = coverage.NewPath("sim_disk_loss_beside_demoted_voter")
	pathDeclaredServerReturned  = coverage.NewPath("sim_declared_server_returned")
)

// restartBesideDeadServer restarts a server before, during or after the demotion of a dead one.
func (f *injector) restartBesideDeadServer() {
	delay := drawElement(f.Random(), f.DrawDuration(0, 2*demotionDelay), demotionDelay+f.DrawDuration(0, time.Second))
	f.stopServerFor(f.drawServer(), delay+f.DrawDuration(0, 2*time.Second))
	f.runWhileActive(delay, func() {
		pathRestartBesideDeadServer.Record()
		f.crashServer()
	})
}

// loseDiskBesideDemotedVoter leaves one disk with every commit.
func (f *injector) loseDiskBesideDemotedVoter() {
	dead, faulty := f.drawServer(), f.drawServer()
	if dead == faulty {
		return
	}
	f.stopServerFor(dead, demotionDelay+f.DrawDuration(time.Second, 6*time.Second))
	f.runWhileActive(demotionDelay+f.DrawDuration(0, 1500*time.Millisecond), func() {
		f.injectDiskFault(faulty, func() {
			pathLossBesideDemotedVoter.Record()
			drawElement(f.Random(), f.eraseDiskOf, f.eraseDiskOf, f.restoreOldDiskOf, f.damageFilesOf)(faulty)
		})
	})
}

// stopServerFor keeps a server down for duration, or for good if R1 allows that.
func (f *injector) stopServerFor(s *server, duration time.Duration) {
	f.extendFaults(duration)
	f.splitDuring(duration)
	if f.DrawBool(0.4) && f.isFaultAllowed(s, false) && f.canLoseServer() {
		f.loseServer(s)
		return
	}
	f.logFault("stop", "host", s.Address(), "duration", duration)
	s.Crash(f.drawCrashMode())
	s.earliestStartTime = f.Now() + duration
	f.After(duration, func() { f.startServer(s) })
}

// declareCutOffServer is an operator's mistake that R1 allows: the declared server
// still runs, and returns with its data before its disk is erased.
func (f *injector) declareCutOffServer(s *server) {
	if s.isCutOff || !f.isFaultAllowed(s, true) {
		return
	}
	f.logFault("cut off", "host", s.Address())
	// Other disk faults wait from now on, so that R1 allows the command.
	s.isCutOff, s.isBeingDeclared = true, true
	f.runWhileActive(f.DrawDuration(0, demotionDelay), f.crashServer)
	delay := f.DrawDuration(time.Second, demotionDelay+time.Second)
	f.extendFaults(delay + 3*time.Second)
	f.splitDuring(delay + 3*time.Second)
	f.After(delay, func() {
		isAwaited := func(shard *shardHistory) bool { return f.operator.isReportedAsAwaited(shard.newest.ID, s) }
		if f.isActive && slices.ContainsFunc(f.replicaMonitor.refreshShards(), isAwaited) {
			f.operator.declareLost([]*server{s}, func() { f.reconnectDeclaredServer(s) })
		} else {
			s.isCutOff, s.isBeingDeclared = false, false
		}
	})
}

func (f *injector) reconnectDeclaredServer(s *server) {
	hasUnnoticedFault := s.fault != nil && s.fault.unawareProcess != nil
	s.isBeingDeclared, s.declaredReplicas = false, append(s.declaredReplicas, listStores(s.Disk())...)
	if s.markFaulty(); !hasUnnoticedFault {
		s.fault.unawareProcess = nil
	}
	f.After(f.drawFaultDuration()/4, func() {
		pathDeclaredServerReturned.Record()
		f.logFault("reconnect", "host", s.Address())
		s.isCutOff = false
		f.workload.startBurst()
		f.runWhileActive(f.drawFaultDuration(), func() { f.injectDiskFault(s, func() { f.eraseDiskOf(s) }) })
	})
}

// isCutOff lasts through Heal, which ends the other partitions.
func (f *injector) isCutOff(message simenv.Message) bool {
	isGateway := func(g *gateway) bool { return g.Address() == message.From || g.Address() == message.To }
	return message.From != message.To && slices.ContainsFunc(f.servers, func(s *server) bool {
		return s.isCutOff && (s.Address() == message.From || s.Address() == message.To) && !slices.ContainsFunc(f.gateways, isGateway)
	})
}

// splitDuring splits shards at random times in half of all calls.
func (f *injector) splitDuring(duration time.Duration) {
	for range drawElement(f.Random(), 0, 0, 1, 3) {
		f.runWhileActive(f.DrawDuration(0, duration), f.splitShard)
	}
}
