package mutation

import (
	"flag"
	"testing"
)

var flowFlag = flag.Bool("flow", false, "disable each rule of flow control, and require its test to fail")

const (
	overloadTrace   = "test/sim/TestOverloadCommitsAtCapacityAndRefusesTheRest"
	contentionTrace = "test/sim/TestContendedKeySlowsOnlyItsOwnOrders"
	failoverTrace   = "test/sim/TestFailoverRefusesNothingAndItsBacklogYields"
	batchingTrace   = "test/sim/TestCommandsShareMessagesAndEntriesUnderLoad"
	burstTrace      = "test/sim/TestBurstQueuesAlsoAfterAnOverload"
	sellingTrace    = "test/sim/TestOrdersForASellingItemWaitForNoLock"
	returnTrace     = "test/sim/TestUnitsAreOnSaleOnceTheCallThatReturnedThemIsAnswered"
	twoSendsTest    = "internal/kv/mvcc/TestTwoSendsOfOneOrderReserveItsUnitsOnce"
	stockModelTest  = "internal/kv/mvcc/TestStockAnswersMatchModel"
	lateReplyTest   = "internal/kv/txn/TestLateReplyRejectsNoTransactionThatFollowsARestock"
	inboxTest       = "internal/base/flow/TestInboxTakesABurstAndStaysShortUnderOverload"
	scanTest        = "internal/base/flow/TestScanLimitFollowsTheLatencyOfTransactions"
)

