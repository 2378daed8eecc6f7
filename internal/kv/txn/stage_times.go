package txn

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// Stage is something that a transaction waits for.
type Stage uint8

// The stages. A transaction that is tried again passes the last four again.
const (
	// StageInbox waits for a coordinator loop's CPU.
	StageInbox Stage = iota
	// StageAdmission waits for the window of a shard or a key.
	StageAdmission
	// StageTimestamp waits for the oracle.
	StageTimestamp
	// StagePrewrite waits for a shard's answer to a prewrite or a check.
	StagePrewrite
	// StageLockWait waits for another transaction's lock.
	StageLockWait
	// StageCommit waits for a shard's answer to a commit, a fence or an abort.
	StageCommit
	stageCount
)

var stageNames = [stageCount]string{"inbox", "admission", "timestamp", "prewrite", "lock_wait", "commit"}

func (s Stage) String() string { return stageNames[s] }

// SlowTransaction describes a transaction that has taken at least Config.SlowThreshold.
type SlowTransaction struct {
	PrimaryKey []byte
	Caller     *flow.Caller
	// Status and Err are those of the Result.
	Status kv.Status
	Err    error
	// Stage has taken the largest part of Duration, which is about StageDuration.
	Stage                   Stage
	Duration, StageDuration time.Duration
	// Route is the shard that Stage has waited for, as it is known at the end. It is zero if there is none.
	Route keyspace.Route
}

// SlowLog samples slow transactions. Its methods are called on the coordinator's loops, and must not block.
type SlowLog interface {
	// ShouldRecord is called for each slow transaction, and reports whether Record must follow.
	ShouldRecord(class Class, duration time.Duration) bool
	Record(SlowTransaction)
}

// stageTick is a time in units of about a millisecond. It wraps after 68 s, which no wait of a transaction reaches.
type stageTick uint16

const (
	stageTickBits = 20
	// A shorter wait than minTimedTicks counts toward the next one, so a fast transaction never touches its stageTimes.
	minTimedTicks = 16
	// MinSlowThreshold is the least Config.SlowThreshold for which that leaves the stage meaningful.
	MinSlowThreshold = 50 * time.Millisecond
)

func getStageTick(now time.Duration) stageTick { return stageTick(now >> stageTickBits) }

type stageTimes struct {
	totals [stageCount]stageTick
	// keyNumbers has one plus the index of the mutation that each stage has mostly waited for, or zero.
	keyNumbers [stageCount]uint16
}

func (s *stageTimes) setKey(stage Stage, index int) {
	if index < math.MaxUint16 {
		s.keyNumbers[stage] = uint16(index + 1)
	}
}

func (s *stageTimes) getDuration(stage Stage) time.Duration {
	return time.Duration(s.totals[stage]) << stageTickBits
}

func (t *transaction) hasUntimedWait() bool {
	return getStageTick(t.worker.now)-t.timedUntil >= minTimedTicks
}

// timeStage attributes the time since timedUntil to stage, and to the mutation at index unless that is noKey.
func (t *transaction) timeStage(stage Stage, index int) {
	if t.hasUntimedWait() {
		t.addWait(stage, index)
	}
}

func (t *transaction) addWait(stage Stage, index int) {
	wait := getStageTick(t.worker.now) - t.timedUntil
	t.timedUntil += wait
	if index != noKey && wait >= t.stageTimes.totals[stage]/2 {
		t.stageTimes.setKey(stage, index)
	}
	t.stageTimes.totals[stage] += wait
}

// timeState must precede a change of state that no reply has caused.
func (a *attempt) timeState() {
	if a.hasUntimedWait() {
		a.addWait(a.getStage())
	}
}

func (a *attempt) getStage() (stage Stage, index int) {
	switch a.state {
	case stateAwaitingStartTS, stateAwaitingBatchTS, stateAwaitingCommitTS:
		return StageTimestamp, noKey
	case stateLockingFirst:
		return StageLockWait, a.firstKey
	case stateDeciding, stateEnded:
		return StageCommit, 0
	default:
		return StagePrewrite, noKey
	}
}

// timeReply attributes a wait to the reply that has ended it, which of parallel commands is the last.
func (a *attempt) timeReply(op kv.Op, index int, reply *kv.Reply) {
	switch {
	case a.isFinished:
	case op == kv.OpCommitAwaited:
		a.addWait(StageCommit, index)
	case a.state == stateEnded: // The transaction may be in another attempt.
	case op == kv.OpCheck && a.state != stateChecking:
		a.addWait(a.getStage())
	case !op.HasMutation():
		a.addWait(StageCommit, index)
	case reply.HasWaited || reply.Status != kv.StatusOK && a.findKeyWindow(index) != nil:
		a.addWait(StageLockWait, index)
	default:
		a.addWait(StagePrewrite, index)
	}
}

// reportIfSlow offers the transaction to Config.SlowLog. Its last wait was in stage, for the mutation at index.
func (t *transaction) reportIfSlow(stage Stage, index int, result *Result) {
	w := t.worker
	duration := w.now - t.submittedAt + t.stageTimes.getDuration(StageInbox)
	if threshold := w.config.SlowThreshold; duration < threshold || threshold == 0 || !w.config.SlowLog.ShouldRecord(t.Class, duration) {
		return
	}
	t.timeStage(stage, index)
	times := &t.stageTimes
	longest := Stage(slices.Index(times.totals[:], slices.Max(times.totals[:])))
	slow := SlowTransaction{
		PrimaryKey: bytes.Clone(t.getKey(0)), Caller: t.caller, Status: result.Status, Err: result.Err,
		Stage: longest, Duration: duration, StageDuration: min(times.getDuration(longest), duration),
	}
	if number := times.keyNumbers[longest]; number != 0 {
		slow.Route = w.router.FindRoute(t.keys[number-1].position)
	}
	w.config.SlowLog.Record(slow)
}
