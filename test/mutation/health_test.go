package mutation

import (
	"flag"
	"testing"
)

var healthFlag = flag.Bool("health", false, "disable each reaction to a degraded server or link, and require its test to fail")

const (
	degradedTrace = "test/sim/TestDegradedServerLosesItsLeaderships"
	controlTrace  = "test/sim/TestFaultsOfNoSingleServerMoveNothing"
	capacityTest  = "internal/replication/replica/TestSlowLeaderIsReplacedOnlyByVotersWithCapacity"
	relayTrace    = "test/sim/TestOneGatewayReachesTheOracleThroughARelay"
)

var healthRules = []weakenedRule{
	{"degradations", degradedTrace, []edit{{"network/health/classifier.go", "gatewayMargin > 0 || peerSuspicionCount > max(len(working), 1)", "gatewayMargin > 9 || peerSuspicionCount > 9"}}},
	{"disk delay", degradedTrace, []edit{{"network/health/path.go", "reply.DiskDelay,", "0,"}}},
	{"CPU stalls", "test/sim/TestServerThatLosesHalfItsCPULosesItsLeaderships", []edit{{"network/health/path.go", "stallWeight*p.cpu.Stall", "0*p.cpu.Stall"}}},
	{"own work is no stall", "internal/network/health/TestCPUMeterCountsOnlyRecurringStallsFromOutside", []edit{{"network/health/cpu_meter.go", "dueAt - cpuTimePerCore", "dueAt"}}},
	{"standing delay", "internal/network/health/TestBurstsOfWorkRaiseNoSuspicion", []edit{{"network/health/path.go", "slices.Min(p.roundTrips[:])", "slices.Min(p.roundTrips[:1])"}}},
	{"no successor in backoff", "internal/replication/replica/TestSlowLeaderIsNotReplacedByAServerInBackoff", []edit{{"replication/replica/successor.go", "!successor.IsInBackoff", "true"}}},
	{"no busy successor", capacityTest, []edit{{"replication/replica/successor.go", " && !successor.CPUPercent.IsBusy()", ""}}},
	{"no overloaded successor", capacityTest, []edit{{"replication/replica/successor.go", " && r.hasLeaderCapacity()", ""}}},
	{"slow voters lead under overload", "test/sim/TestOverloadedServerReturnsLeadershipsToSlowPeers", []edit{{"cluster/placement/leaders.go", "load.IsOverloaded()", "false"}}},
	{"overdue leader", "internal/replication/replica/TestWritesResumeAfterLeaderFailure", []edit{{"replication/peer/sessions.go", " && !s.IsOverdue", ""}}},
	{"one pre-candidate", "internal/replication/replica/TestPausedLeaderCausesNoSplitVote", []edit{{"replication/replica/pre_vote.go", " && r.admitPreCandidate(message)", ""}}},
	{"baseline", controlTrace, []edit{{"network/health/observer.go", "2*baseline+lateMargin", "0*baseline+lateMargin"}}},
	{"one gateway is no majority", relayTrace, []edit{{"network/health/classifier.go", "gatewayMargin--", ""}}},
	{"relay for gateways", relayTrace, []edit{{"network/monitor/relay.go", "relay = suspect.Relay", "_ = suspect"}}},
	{"relay for locks", "test/sim/TestLocksSettleAcrossABrokenLink", []edit{{"network/monitor/relay.go", "relay = suspect.Relay", "_ = suspect"}}},
	{"eviction", "test/sim/TestFollowersEvictALeaderThatHearsNoSuspicion", []edit{{"replication/replica/eviction.go", "r.campaign(r.node.campaignWithoutPreVote)", ""}}},
	{"leader reaches both", "test/sim/TestServerThatReachesBothEndsOfABrokenLinkLeads", []edit{{"network/health/view.go", "broken.From == address &&", "false &&"}}},
	{"backoff", "test/sim/TestLeadershipReturnsAfterBackoff", []edit{{"network/health/backoff.go", " || now < p.endsAt }", " }"}}},
	{"unanswered heartbeats", "test/sim/TestServerThatAcceptsNoConnectionIsNotLive", []edit{{"cluster/meta/session.go", "if !beat.IsUnanswered {", "if true {"}}},
	{"snapshot keeps its files", "internal/replication/replica/TestInterruptedTransferKeepsItsFiles", []edit{{"replication/replica/snapshot_receive.go", "former.sender.ID == sender.ID", "false"}}},
	{"snapshot outlasts silence", "internal/replication/replica/TestSnapshotCrossesASlowLinkOnce", []edit{{"replication/replica/snapshot_send.go", "case r.isLost(f.Replica) ||", "case !r.isAwaited(f) ||"}}},
}

func TestEachHealthRuleHasATestThatNeedsIt(t *testing.T) {
	for _, rule := range healthRules {
		checkWeakenedRule(t, rule, *healthFlag)
	}
}
