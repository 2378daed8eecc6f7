package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimitsAreConsistent(t *testing.T) {
	const timeout = TransactionTimeout
	// A lock lives for its prewrite, the primary's commit and its own.
	const lockLifetime = 3 * (MaxLatency + maxTransitTime + maxFanOutGatherTime)
	for reason, pair := range map[string][2]time.Duration{
		"gathering alone would fill a window":                  {maxFanOutGatherTime, Horizon + 1},
		"a full window would cut its own floor":                {2 * Horizon, MaxLatency},
		"a full window would pass for a silence":               {Horizon, SilenceTimeout},
		"a backlog would cause resends":                        {2 * MaxLatency, ResendInterval},
		"the sweep would roll back live attempts":              {lockLifetime, SweepAge},
		"one lost resend would drop a waiter":                  {2 * ResendInterval, WaiterTimeout},
		"one lost message would refuse a waiter":               {2 * ResendInterval, GetKeyWaitTimeout(timeout)},
		"a failover would time out as a burst":                 {2 * MaxLatency, burstTimeout},
		"a failover would get less time than a burst":          {burstTimeout, stallTimeout},
		"a failover's backlog would have no time to drain":     {2 * stallTimeout, GetQueueTimeout(timeout)},
		"a transaction that queued and waited would time out":  {GetQueueTimeout(timeout) + GetKeyWaitTimeout(timeout) + lockLifetime, timeout},
		"scans would yield only once windows are already full": {slowLatency, Horizon / 2},
	} {
		require.Less(t, pair[0], pair[1], reason)
	}
	require.Less(t, minFloor, KeyFloor, "RecordLatency would raise a floor")
	require.LessOrEqual(t, maxRunningScans*MaxScanRows, MaxReadKeys/2, "bulk scans would get other reads refused")
	require.Less(t, 2*maxTurnKeys, overloadedInboxKeys, "an overloaded inbox would leave its loop idle")
	require.Less(t, overloadedInboxKeys, maxQueuedKeys, "an overload would lengthen an inbox")
	require.Less(t, MinBulkScanRows, MaxScanRows, "no scan would yield")
}

func TestFIFOKeepsItsOrderWhileItGrows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var queue fifo[int]
	for pushedCount, removedCount := 0, 0; pushedCount < 5000; {
		if queue.count == 0 || random.IntN(5) < 3 {
			queue.push(pushedCount)
			pushedCount++
		} else {
			require.Equal(t, removedCount, queue.removeFirst())
			removedCount++
		}
	}
}

// request is a Transaction that takes one unit of one window.
type request struct {
	window                     *Window
	now                        *time.Duration
	startedCount, refusedCount int
	hasFailed                  bool
}

func (r *request) FindClosedWindow(priority Priority) *Window {
	if r.window.GetState(*r.now, priority) == StateOpen {
		return nil
	}
	return r.window
}

func (*request) GetCaller() *Caller { return nil }

func (*request) IsSheddable() bool { return false }

func (*request) Prefetch() {}

func (*request) RecordTurn() {}

func (r *request) HasFailed() bool { return r.hasFailed }

func (r *request) Start() {
	r.window.Acquire()
	r.startedCount++
}

func (r *request) Refuse(State) { r.refusedCount++ }

func TestQueuesAreBoundedInKeysForEachPriority(t *testing.T) {
	const keyCount, submittedCount = 128, 10_000
	var now time.Duration
	admission := Admission{Timeout: time.Minute}
	for priority := range priorityCount {
		submitted := &request{window: &Window{}, now: &now}
		for range submittedCount {
			admission.Submit(now, submitted, keyCount, priority)
		}
		require.Equal(t, submittedCount-maxQueuedKeys/keyCount, submitted.refusedCount)
	}
}

func TestEveryTransactionIsStartedOrRefusedOnce(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var now time.Duration
		admission, windows := Admission{Timeout: 12 * time.Second}, []Window{{Floor: 16}, {Floor: 16}, {Floor: 16}}
		var requests []*request
		for range 5000 {
			now += time.Duration(random.Int64N(int64(PollInterval)))
			switch window, draw := &windows[random.IntN(len(windows))], random.IntN(200); {
			case draw == 0:
				window.Suspect(now)
			case draw == 1:
				window.ClearSuspicion()
			case draw < 60 && window.openCount > 0:
				window.Release(now, true)
			default:
				requests = append(requests, &request{window: window, now: &now})
				admission.Submit(now, requests[len(requests)-1], 1, Priority(random.IntN(int(priorityCount))))
			}
			admission.Poll(now)
		}
		now += admission.Timeout
		admission.Poll(now)
		require.Empty(t, admission.queues)
		require.Zero(t, admission.queuedKeyCounts)
		for _, each := range requests {
			require.Equal(t, 1, each.startedCount+each.refusedCount, "seed %d", seed)
		}
	}
}

