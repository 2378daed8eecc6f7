package budget

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// A reservation is stalled once it has waited for its client during stallTickCount calls of evictStalled.
	stallTickCount = 3
	// Stalled connections may keep 1/stalledShare of the capacity.
	stalledShare = 8
	// A grant leaves marginFactor times its size free, up to 1/MarginShare of the capacity.
	marginFactor, MarginShare = 32, 8
	// Health checks may exceed the capacity by 1/healthShare.
	healthShare = 32
	// The calls of ClassPublic may hold 1/PublicShare of the capacity.
	PublicShare = 16

	// The pages that wait for memory may hold 1/pageWaiterShare of the capacity on one connection.
	pageWaiterShare = 64

	minRetryDelay, maxRetryDelay = time.Millisecond, 32 * time.Millisecond
	// Each waiter's delay is at least retryDelayPerWaiter for each of them, so thousands of connections poll no more than a hundred do.
	retryDelayPerWaiter = 200 * time.Microsecond
)

// ErrNoMemory refuses a request that its connection's share cannot hold.
var ErrNoMemory = status.Error(codes.ResourceExhausted, "the gateway has no memory for this connection's request; nothing was changed")

// Pool accounts for the memory that clients make the gateway hold (journal/memory.md).
// After a grant, as much must be free as its connection holds, plus a margin. So one connection
// gets at most half, busy ones converge on equal shares, and every grant leaves memory for
// smaller requests. A semaphore would queue those behind the large ones.
type Pool struct {
	Capacity  int64
	usedBytes atomic.Int64
	// classBytes has the parts of UsedBytes, except that of ClassWriter.
	classBytes [classCount]atomic.Int64
	// oversizedGrant is the one reservation that may grow without being charged. It admits a
	// request that exceeds every share, and breaks a deadlock of partly granted requests.
	oversizedGrant      atomic.Pointer[Reservation]
	oversizedGrantQueue oversizedGrantQueue
	input               inputPool
	// isExhausted is set by a denied request, and hasClosedDenial by the end of its connection. evictStalled clears both.
	isExhausted, hasClosedDenial atomic.Bool
	tickCount, pollerCount       atomic.Int64
	decoderSlots                 *semaphore.Weighted

	mutex   sync.Mutex
	budgets map[*ConnectionBudget]struct{}
}

// NewPool returns an empty pool of capacity bytes.
func NewPool(capacity int64) *Pool {
	return &Pool{Capacity: capacity, budgets: map[*ConnectionBudget]struct{}{}, decoderSlots: newDecoderSlots()}
}

// Usage is the state of a pool at one moment.
type Usage struct {
	// PublicBytes is the part of UsedBytes that belongs to ClassPublic.
	UsedBytes, PublicBytes int64
	// InputBytes is the use of the input pool, which is no part of UsedBytes.
	InputBytes        int64
	HasOversizedGrant bool
	// clientWaitCount counts the reservations that wait for a client to send or to read.
	clientWaitCount int
}

// GetUsage locks every connection's budget in turn.
func (p *Pool) GetUsage() Usage {
	usage := Usage{UsedBytes: p.usedBytes.Load(), PublicBytes: p.classBytes[ClassPublic].Load(), HasOversizedGrant: p.oversizedGrant.Load() != nil}
	usage.InputBytes, _, _ = p.input.getState()
	for _, a := range p.listBudgets() {
		a.mutex.Lock()
		usage.clientWaitCount += len(a.waitStarts)
		a.mutex.Unlock()
	}
	return usage
}

func (p *Pool) listBudgets() []*ConnectionBudget {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.budgets))
}

// Budget is one connection's part of the pool.
type ConnectionBudget struct {
	pool  *Pool
	Evict func()
	// retryTurn lets one waiting request at a time poll the pool, in order of arrival.
	retryTurn *semaphore.Weighted
	// Pages have their own turn, and pageWaiterCount of them wait. A slow disk must not delay the connection's orders.
	pageTurn        *semaphore.Weighted
	pageWaiterCount atomic.Int64

	// mutex guards the fields below it, and those of the budget's reservations.
	mutex               sync.Mutex
	heldBytes           int64
	isClosed, wasDenied bool
	// inputBytes is the connection's part of the input pool, and completeInputBytes the part of that which needs no more input.
	inputBytes, completeInputBytes int64
	// waitStarts has the tickCount at which each reservation began to wait for the client.
	waitStarts map[*Reservation]int64
}

// OpenConnectionBudget returns an empty budget. evict closes its connection, and must not block.
func (p *Pool) OpenConnectionBudget(evict func()) *ConnectionBudget {
	a := &ConnectionBudget{pool: p, Evict: evict, waitStarts: map[*Reservation]int64{}}
	a.retryTurn, a.pageTurn = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.budgets[a] = struct{}{}
	return a
}

// close releases the replies, which gRPC drops without freeing them. Work in progress stays charged.
func (a *ConnectionBudget) close() {
	a.pool.mutex.Lock()
	delete(a.pool.budgets, a)
	a.pool.mutex.Unlock()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isClosed = true
	if a.wasDenied {
		a.pool.hasClosedDenial.Store(true)
	}
	for r := range a.waitStarts {
		if r.isQueuedReply {
			r.releaseLocked()
		}
	}
}

