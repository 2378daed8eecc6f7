package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// callerLoad is the transactions of one caller, which all have keyCount keys at one window.
type callerLoad struct {
	keyCount, countPerStep     int
	caller                     Caller
	window                     *Window
	now                        *time.Duration
	startedCount, refusedCount int
}

func (l *callerLoad) FindClosedWindow(priority Priority) *Window {
	if l.window.GetState(*l.now, priority) == StateOpen {
		return nil
	}
	return l.window
}

func (l *callerLoad) GetCaller() *Caller { return &l.caller }
func (*callerLoad) IsSheddable() bool    { return false }
func (*callerLoad) RecordTurn()          {}
func (*callerLoad) Prefetch()            {}
func (*callerLoad) HasFailed() bool      { return false }
func (l *callerLoad) Refuse(State)       { l.refusedCount++ }

func (l *callerLoad) Start() {
	l.window.AcquireUnits(l.keyCount)
	l.startedCount++
}

// A shard answers keysPerStep keys in each step of 1 ms.
const keysPerStep, stepCount = 200, 20_000

func runAtOneWindow(loads ...*callerLoad) {
	var now time.Duration
	admission, window := Admission{Timeout: TransactionTimeout}, &Window{Floor: ShardFloor}
	for range stepCount {
		now += time.Millisecond
		for _, load := range loads {
			load.window, load.now = window, &now
			for range load.countPerStep {
				admission.Submit(now, load, load.keyCount, PriorityHigh)
			}
		}
		window.ReleaseUnits(now, min(keysPerStep, window.openCount), true)
		admission.Poll(now)
	}
}

func TestFloodGetsNoOrderOfALightCallerRefused(t *testing.T) {
	// The larger flood also fills the queues within their timeout.
	for _, cartCount := range []int{4, 40} {
		flood, light := &callerLoad{keyCount: 100, countPerStep: cartCount}, &callerLoad{keyCount: 4, countPerStep: 5}
		runAtOneWindow(flood, light)
		require.Positive(t, flood.refusedCount)
		require.Zero(t, light.refusedCount)
		require.InDelta(t, light.countPerStep*stepCount, light.startedCount, 50)
	}
}

func TestOverloadingCallersGetEqualSharesOfKeys(t *testing.T) {
	carts, orders := &callerLoad{keyCount: 100, countPerStep: 10}, &callerLoad{keyCount: 4, countPerStep: 40}
	runAtOneWindow(carts, orders)
	for _, load := range []*callerLoad{carts, orders} {
		require.InEpsilon(t, keysPerStep*stepCount/2, load.startedCount*load.keyCount, 0.1)
	}
}

func TestEveryLaneOfAClosedWindowTimesOut(t *testing.T) {
	var now time.Duration
	admission, window := Admission{Timeout: TransactionTimeout}, &Window{}
	first, second := &callerLoad{window: window, now: &now}, &callerLoad{window: window, now: &now}
	for _, load := range []*callerLoad{first, second} {
		admission.Submit(now, load, 1, PriorityHigh)
	}
	now += burstTimeout / 2
	admission.Submit(now, first, 1, PriorityHigh) // It keeps the first lane from becoming empty.
	now += burstTimeout/2 + PollInterval
	admission.Poll(now)
	require.Equal(t, []int{1, 1}, []int{first.refusedCount, second.refusedCount})
}

// examinedLoad counts how often its queue asks whether it has failed.
type examinedLoad struct {
	callerLoad
	examinationCount int
}

func (l *examinedLoad) HasFailed() bool {
	l.examinationCount++
	return false
}

func TestQueueIsExaminedOnlyAfterAReleaseOrAnInterval(t *testing.T) {
	var now time.Duration
	admission, window := Admission{Timeout: TransactionTimeout}, &Window{Floor: 1}
	window.Acquire()
	load := &examinedLoad{callerLoad: callerLoad{window: window, now: &now}}
	admission.Submit(now, load, 1, PriorityHigh)
	for range 1000 {
		now += sweepInterval / 100
		admission.Poll(now)
	}
	require.Equal(t, 10, load.examinationCount)
	window.Release(now, true)
	admission.Poll(now)
	require.Equal(t, 1, load.startedCount)
}

func TestOverloadedInboxServesALightCallerNext(t *testing.T) {
	var flood, light Caller
	inbox := Inbox{Shares: new(InboxShares)}
	for inbox.GetState() == StateOpen {
		inbox.Reserve(&flood, maxTurnKeys)
		inbox.Push(&flood, maxTurnKeys, func() {})
	}
	require.True(t, inbox.Shares.IsUsedUp(&flood, 1))
	require.False(t, inbox.Shares.IsUsedUp(&light, 1))
	isSubmitted := false
	inbox.Reserve(&light, 4)
	inbox.Push(&light, 4, func() { isSubmitted = true })
	inbox.RunTurn(0)
	inbox.RunTurn(0)
	require.True(t, isSubmitted)
	for inbox.RunTurn(0) {
		require.Equal(t, int64(1), inbox.Shares.callerCount.Load())
	}
	require.Zero(t, inbox.Shares.callerCount.Load())
}