func TestDeferredTransactionDoesNotOutwaitAnOverload(t *testing.T) {
	now, admission, window := MaxLatency, Admission{Timeout: TransactionTimeout}, &Window{}
	window.Suspect(0)
	order, importedRow := &request{window: window, now: &now}, &request{window: window, now: &now}
	admission.Submit(now, order, 1, PriorityHigh)
	admission.Submit(now, importedRow, 1, PriorityLow)
	window.ClearSuspicion()
	window.isOverloaded = true
	admission.Poll(now + 2*burstTimeout)
	require.Equal(t, []int{1, 0}, []int{order.refusedCount, importedRow.refusedCount})
}

func TestFloorReturnsAfterABacklog(t *testing.T) {
	window := Window{Floor: ShardFloor}
	window.RecordLatency(0, MaxLatency)
	require.Equal(t, minFloor, window.getLimit(0))
	for range ShardFloor {
		window.RecordLatency(0, time.Millisecond)
	}
	require.Equal(t, ShardFloor, window.getLimit(0))
}

func TestInboxTakesABurstAndStaysShortUnderOverload(t *testing.T) {
	const batchKeyCount, turnTime = 512, 4 * time.Millisecond
	var now time.Duration
	inbox := Inbox{Shares: new(InboxShares)}
	// runTurns offers keyCount keys before each turn, and returns the last batch's wait.
	runTurns := func(duration time.Duration, keyCount int) (wait time.Duration, refusedCount int) {
		for end := now + duration; now < end; now += turnTime {
			for range keyCount / batchKeyCount {
				if pushedAt := now; inbox.GetState() == StateOpen {
					inbox.Reserve(nil, batchKeyCount)
					inbox.Push(nil, batchKeyCount, func() { wait = now - pushedAt })
				} else {
					refusedCount++
				}
			}
			inbox.RunTurn(now)
		}
		return wait, refusedCount
	}
	wait, refusedCount := runTurns(1400*time.Millisecond, 4*maxTurnKeys)
	require.Positive(t, refusedCount)
	require.Less(t, wait, slowLatency, "wait under overload")

	runTurns(burstTimeout+Horizon, maxTurnKeys/2)
	_, refusedCount = runTurns(turnTime, maxQueuedKeys)
	require.Zero(t, refusedCount, "refusals of a burst after the overload")
}

func TestScanLimitFollowsTheLatencyOfTransactions(t *testing.T) {
	now, limiter := time.Minute, ScanLimiter{}
	for range maxQueuedScans {
		require.True(t, limiter.Submit(func() {}))
	}
	require.False(t, limiter.Submit(func() {}))
	// runPeriods restarts every scan in each period, and returns how many then run.
	runPeriods := func(count int, latency time.Duration) int {
		for range count {
			now += scanPeriod
			limiter.RecordTransaction(now, latency)
			for limiter.runningCount > 0 {
				limiter.Finish()
			}
			limiter.Poll(now)
		}
		return limiter.runningCount
	}
	require.Equal(t, maxRunningScans, runPeriods(2*maxRunningScans, time.Millisecond))
	require.Equal(t, 1, runPeriods(6, slowLatency))
	limiter.Poll(now + 2*idleTimeout)
	require.Equal(t, maxRunningScans, limiter.runningCount)

	const distantLatency = 2 * slowLatency
	for range 2 {
		now += baselinePeriod
		runPeriods(1, distantLatency)
	}
	require.Equal(t, maxRunningScans, runPeriods(maxRunningScans, distantLatency), "on a slow network")
	require.Equal(t, 1, runPeriods(6, 2*distantLatency))

	runPeriods(maxRunningScans, time.Millisecond)
	require.Positive(t, limiter.extraCount)
	limiter.queue = fifo[func()]{}
	runPeriods(2, time.Millisecond)
	require.Zero(t, limiter.extraCount, "the next export starts with one scan")
}