// evictStalled is called once per second. If a connection that is not itself stalling was denied
// memory since the last call, it closes the connections with the most stalled bytes until the rest
// are within their share. Otherwise pushing back is enough, and provokes no reconnection.
func (p *Pool) evictStalled() {
	tickCount := p.tickCount.Add(1)
	if !p.isExhausted.Swap(false) {
		return
	}
	stalledBytes, total, hasDemand := map[*ConnectionBudget]int64{}, int64(0), p.hasClosedDenial.Swap(false)
	for _, a := range p.listBudgets() {
		a.mutex.Lock()
		if size := a.countWaitingBytes(tickCount - stallTickCount); size > 0 {
			stalledBytes[a], total = size, total+size
		}
		hasDemand = hasDemand || a.wasDenied && a.countWaitingBytes(tickCount-stallTickCount+1) <= (a.heldBytes+a.inputBytes)/2
		a.wasDenied = false
		a.mutex.Unlock()
	}
	for _, a := range slices.SortedFunc(maps.Keys(stalledBytes), func(a, b *ConnectionBudget) int { return cmp.Compare(stalledBytes[b], stalledBytes[a]) }) {
		if !hasDemand || total <= p.Capacity/stalledShare {
			return
		}
		total -= stalledBytes[a]
		evictedConnections.Inc()
		a.Evict()
	}
}

// countWaitingBytes returns the bytes that have waited for the client since lastStart or longer.
func (a *ConnectionBudget) countWaitingBytes(lastStart int64) (size int64) {
	oversizedGrant := a.pool.oversizedGrant.Load()
	for r, start := range a.waitStarts {
		switch {
		case start > lastStart:
		case oversizedGrant == r || r.isQueuedReply && oversizedGrant != nil && oversizedGrant.Budget == a:
			return a.pool.Capacity
		case r.isQueuedReply: // It blocks the results behind it.
			size += a.heldBytes + a.inputBytes
		default:
			size += r.size + r.inputSize
		}
	}
	return min(size, a.heldBytes+a.inputBytes)
}

// Owner selects the limits that apply to a reservation.
type Owner struct {
	Class Class
	// AnonymousEntry, unless it is nil, is charged in place of the budget and the pool.
	AnonymousEntry *AnonymousEntry
}

// Reservation is the memory of one connection, call, message or reply. It starts empty.
type Reservation struct {
	Owner
	Budget        *ConnectionBudget
	IsHealthCheck bool
	// needsFullMargin is for memory that grows in small steps, which could otherwise take the memory of small requests.
	needsFullMargin bool
	// isPage is for the rows of a listing. It implies needsFullMargin.
	isPage        bool
	isQueuedReply bool
	size          int64
	// inputSize is charged to the input pool. Only the reservation's owner changes it, or the connection's end.
	inputSize       int64
	isInputComplete bool
	// OpenCount, unless it is nil, is decremented by the release.
	openCount *atomic.Int64
}

// TryResize always succeeds if size is no larger than before.
func (r *Reservation) TryResize(size int64) bool {
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	return r.tryResizeLocked(size)
}

func (r *Reservation) tryResizeLocked(size int64) bool {
	a, pool := r.Budget, r.Budget.pool
	growth := size - r.size
	if growth <= 0 {
		r.addLocked(growth)
		return true
	}
	if a.isClosed {
		return false
	}
	if pool.oversizedGrant.Load() == r {
		return true
	}
	if r.AnonymousEntry != nil {
		isGranted := r.AnonymousEntry.tryReserveLocked(growth)
		if isGranted {
			r.size = size
		}
		return isGranted
	}
	// Such a denial evicts nobody.
	if r.Class == ClassPublic && pool.classBytes[ClassPublic].Load()+growth > pool.Capacity/PublicShare {
		return false
	}
	maxUsedBytes := r.computeMaxUsedBytes(growth)
	for usedBytes := pool.usedBytes.Load(); usedBytes <= maxUsedBytes; usedBytes = pool.usedBytes.Load() {
		if pool.usedBytes.CompareAndSwap(usedBytes, usedBytes+growth) {
			r.size, a.heldBytes = size, a.heldBytes+growth
			pool.addClassBytes(r.Class, growth)
			return true
		}
	}
	a.recordDenialLocked()
	return false
}

func (a *ConnectionBudget) recordDenialLocked() {
	a.wasDenied = true
	a.pool.isExhausted.Store(true)
}

// computeMaxUsedBytes returns the pool's use up to which r may grow by growth. It needs the budget's mutex.
func (r *Reservation) computeMaxUsedBytes(growth int64) int64 {
	a, pool := r.Budget, r.Budget.pool
	margin := pool.Capacity / MarginShare
	if r.IsHealthCheck {
		margin = growth - pool.Capacity/healthShare
	} else if !r.needsFullMargin && !r.isPage {
		margin = min(marginFactor*growth, margin)
	}
	if r.Class == ClassReader && !r.IsHealthCheck {
		margin += min(pool.classBytes[ClassReader].Load(), pool.Capacity/writerShare)
	}
	return pool.Capacity - a.heldBytes - 2*growth - margin
}