// flowRules has, for each rule, the package and name of a test that fails after the edit.
var flowRules = []struct {
	name, test string
	edit       edit
}{
	{"window", overloadTrace, edit{"base/flow/window.go", "w.openCount < w.getPriorityLimit(now, priority)", "true"}},
	{"window grows", "test/sim/TestWindowGrowsBeyondItsFloorOnASlowNetwork", edit{"base/flow/window.go", "w.answeredCount += count", ""}},
	{"floor shrinks", overloadTrace, edit{"base/flow/window.go", "w.floorCut+unusedCount+1", "0*unusedCount"}},
	{"floor returns", "internal/base/flow/TestFloorReturnsAfterABacklog", edit{"base/flow/window.go", "w.floorCut-1", "w.floorCut"}},
	{"floor returns only within the horizon", overloadTrace, edit{"base/flow/window.go", "latency < Horizon", "latency < MaxLatency"}},
	{"inbox refuses", "test/sim/TestOrdersAreRefusedOutsideALoopThatHasNoTime", edit{"orders/write/place.go", "w.Coordinator.IsOverloaded(quota.Caller)", "false"}},
	{"inbox yields", inboxTest, edit{"base/flow/inbox.go", " && takenCount < maxTurnKeys", ""}},
	{"inbox shrinks", inboxTest, edit{"base/flow/inbox.go", "Store(true)", "Store(false)"}},
	{"inbox returns", inboxTest, edit{"base/flow/inbox.go", "Store(false)", "Load()"}},
	{"reservations", "internal/kv/txn/TestSlowClusterGetsABoundedBacklog", edit{"kv/txn/admission.go", "t.first.state == stateAwaitingStartTS", "false"}},
	{"bursts queue", burstTrace, edit{"base/flow/admission.go", "burstTimeout = time.Second", "burstTimeout = time.Millisecond"}},
	{"overload refuses at once", overloadTrace, edit{"base/flow/admission.go", "id.window.isOverloaded = true", ""}},
	{"overload ends", burstTrace, edit{"base/flow/window.go", "w.openCount > limit/2", "limit > 0"}},
	{"queues are bounded", "internal/base/flow/TestQueuesAreBoundedInKeysForEachPriority", edit{"base/flow/admission.go", ">= maxQueuedKeys", "< 0"}},
	{"a silence is no failover", overloadTrace, edit{"base/flow/window.go", " && now-w.suspectedAt >= MaxLatency", ""}},
	{"a suspect shard gets nothing", "internal/kv/router/TestOpenCommandsMoveToTheNextLeader", edit{"base/flow/window.go", "!w.isSuspect && ", ""}},
	{"a failover gets longer", failoverTrace, edit{"base/flow/admission.go", "stallTimeout = 2 * time.Second", "stallTimeout = time.Second"}},
	{"a failover's backlog yields", failoverTrace, edit{"base/flow/admission.go", "priority = priorityDeferred", ""}},
	{"an overload refuses that backlog", "internal/base/flow/TestDeferredTransactionDoesNotOutwaitAnOverload", edit{"base/flow/admission.go", " || state == StateOverloaded:", ":"}},
	{"imports yield", "test/sim/TestImportYieldsToOrders", edit{"base/flow/window.go", "priority == PriorityHigh {", "true {"}},
	{"round trips are no backlog", "test/sim/TestNoOrderIsRefusedOnAVerySlowNetwork", edit{"kv/router/failover.go", "r.updateRoundTrip()", ""}},
	{"waiters are no backlog", contentionTrace, edit{"kv/router/windows.go", "r.moveToWindow(waiter, &key.window, !waiter.isWaiting)", ""}},
	{"waiters are bounded", contentionTrace, edit{"kv/router/windows.go", "len(r.contendedKeys) > 0", "false"}},
	{"future waiters count", contentionTrace, edit{"kv/txn/admission.go", "t.keyWindow = window", ""}},
	{"a waiter is refused, not unknown", contentionTrace, edit{"kv/txn/admission.go", `unreachable", ErrOverloaded`, `unreachable", ErrUnavailable`}},
	{"restocks pass the waiters", contentionTrace, edit{"kv/txn/admission.go", " && !new(t.getMutation(i)).IsIncrement()", ""}},
	{"a key's window outlasts its bursts", "internal/kv/router/TestWindowOfAKeyOutlastsThePauseBetweenItsBursts", edit{"kv/router/windows.go", ", Horizon: flow.KeyHorizon", ""}},
	{"S34 a selling item has no waiters", sellingTrace, edit{"kv/mvcc/stock_reserved.go", "!e.isSelling(row, command.StartTS, now)", "now >= 0"}},
	{"S34 own locks reject no order", stockModelTest, edit{"kv/mvcc/reserving_locks.go", " - own.getDecrement()", ""}},
	{"S34 an order reserves once", twoSendsTest, edit{"kv/mvcc/reserving_locks.go", "removeOrder(primaryHash)\n\trow.res", "units += 0\n\trow.res"}},
	{"S34 a committed order reserves nothing", twoSendsTest, edit{"kv/mvcc/reserving_locks.go", "e.decidedOrders.add(row.hash ^ primaryHash)", ""}},
	{"S34 a repeat reserves nothing", "test/sim/TestRepeatsOfCommittedOrdersRejectNoOtherOrder", edit{"kv/txn/attempt_commands.go", "a.keys[index].mayExhaust && !a.keys[index].mayBeReserved", "false"}},
	{"S34 a rejection awaits its reservations", "internal/kv/txn/TestRejectionWaitsForTheEndOfItsReservation", edit{"kv/txn/reserving_locks.go", "t.endingCount == 0 || result.Err != nil", "true"}},
	{"S34 a repeat ends earlier reservations", "internal/kv/txn/TestRepeatEndsTheReservationOfADeadCoordinator", edit{"kv/txn/attempt_outcome.go", "a.endEarlierReservations()", ""}},
	{"S34 standby orders are bounded", "internal/kv/mvcc/TestOrdersFailOnceEnoughOthersWaitForALockThatReservesNothing", edit{"kv/mvcc/standby_orders.go", ">= unreservedUnits+spareStandbyCount", ">= 1<<40"}},
	{"S34 increments do not starve waiters", "internal/kv/shard/TestOverlappingIncrementsDoNotStarveARejection", edit{"kv/mvcc/stock_reserved.go", "command.QueuedAtSlot != 0", "false"}},
	{"credits do not starve orders", "internal/kv/shard/TestOverlappingCreditsDoNotStarveADebit", edit{"kv/mvcc/starvation.go", "r.HoldsIncrements &&", "false &&"}},
	{"S34 a failure settles stale locks", "internal/kv/shard/TestReservedFailureSettlesAnOrphanedLock", edit{"kv/shard/leader.go", "l.getQueue(row)", ""}},
	{"S34 a return awaits its increments", returnTrace, edit{"kv/txn/attempt_outcome.go", "a.missingCommits++", ""}},
	{"S34 so does its repeat", returnTrace, edit{"orders/write/returned_units.go", "len(lines) == 0", "true"}},
	{"S34 failing orders lock no scarce unit", "internal/kv/txn/TestScarceKeyIsGuardedOnlyWhileItsTransactionsBreakOtherRules", edit{"kv/txn/scarce_keys.go", "now < s.guardedUntil", "false"}},
	{"a resent prewrite is rolled back", "internal/kv/txn/TestResentPrewriteThatCrossesItsRejectionLeavesNoLock", edit{"kv/txn/attempt.go", "reply.WasResent &&", "false &&"}},
	{"small carts go first", "internal/kv/txn/TestSingleLineGetsTheLastUnitBeforeAnOlderCart", edit{"kv/txn/attempt.go", "maxPriorityOffset = 2000", "maxPriorityOffset = 0"}},
	{"a key keeps a recent waiter", "internal/base/flow/TestFullWindowOfAKeyThatMaySellOutKeepsARecentWaiter", edit{"base/flow/window.go", "w.MayExhaust && now >= w.nextStartAt", "false"}},
	{"a key's backlog yields", "internal/base/flow/TestQueueThatAKeyReleasesDoesNotOverloadAShard", edit{"base/flow/admission.go", "hasQueuedAtKey || ", ""}},
	{"the lock timeout outlasts an orphan", "internal/kv/shard/TestLockTimeoutOutlastsTheWaitForAnOrphanedLock", edit{"kv/shard/lock_timeout.go", "2 * maxLockTimeout", "2 * lifetimeWindow"}},
	{"a failure is shared", "internal/kv/txn/TestFailureOfALaterTransactionRejectsTheWaitersWithItsCondition", edit{"kv/txn/shared_failure.go", "!mutation.MayExhaust ||", "true ||"}},
	{"a prewrite's failure is dated by its send", lateReplyTest, edit{"kv/txn/attempt.go", "(index, a.startedAt", "(index, a.worker.now"}},
	{"a check's failure is dated by its send", lateReplyTest, edit{"kv/txn/attempt_checks.go", "(index, a.checkedAt", "(index, a.worker.now"}},
	{"a wait ends early", contentionTrace, edit{"base/flow/admission.go", "return timeout / 4", "return timeout"}},
	{"scans yield", "test/sim/TestBulkReadsYieldToOrders", edit{"base/flow/scans.go", "s.extraCount /= 2", "s.extraCount++"}},
	{"scans speed up", scanTest, edit{"base/flow/scans.go", "s.extraCount+1", "s.extraCount"}},
	{"scans run freely without orders", scanTest, edit{"base/flow/scans.go", " || now > s.periodEnd+idleTimeout", ""}},
	{"an unused scan limit falls", scanTest, edit{"base/flow/scans.go", "min(s.extraCount, s.runningCount)", "s.extraCount+0"}},
	{"queued scans are bounded", scanTest, edit{"base/flow/scans.go", ">= maxQueuedScans", "< 0"}},
	{"reads are bounded", "internal/kv/txn/TestReadsAreBounded", edit{"kv/txn/admission.go", ">= flow.MaxReadKeys", "< 0"}},
	{"no resend into a backlog", "internal/kv/router/TestShardWithABacklogIsUnreachableUntilItDrains", edit{"base/flow/window.go", "now+backlogMemory*latency", "0"}},
	{"no abort in a backlog", overloadTrace, edit{"base/flow/retry.go", "FailoverTimeout+backlogMemory*w.getBacklog(now)", "FailoverTimeout"}},
	{"few probes into a backlog", "internal/base/flow/TestProbesAreRarerWhileAShardHasABacklog", edit{"base/flow/retry.go", "w.getBacklog(now)/2", "0"}},
	{"few probes in all", "internal/kv/router/TestProbeRateIsBoundedWhenEveryShardIsSilent", edit{"base/flow/retry.go", "*probeIntervalPerShard", "*0"}},
	{"saturated servers keep leading", "internal/network/health/TestOverloadRaisesSuspicionOnlyOfABrokenLink", edit{"network/health/observer.go", "if isOverloaded {", "if false {"}},
	{"unapplied bytes", "internal/kv/shard/TestLeaderWithoutQuorumDropsPrewritesAtItsLimit", edit{"base/flow/leader.go", "> MaxUnappliedBytes", "< 0"}},
	{"queued loads", "internal/kv/shard/TestLeaderDropsPrewritesAtItsLimitOfLoads", edit{"base/flow/leader.go", "> MaxQueuedLoads", "< 0"}},
	{"gathering by load", batchingTrace, edit{"base/flow/batching.go", "gatherTimePerRate = 150", "gatherTimePerRate = 0"}},
	{"gathering by fan-out", "test/sim/TestWideFanOutFlushesLessOften", edit{"base/flow/batching.go", "maxFanOutGatherTime = 150", "maxFanOutGatherTime = 0"}},
	{"pipeline delay", batchingTrace, edit{"base/flow/batching.go", "pacedCommandRate = 10_000", "pacedCommandRate = 1 << 30"}},
	{"few rounds at a peak", "test/sim/TestNodesAtTheirPeakStartFewRounds", edit{"base/flow/batching.go", "peakCommandRate = 200_000", "peakCommandRate = 1 << 30"}},
	{"the oracle's budget", "internal/cluster/tso/TestRequestsStayWithinTheirBudget", edit{"cluster/tso/client.go", "c.requestInterval = decoded.requestInterval", ""}},
	{"no resend to a slow oracle", "internal/cluster/tso/TestSlowOracleThatAnswersInOrderGetsNoResends", edit{"cluster/tso/client.go", "now-c.lastReplyAt >= resendDelay", "true"}},
	{"one slow reply delays no flush", "internal/base/flow/TestOneSlowReplyBarelyRaisesTheGatherTime", edit{"base/flow/batching.go", "min(sample, 2*average+time.Millisecond)", "sample"}},
	{"clients back off", "internal/base/flow/TestRefusedClientsResendLittle", edit{"base/flow/retry.go", "if wasRefused", "if false"}},
}

func TestEachFlowRuleHasATestThatNeedsIt(t *testing.T) {
	for _, rule := range flowRules {
		checkWeakenedRule(t, weakenedRule{rule.name, rule.test, []edit{rule.edit}}, *flowFlag)
	}
}