func TestScanLimitDoesNotRiseWhileATenthOfTransactionsIsSlow(t *testing.T) {
	now, limiter := time.Minute, ScanLimiter{}
	require.True(t, limiter.Submit(func() {}))
	for index := range 1000 {
		latency := time.Millisecond
		if index%10 == 0 {
			latency = slowLatency
		}
		limiter.RecordTransaction(now+time.Duration(index)*time.Millisecond, latency)
	}
	require.Zero(t, limiter.extraCount)
}

func TestOneSlowReplyBarelyRaisesTheGatherTime(t *testing.T) {
	const usual = 5 * time.Millisecond
	require.Less(t, GetFanOutGatherTime(UpdateReplyLatency(usual, stallTimeout), 0, wideFanOut), usual+usual/10)
}

func TestRefusedClientsResendLittle(t *testing.T) {
	sendCount := 0
	// A client's jitter may halve each delay.
	for elapsed := time.Duration(0); elapsed < Horizon; elapsed += GetRetryDelay(true, sendCount) / 2 {
		sendCount++
	}
	require.LessOrEqual(t, sendCount, 3, "sends of one order while a window drains")
}

func BenchmarkSubmit(b *testing.B) {
	var now time.Duration
	admission, submitted := Admission{}, &request{window: &Window{Floor: ShardFloor}, now: &now}
	b.ReportAllocs()
	for b.Loop() {
		now += time.Microsecond
		admission.Submit(now, submitted, 1, PriorityHigh)
		submitted.window.Release(now, true)
	}
}

func TestQueueThatAKeyReleasesDoesNotOverloadAShard(t *testing.T) {
	var now time.Duration
	admission, key, shard := Admission{Timeout: TransactionTimeout}, &Window{MayExhaust: true}, &Window{Floor: 16}
	key.RecordStart(time.Hour)
	queued := &request{window: key, now: &now}
	for range 100 {
		admission.Submit(now, queued, 1, PriorityHigh)
	}
	now, queued.window, queued.hasFailed = 3*burstTimeout/2, shard, true
	admission.Poll(now)
	now += PollInterval // An unchanged window's queue is examined only after an interval.
	admission.Poll(now)
	unrelated := &request{window: shard, now: &now}
	admission.Submit(now, unrelated, 1, PriorityHigh)
	require.Zero(t, queued.refusedCount+unrelated.refusedCount, "refused transactions")
	shard.Release(now, true)
	admission.Poll(now)
	require.Equal(t, 1, unrelated.startedCount, "the unrelated transaction passes the key's backlog")
}

func TestRejectionsLetOnlyALimitedNumberOfWaitersReachAKey(t *testing.T) {
	key := Window{Floor: KeyFloor, Horizon: KeyHorizon, MayExhaust: true}
	for range 100_000 {
		key.RecordRejection(0)
	}
	require.InDelta(t, KeyFloor+maxRejectionCredit, key.getLimit(0), rejectionCredit)
}

func TestBacklogQueuesNoLongerThanTheLimitsOfItsWindows(t *testing.T) {
	stalled, key := &Window{}, &Window{MayExhaust: true}
	stalled.Suspect(-MaxLatency)
	key.RecordStart(time.Hour)
	for window, limit := range map[*Window]time.Duration{stalled: 3 * time.Second, key: 4 * time.Second} {
		var now time.Duration
		admission, queued := Admission{Timeout: TransactionTimeout}, &request{window: window, now: &now}
		admission.Submit(now, queued, 1, PriorityHigh)
		now, queued.window, queued.hasFailed = burstTimeout, &Window{}, window.MayExhaust
		admission.Poll(now)
		admission.Poll(limit)
		require.Zero(t, queued.refusedCount, "refusals after %v", limit)
		admission.Poll(limit + PollInterval)
		require.Equal(t, 1, queued.refusedCount, "refusals after over %v", limit)
	}
}

func TestQueueTimeoutOverloadsAWindowThatHasJustOpened(t *testing.T) {
	var now time.Duration
	admission, window := Admission{Timeout: TransactionTimeout}, &Window{Floor: 8}
	submitted := &request{window: window, now: &now}
	for range window.Floor + 1 {
		admission.Submit(now, submitted, 1, PriorityHigh)
	}
	now += 2 * burstTimeout
	window.Release(now, false)
	admission.Poll(now)
	require.Equal(t, 1, submitted.refusedCount)
	window.Acquire()
	require.Equal(t, StateOverloaded, window.GetState(now, PriorityHigh))
}