// Resize waits for memory, or for the oversized grant. A timeout of 0 means none. If it had to
// wait, the reservation no longer counts as waiting for the client.
func (r *Reservation) Resize(ctx context.Context, size int64, timeout time.Duration) error {
	if r.TryResize(size) {
		return nil
	}
	r.EndClientWait()
	turn := r.Budget.retryTurn
	if r.isPage {
		defer r.Budget.pageWaiterCount.Add(-1)
		if turn = r.Budget.pageTurn; r.Budget.pageWaiterCount.Add(1)*CallCost > r.Budget.pool.Capacity/pageWaiterShare {
			refusedCalls.Inc()
			return ErrNoMemory
		}
	}
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, ErrNoMemory)
		defer cancel()
	}
	if turn.Acquire(ctx, 1) == nil {
		defer turn.Release(1)
		defer r.Budget.pool.oversizedGrantQueue.addWaiter(r)()
		defer r.Budget.pool.addPoller()()
		for delay := minRetryDelay; ctx.Err() == nil; delay = r.Budget.pool.getNextDelay(delay) {
			if r.TryResize(size) {
				return nil
			}
			if isGranted, isNext := r.tryOversizedGrant(); isGranted {
				return nil
			} else if isNext {
				delay = minRetryDelay
			}
			time.Sleep(delay)
		}
	}
	return getWaitError(ctx)
}

// getWaitError takes the context of a wait that has ended without a grant.
func getWaitError(ctx context.Context) error {
	if cause := context.Cause(ctx); status.Code(cause) == codes.ResourceExhausted {
		refusedCalls.Inc()
		return cause
	}
	return status.FromContextError(ctx.Err()).Err()
}

func (p *Pool) addPoller() (remove func()) {
	p.pollerCount.Add(1)
	return func() { p.pollerCount.Add(-1) }
}

func (p *Pool) getNextDelay(delay time.Duration) time.Duration {
	return max(min(2*delay, maxRetryDelay), time.Duration(p.pollerCount.Load())*retryDelayPerWaiter)
}

// ForceGrowth charges memory that exists already, or that another reservation covers.
func (r *Reservation) ForceGrowth(growth int64) {
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	r.addLocked(growth)
}

// changeOwner moves what r holds to next.
func (r *Reservation) changeOwner(next Owner) {
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	size := r.size
	r.addLocked(-size)
	r.Owner = next
	r.addLocked(size)
}

// QueueReply charges an encoded reply, which waits for the client until it is released.
func (r *Reservation) QueueReply(size int64) {
	a := r.Budget
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isClosed {
		r.addLocked(size)
		r.isQueuedReply, a.waitStarts[r] = true, a.pool.tickCount.Load()
	}
}

// BeginClientWait makes the connection evictable unless EndClientWait or release follows soon.
func (r *Reservation) BeginClientWait() {
	a := r.Budget
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if _, isWaiting := a.waitStarts[r]; !isWaiting {
		a.waitStarts[r] = a.pool.tickCount.Load()
	}
}

// EndClientWait undoes BeginClientWait.
func (r *Reservation) EndClientWait() {
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	delete(r.Budget.waitStarts, r)
}

// TransferTo empties r into target, or releases it if target has been released.
func (r *Reservation) TransferTo(target *Reservation) {
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	if target.size > 0 {
		target.size, r.size = target.size+r.size, 0
		if oversizedGrant := &r.Budget.pool.oversizedGrant; oversizedGrant.Load() == r {
			oversizedGrant.Store(target)
		}
	}
	r.releaseLocked()
}

// Release may be called more than once.
func (r *Reservation) Release() {
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	r.releaseLocked()
}

// DecrementOnRelease returns false, and does nothing, if r is empty.
func (r *Reservation) DecrementOnRelease(count *atomic.Int64) bool {
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	if r.size > 0 {
		r.openCount = count
	}
	return r.size > 0
}

func (r *Reservation) releaseLocked() {
	if r.openCount != nil {
		r.openCount.Add(-1)
		r.openCount = nil
	}
	r.addLocked(-r.size)
	r.releaseInputLocked()
	delete(r.Budget.waitStarts, r)
	if oversizedGrant := &r.Budget.pool.oversizedGrant; oversizedGrant.Load() == r {
		oversizedGrant.Store(nil)
	}
}

func (r *Reservation) addLocked(growth int64) {
	if growth == 0 {
		return
	}
	r.size += growth
	if r.AnonymousEntry != nil {
		r.AnonymousEntry.addReservedLocked(growth)
		return
	}
	r.Budget.heldBytes += growth
	r.Budget.pool.usedBytes.Add(growth)
	r.Budget.pool.addClassBytes(r.Class, growth)
}

func (p *Pool) addClassBytes(class Class, growth int64) {
	if class != ClassWriter {
		p.classBytes[class].Add(growth)
	}
}
