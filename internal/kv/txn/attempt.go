package txn

import (
	"bytes"
	"cmp"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// maxPriorityOffset is two seconds, less than the wait for a key. After that a cart of any size is older than every new order.
const maxPriorityOffset = 2000 << keyspace.LogicalBits

// noKey is an absent mutation index.
const noKey = -1

// transaction is a Transaction in a worker. The fields that every reply needs come first.
type transaction struct {
	worker      *worker
	abandonment abandonment
	isFinished  bool
	// hasScarceKey is set if a MayExhaust mutation had recently lacked units when the transaction started.
	hasScarceKey bool
	// isPrimaryFree is set once a check or a lock has shown that the primary had no outcome and no other attempt's lock.
	isPrimaryFree bool
	// stockKeyCount counts the MayExhaust mutations.
	stockKeyCount int32
	// timedUntil is the end of the time that stageTimes covers.
	timedUntil stageTick
	first      attempt
	mutations
	options
	submittedAt time.Duration
	heldWindows
	// priority is computed from the start_ts of the first attempt.
	priority keyspace.Timestamp
	// waitDeadline, unless zero, ends the wait for a first key. A retry within that wait keeps it.
	waitDeadline time.Duration
	// spentKeyWait is what the queue of a MayExhaust key has taken from the first such wait.
	spentKeyWait time.Duration
	fence        []byte
	caller       *flow.Caller
	// lookupTimestamps, unless nil, were requested beside the lookup that preceded the transaction.
	lookupTimestamps *startTimestamps
	endingReservations
	stageTimes stageTimes
}

// options holds the fields of a Transaction apart from its mutations.
type options struct {
	Handler                          Handler
	CommitDeadline                   keyspace.Timestamp
	MayCommitFast, LocksPrimaryFirst bool
	Class                            Class
}

// initialize appends the encoded mutations of request to arena.
func (t *transaction) initialize(arena []byte, request *Transaction) (extended []byte) {
	t.Handler, t.CommitDeadline, t.Class, t.caller = request.Handler, request.CommitDeadline, request.Class, request.Caller
	t.MayCommitFast, t.LocksPrimaryFirst = request.MayCommitFast, request.LocksPrimaryFirst
	for i := range request.Mutations {
		if request.Mutations[i].MayExhaust {
			t.stockKeyCount++
		}
	}
	return t.encode(arena, request.Mutations)
}

func (t *transaction) getDeadline() time.Duration { return t.submittedAt + t.worker.config.Timeout }

// computePriority ranks a transaction behind those with fewer MayExhaust keys. A large cart that is granted
// one scarce unit usually yields it at another key, so the last units would pass through all such carts unsold.
func (t *transaction) computePriority(startTS keyspace.Timestamp) keyspace.Timestamp {
	return startTS + maxPriorityOffset - maxPriorityOffset/keyspace.Timestamp(max(t.stockKeyCount, 1))
}

// finish reports the first result. Later ones come from attempts that settle their locks.
func (t *transaction) finish(result Result) {
	if !t.isFinished {
		t.isFinished = true
		result.IsOwnFence = result.Status == kv.StatusFenced && t.fence != nil && bytes.Equal(result.Value, t.fence)
		t.worker.recordFinish(t, result)
		t.reportIfSlow(StageCommit, 0, &result)
		t.queueResultAfterReservations(result)
	}
}

// attemptState is what an attempt waits for. An attempt only moves to a later state.
type attemptState uint8

const (
	// stateChecking has no lock, and asks whether a condition fails.
	stateChecking attemptState = iota
	stateAwaitingStartTS
	// stateLockingFirst has no lock, and waits in the queue of firstKey.
	stateLockingFirst
	// stateLockingLeading has sent fast prewrites only to the primary and to the leading key, which is likely to fail.
	stateLockingLeading
	stateLocking
	// stateRejecting has a logged failure, and waits for the locks that precede it (S35).
	stateRejecting
	// stateLocked has every lock, and continues at the end of its worker's task.
	stateLocked
	// stateAwaitingBatchTS has a fast lock on every key.
	stateAwaitingBatchTS
	stateAwaitingCommitTS
	// stateDeciding has sent the primary a commit, a rejection, a fence or an abort, and goes by its reply alone (S22).
	stateDeciding
	// stateEnded ignores all replies.
	stateEnded
)

// attempt is one run of the protocol at one start_ts. It outlives its
// transaction's result while it commits or rolls back its other keys. The fields that a granted lock needs come first.
type attempt struct {
	*transaction
	// states has one element per mutation.
	states       []keyState
	inlineStates [inlineKeyCount]keyState
	commitTS     keyspace.Timestamp
	// missingLocks counts the keys whose prewrite has not been acknowledged.
	missingLocks   int32
	state          attemptState
	retryCount     uint8
	hasWaited      bool
	hasClassicLock bool
	// hasDeferredLock is set while a prewrite that was answered StatusDeferred has yet to be repeated.
	hasDeferredLock bool

	startTS keyspace.Timestamp
	// batch is set while a recovery may commit the attempt, which is then fast.
	batch *batch
	// firstKey, unless noKey, is prewritten alone, so that the attempt may wait for
	// it without holding up an older transaction.
	firstKey int
	// No prewrite was sent before startedAt, and no unanswered check before checkedAt.
	startedAt, checkedAt time.Duration
	// missingChecks counts the unanswered checks, and missingCommits the unanswered commits of IsAwaited keys.
	missingChecks, missingCommits int32
	// leadingIndex is the key that votes first. It is set before the attempt starts only if that key is exhausted.
	leadingIndex uint16
	// hasYielded is set once a prewrite has been answered StatusBlocked.
	hasYielded bool
	// awaitsRollback is set once a fast attempt has sent its primary an abort or a fence.
	awaitsRollback bool
	// hasCheckedAll is set once checkKeysExcept has run.
	hasCheckedAll bool
}

// keyState is the ID of a key's unanswered prewrite, or keyLocked plus the lock's slot if that is known, or zero.
type keyState uint64

// keyLocked marks a key that may hold a lock. No request ID has this bit.
const keyLocked = keyState(kv.WaitNotice)

func (s keyState) mayBeLocked() bool { return s&keyLocked != 0 }

func (s keyState) getSlot() kv.LockSlot {
	if !s.mayBeLocked() {
		return 0
	}
	return kv.LockSlot(s &^ keyLocked)
}

// start begins the transaction's first attempt.
func (t *transaction) start() {
	a := &t.first
	a.initialize(t, 0, noKey)
	if t.LocksPrimaryFirst {
		a.firstKey = 0
	}
	if !a.applySharedFailure() && !a.checkScarceKeys() {
		a.takeStartTS()
	}
}

func (a *attempt) initialize(t *transaction, retryCount uint8, firstKey int) {
	a.transaction, a.retryCount, a.firstKey, a.missingLocks = t, retryCount, firstKey, int32(len(t.keys))
	if len(t.keys) <= inlineKeyCount {
		a.states = a.inlineStates[:len(t.keys)]
	} else {
		a.states = make([]keyState, len(t.keys))
	}
	t.drawAbandonment()
}

// takeStartTS uses no prefetched timestamp for a retry, which may be due to an old one. Nor does a fast attempt
// with a deadline, whose start_ts may be all that tells a recovery when it was sent (S38).
func (a *attempt) takeStartTS() {
	a.state = stateAwaitingStartTS
	var startTS keyspace.Timestamp
	switch {
	case a.retryCount > 0:
	case a.CommitDeadline == 0 || !a.mayBeFast():
		startTS = a.worker.takePrefetched()
	case a.lookupTimestamps != nil && a.lookupTimestamps.count > 0:
		a.lookupTimestamps.assign(a)
		return
	}
	if startTS == 0 {
		a.worker.waiting.starts = append(a.worker.waiting.starts, a)
	} else {
		a.handleStartTS(startTS)
	}
}

func (a *attempt) handleStartTS(startTS keyspace.Timestamp) {
	a.timeState()
	a.startTS, a.startedAt = startTS, a.worker.now
	a.releaseReservations()
	if a.priority == 0 {
		a.priority = a.computePriority(startTS)
	}
	if a.firstKey == noKey {
		a.joinBatch()
		a.startPrewrites()
		return
	}
	a.state, a.waitDeadline, a.spentKeyWait = stateLockingFirst, cmp.Or(a.waitDeadline, a.getWaitDeadline()), 0
	a.states[a.firstKey] = a.send(kv.OpPrewriteFirst, a.firstKey, a.waitDeadline)
	a.worker.watchAttempt(a)
}

// startPrewrites sends an exhausted key's prewrite before those of the other secondaries, which a rejection then never locks.
func (a *attempt) startPrewrites() {
	if a.leadingIndex == 0 {
		a.chooseLeadingKey()
		a.prewriteUnsentKeys()
		return
	}
	a.state, a.waitDeadline = stateLockingLeading, 0
	for _, index := range [...]int{0, int(a.leadingIndex)} {
		a.states[index] = a.send(kv.OpPrewriteFast, index, a.getDeadline())
	}
}

func (a *attempt) prewriteUnsentKeys() {
	a.state, a.waitDeadline, a.hasDeferredLock = stateLocking, 0, false
	op := kv.OpPrewrite
	if a.isFast() {
		op = kv.OpPrewriteFast
	}
	for i := range a.states {
		if a.states[i] == 0 {
			a.states[i] = a.send(op, i, a.getDeadline())
		}
	}
}

func (a *attempt) handlePrewrite(index int, reply *kv.Reply) {
	if reply.Status == kv.StatusOK {
		a.handleLock(index, reply)
		return
	}
	a.states[index] = 0
	if reply.Status == kv.StatusDeferred {
		a.handleDeferredLock(index)
		return
	}
	if a.retryCount == 0 && reply.Status.IsFailedCondition() && (reply.Slot != 0 || !reply.WasResent) {
		a.keys[index].mayBeReserved = false // No copy of the prewrite can get a lock.
	}
	if reply.WasResent && index > 0 {
		// Without a rollback, a copy that has crossed this reply would wait, and become an orphaned lock.
		a.states[index] = keyLocked
	}
	if a.state == stateRejecting && !reply.Status.IsFailedCondition() && !isPrimaryDecided(index, reply) {
		a.states[index] = keyLocked
		a.awaitFence() // Another attempt would only find the same failure.
		return
	}
	switch reply.Status {
	case kv.StatusTimeout:
		a.states[index] = keyLocked
		a.handlePrewriteTimeout(index)
	case kv.StatusBlocked:
		a.hasYielded = true
		a.retry(index)
	case kv.StatusConflict, kv.StatusRolledBack, kv.StatusCommitted:
		a.retry(a.firstKey)
	case kv.StatusOutOfBounds:
		a.recordBoundFailure(index, a.startedAt)
		fallthrough
	default:
		a.handleFailedCondition(index, reply)
	}
}

func (a *attempt) handlePrewriteTimeout(index int) {
	switch {
	case index == a.firstKey:
		a.abort(Result{Err: errContended})
	case a.worker.now < a.getDeadline() && !a.isFast():
		// The primary is silent, so the next attempt waits for it without any other lock.
		a.retry(0)
	case a.worker.now < a.getDeadline():
		// No one else can settle a fast attempt while one of its shards is silent.
		pathSilentSecondary.Record()
		a.retry(noKey)
	default:
		a.abort(Result{Err: a.describeTimeout("prewrite", index)})
	}
}

func (a *attempt) handleLock(index int, reply *kv.Reply) {
	// A wait for the first key lengthens the lifetime of no lock.
	a.states[index], a.hasWaited = keyLocked|keyState(reply.Slot), a.hasWaited || reply.HasWaited && a.state != stateLockingFirst
	a.commitTS, a.hasClassicLock = max(a.commitTS, reply.CommitTS), a.hasClassicLock || reply.CommitTS == 0
	a.missingLocks, a.isPrimaryFree = a.missingLocks-1, a.isPrimaryFree || index == 0
	switch {
	case a.state == stateRejecting:
		a.continueRejection()
	case a.missingLocks == 0:
		a.state, a.worker.lockedAttempts = stateLocked, append(a.worker.lockedAttempts, a)
	case a.state == stateLockingFirst:
		a.prewriteUnsentKeys()
	case a.hasDeferredLock:
		a.repeatDeferredPrewrites()
	case a.state == stateLockingLeading && index > 0:
		pathLeadingKeyLocked.Record()
		a.worker.scarceKeys.markAvailable(&a.mutations, index)
		a.prewriteUnsentKeys()
	}
}
