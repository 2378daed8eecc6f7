package txn

import (
	"cmp"
	"math"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// inlineKeyCount is the size of a typical transaction, whose state then needs no
// allocation of its own.
const inlineKeyCount = 5

// maxPriorityOffset is two seconds, less than the wait for a key. After that a cart of any size is older than every new order.
const maxPriorityOffset = 2000 << keyspace.LogicalBits

// noKey is an absent mutation index.
const noKey = -1

// transaction is a Transaction in a worker.
type transaction struct {
	Transaction
	worker      *worker
	submittedAt time.Duration
	// waitDeadline, unless zero, ends the wait for a first key. A retry within that wait keeps it.
	waitDeadline time.Duration
	// spentKeyWait is what the queue of a MayExhaust key has taken from the first such wait.
	spentKeyWait time.Duration
	heldWindows
	// priority is computed from the start_ts of the first attempt.
	priority keyspace.Timestamp
	// stockKeyCount counts the MayExhaust mutations.
	stockKeyCount int
	// hasScarceKey is set if one of those had recently lacked units when the transaction started.
	hasScarceKey bool
	fence        []byte
	isFinished   bool
	abandonment  abandonment
	// positions are those of the keys, so that routing does not read the keys.
	positions       []keyspace.Position
	inlinePositions [inlineKeyCount]keyspace.Position
	first           attempt
}

func (t *transaction) initialize(request Transaction) {
	t.Transaction, t.positions = request, t.inlinePositions[:0]
	for i := range t.Mutations {
		t.positions = append(t.positions, keyspace.GetPosition(t.Mutations[i].Key))
		if t.Mutations[i].MayExhaust {
			t.stockKeyCount++
		}
	}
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
		t.worker.recordFinish(t, result)
		t.Handler.Finish(result)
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
	stateLocking
	// stateAwaitingBatchTS has a fast lock on every key.
	stateAwaitingBatchTS
	stateAwaitingCommitTS
	// stateDeciding has sent the primary a commit, a fence or an abort, and goes by its reply alone (S22).
	stateDeciding
	// stateEnded ignores all replies.
	stateEnded
)

// attempt is one run of the protocol at one start_ts. It outlives its
// transaction's result while it commits or rolls back its other keys.
type attempt struct {
	*transaction
	startTS, commitTS keyspace.Timestamp
	state             attemptState
	retryCount        uint8
	hasWaited         bool
	hasClassicLock    bool
	// hasYielded is set once a prewrite has been answered StatusBlocked.
	hasYielded bool
	// awaitsRollback is set once an attempt that can withdraw has sent its primary an abort or a fence.
	awaitsRollback bool
	// batch is set while a recovery may commit the attempt, which is then fast.
	batch *batch
	// firstKey, unless noKey, is prewritten alone, so that the attempt may wait for
	// it without holding up an older transaction.
	firstKey int
	// No prewrite was sent before startedAt, and no unanswered check before checkedAt.
	startedAt, checkedAt time.Duration
	// missingLocks counts the keys whose prewrite has not been acknowledged.
	missingLocks int
	// missingChecks counts the unanswered checks.
	missingChecks int
	// missingCommits counts the unanswered commits of IsAwaited keys.
	missingCommits int
	// hasCheckedAll is set once checkKeysExcept has run.
	hasCheckedAll bool
	// keys has, per mutation, its unanswered prewrite, keyLocked, or zero.
	keys       []kv.RequestID
	inlineKeys [inlineKeyCount]kv.RequestID
}

const keyLocked kv.RequestID = math.MaxUint64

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
	a.transaction, a.retryCount, a.firstKey, a.missingLocks = t, retryCount, firstKey, len(t.Mutations)
	if len(t.Mutations) <= inlineKeyCount {
		a.keys = a.inlineKeys[:len(t.Mutations)]
	} else {
		a.keys = make([]kv.RequestID, len(t.Mutations))
	}
	t.drawAbandonment()
}

// takeStartTS uses no prefetched timestamp for a retry, which may be due to an old one.
func (a *attempt) takeStartTS() {
	a.state = stateAwaitingStartTS
	var startTS keyspace.Timestamp
	if a.retryCount == 0 {
		startTS = a.worker.takePrefetched()
	}
	if startTS == 0 {
		a.worker.waiting.starts = append(a.worker.waiting.starts, a)
	} else {
		a.handleStartTS(startTS)
	}
}

func (a *attempt) handleStartTS(startTS keyspace.Timestamp) {
	a.startTS, a.startedAt = startTS, a.worker.now
	a.releaseReservations()
	if a.priority == 0 {
		a.priority = a.computePriority(startTS)
	}
	if a.firstKey == noKey {
		a.joinBatch()
		a.prewriteUnlockedKeys()
		return
	}
	a.state, a.waitDeadline, a.spentKeyWait = stateLockingFirst, cmp.Or(a.waitDeadline, a.getWaitDeadline()), 0
	a.keys[a.firstKey] = a.send(kv.OpPrewriteFirst, a.firstKey, a.waitDeadline)
	a.worker.watchAttempt(a)
}

func (a *attempt) prewriteUnlockedKeys() {
	a.state, a.waitDeadline = stateLocking, 0
	op := kv.OpPrewrite
	if a.isFast() {
		op = kv.OpPrewriteFast
	}
	for i := range a.keys {
		if a.keys[i] != keyLocked {
			a.keys[i] = a.send(op, i, a.getDeadline())
		}
	}
}

func (a *attempt) handlePrewrite(index int, reply kv.Reply) {
	if reply.Status == kv.StatusOK {
		a.handleLock(index, reply)
		return
	}
	a.keys[index] = 0
	if reply.WasResent && index > 0 {
		// Without a rollback, a copy that has crossed this reply would wait, and become an orphaned lock.
		a.keys[index] = keyLocked
	}
	switch reply.Status {
	case kv.StatusTimeout:
		a.keys[index] = keyLocked
		a.handlePrewriteTimeout(index)
	case kv.StatusBlocked:
		a.hasYielded = true
		a.retry(index)
	case kv.StatusConflict, kv.StatusRolledBack, kv.StatusCommitted:
		a.retry(a.firstKey)
	case kv.StatusOutOfBounds:
		a.worker.failures.add(&a.Mutations[index], a.startedAt)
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

func (a *attempt) handleLock(index int, reply kv.Reply) {
	// A wait for the first key lengthens the lifetime of no lock.
	a.keys[index], a.hasWaited = keyLocked, a.hasWaited || reply.HasWaited && a.state != stateLockingFirst
	a.commitTS, a.hasClassicLock = max(a.commitTS, reply.CommitTS), a.hasClassicLock || reply.CommitTS == 0
	a.missingLocks--
	switch {
	case a.missingLocks == 0:
		a.chooseCommitPath()
	case a.state == stateLockingFirst:
		a.prewriteUnlockedKeys()
	}
}