func TestFullWindowOfAKeyThatMaySellOutKeepsARecentWaiter(t *testing.T) {
	for mayExhaust, expected := range map[bool]State{true: StateOpen, false: StateFull} {
		key := Window{Floor: KeyFloor, MayExhaust: mayExhaust}
		key.AcquireUnits(KeyFloor)
		key.RecordStart(0)
		require.Equal(t, StateFull, key.GetState(maxKeyStartInterval-1, PriorityHigh))
		require.Equal(t, expected, key.GetState(maxKeyStartInterval, PriorityHigh))
	}
}

func TestProbesAreRarerWhileAShardHasABacklog(t *testing.T) {
	const latency = time.Second
	shard := Window{Floor: ShardFloor}
	shard.RecordLatency(0, latency)
	require.Equal(t, latency/2, shard.GetMinProbeInterval(0, 1))
	require.Equal(t, probeIntervalPerShard, shard.GetMinProbeInterval(backlogMemory*latency, 1))
}

func TestWindowDoesNotCountTheRoundTripsAsBacklog(t *testing.T) {
	const answerInterval, duration = 10 * time.Microsecond, 3 * time.Second
	for roundTrip, transitTime := range map[time.Duration]time.Duration{0: 0, Horizon / 2: Horizon, time.Second: maxTransitTime} {
		var window Window
		window.SetRoundTrip(roundTrip)
		for now := time.Duration(0); now < duration; now += answerInterval {
			window.Acquire()
			window.Release(now, true)
		}
		require.InEpsilon(t, int((transitTime+Horizon)/answerInterval), window.getPriorityLimit(duration, PriorityHigh), 0.1)
		require.InEpsilon(t, int((transitTime+Horizon/2)/answerInterval), window.getPriorityLimit(duration, PriorityLow), 0.1)
	}
}

func TestFewTransactionsWaitForAShardInAnOutage(t *testing.T) {
	const keyCount, submittedCount = 4, 1000
	now, admission, window := stallTimeout, Admission{Timeout: TransactionTimeout}, &Window{Floor: ShardFloor}
	window.Suspect(0)
	order, importedRow := &request{window: window, now: &now}, &request{window: window, now: &now}
	for range submittedCount {
		admission.Submit(now, order, keyCount, PriorityHigh)
		admission.Submit(now, importedRow, keyCount, PriorityLow)
	}
	admission.Poll(now + SilenceTimeout/2)
	require.Zero(t, order.refusedCount, "an old suspicion needs a new silence")
	now += SilenceTimeout
	admission.Poll(now)
	require.Equal(t, []int{submittedCount - MaxOutageWeight/keyCount, 0}, []int{order.refusedCount, importedRow.refusedCount})
	window.ClearSuspicion()
	admission.Poll(now)
	require.Equal(t, MaxOutageWeight/keyCount, order.startedCount)
}

// A loop starts up to a million keys a second.
func TestBurstOfASecondAtTheHighestRateQueues(t *testing.T) {
	const keysPerSecond, keyCount = 1_000_000, 10
	var now time.Duration
	admission, inbox := Admission{Timeout: TransactionTimeout}, Inbox{Shares: new(InboxShares)}
	submitted := &request{window: &Window{}, now: &now}
	for range keysPerSecond / keyCount {
		admission.Submit(now, submitted, keyCount, PriorityHigh)
	}
	require.Zero(t, submitted.refusedCount)
	inbox.Reserve(nil, keysPerSecond)
	require.Equal(t, StateOpen, inbox.GetState())
}

func TestQueueThatIsDrainingOutlastsTheBurstTimeout(t *testing.T) {
	const countPerStep, stepsPerSecond = 10, int(time.Second / PollInterval)
	for tenths, isRefused := range map[int]bool{13: false, 25: true} {
		var now time.Duration
		admission, window := Admission{Timeout: TransactionTimeout}, &Window{Floor: countPerStep}
		submitted := &request{window: window, now: &now}
		for range countPerStep * stepsPerSecond * tenths / 10 {
			admission.Submit(now, submitted, 4, PriorityHigh)
		}
		for admission.GetQueuedCount() > 0 {
			now += PollInterval
			window.ReleaseUnits(now, window.openCount, false)
			admission.Poll(now)
		}
		require.Equal(t, isRefused, submitted.refusedCount > 0, "a burst of %d tenths of a second", tenths)
		require.LessOrEqual(t, now, 2*burstTimeout+PollInterval)
	}
}
