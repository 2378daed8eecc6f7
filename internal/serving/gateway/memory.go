package gateway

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
	// A grant leaves marginFactor times its size free, up to 1/marginShare of the capacity.
	marginFactor, marginShare = 32, 8
	// Health checks may exceed the capacity by 1/healthShare.
	healthShare = 32
	// The calls of classPublic may hold 1/publicShare of the capacity.
	publicShare = 16

	minRetryDelay, maxRetryDelay = time.Millisecond, 32 * time.Millisecond
)

var errNoMemory = status.Error(codes.ResourceExhausted, "the gateway has no memory for this connection's request; nothing was changed")

// memoryPool accounts for the memory that clients make the gateway hold (journal/memory.md).
// After a grant, as much must be free as its connection holds, plus a margin. So one connection
// gets at most half, greedy ones converge on equal shares, and every grant leaves room for
// smaller requests. A semaphore would queue those behind the greedy ones.
type memoryPool struct {
	capacity  int64
	usedBytes atomic.Int64
	// classBytes has the parts of usedBytes, except that of classWriter.
	classBytes [classCount]atomic.Int64
	// overdraft is the one reservation that may grow without being charged. It admits a
	// request that exceeds every share, and breaks a deadlock of partly granted requests.
	overdraft      atomic.Pointer[reservation]
	overdraftQueue overdraftQueue
	// isExhausted is set by a denied request, and hasClosedDenial by the end of its connection. evictStalled clears both.
	isExhausted, hasClosedDenial atomic.Bool
	tickCount                    atomic.Int64

	mutex    sync.Mutex
	accounts map[*account]struct{}
}

func newMemoryPool(capacity int64) *memoryPool {
	return &memoryPool{capacity: capacity, accounts: map[*account]struct{}{}}
}

// poolUsage is the state of a pool at one moment.
type poolUsage struct {
	// publicBytes is the part of usedBytes that belongs to classPublic.
	usedBytes, publicBytes int64
	hasOverdraft           bool
	// clientWaitCount counts the reservations that wait for a client to send or to read.
	clientWaitCount int
}

// getUsage locks every connection's budget in turn.
func (p *memoryPool) getUsage() poolUsage {
	usage := poolUsage{usedBytes: p.usedBytes.Load(), publicBytes: p.classBytes[classPublic].Load(), hasOverdraft: p.overdraft.Load() != nil}
	for _, a := range p.listAccounts() {
		a.mutex.Lock()
		usage.clientWaitCount += len(a.waitStarts)
		a.mutex.Unlock()
	}
	return usage
}

func (p *memoryPool) listAccounts() []*account {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.accounts))
}

// account is one connection's part of the pool.
type account struct {
	pool  *memoryPool
	evict func()
	// retryTurn lets one waiting request at a time poll the pool, in order of arrival.
	retryTurn *semaphore.Weighted

	// mutex guards the fields below it, and those of the account's reservations.
	mutex               sync.Mutex
	heldBytes           int64
	isClosed, wasDenied bool
	// waitStarts has the tickCount at which each reservation began to wait for the client.
	waitStarts map[*reservation]int64
}

func (p *memoryPool) openAccount(evict func()) *account {
	a := &account{pool: p, evict: evict, retryTurn: semaphore.NewWeighted(1), waitStarts: map[*reservation]int64{}}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.accounts[a] = struct{}{}
	return a
}

// close releases the replies, which gRPC drops without freeing them. Work in progress stays charged.
func (a *account) close() {
	a.pool.mutex.Lock()
	delete(a.pool.accounts, a)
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
func (p *memoryPool) evictStalled() {
	tickCount := p.tickCount.Add(1)
	if !p.isExhausted.Swap(false) {
		return
	}
	stalledBytes, total, hasDemand := map[*account]int64{}, int64(0), p.hasClosedDenial.Swap(false)
	for _, a := range p.listAccounts() {
		a.mutex.Lock()
		if size := a.countWaitingBytes(tickCount - stallTickCount); size > 0 {
			stalledBytes[a], total = size, total+size
		}
		hasDemand = hasDemand || a.wasDenied && a.countWaitingBytes(tickCount-stallTickCount+1) <= a.heldBytes/2
		a.wasDenied = false
		a.mutex.Unlock()
	}
	for _, a := range slices.SortedFunc(maps.Keys(stalledBytes), func(a, b *account) int { return cmp.Compare(stalledBytes[b], stalledBytes[a]) }) {
		if !hasDemand || total <= p.capacity/stalledShare {
			return
		}
		total -= stalledBytes[a]
		evictedConnections.Inc()
		a.evict()
	}
}

// countWaitingBytes returns the bytes that have waited for the client since lastStart or longer.
func (a *account) countWaitingBytes(lastStart int64) (size int64) {
	overdraft := a.pool.overdraft.Load()
	for r, start := range a.waitStarts {
		switch {
		case start > lastStart:
		case overdraft == r || r.isQueuedReply && overdraft != nil && overdraft.account == a:
			return a.pool.capacity
		case r.isQueuedReply: // It blocks the results behind it.
			size += a.heldBytes
		default:
			size += r.size
		}
	}
	return min(size, a.heldBytes)
}

// payer selects the limits that apply to a reservation.
type payer struct {
	class callerClass
	// anonymousEntry, unless it is nil, is charged in place of the account and the pool.
	anonymousEntry *anonymousEntry
}

// reservation is the memory of one connection, call, message or reply. It starts empty.
type reservation struct {
	payer
	account       *account
	isHealthCheck bool
	// needsFullMargin is for memory that grows in small steps, which could otherwise take the room of small requests.
	needsFullMargin bool
	isQueuedReply   bool
	size            int64
	// openCount, unless it is nil, is decremented by the release.
	openCount *atomic.Int64
}

// tryResize always succeeds if size is no larger than before.
func (r *reservation) tryResize(size int64) bool {
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	return r.tryResizeLocked(size)
}

func (r *reservation) tryResizeLocked(size int64) bool {
	a, pool := r.account, r.account.pool
	growth := size - r.size
	if growth <= 0 {
		r.addLocked(growth)
		return true
	}
	if a.isClosed {
		return false
	}
	if pool.overdraft.Load() == r {
		return true
	}
	if r.anonymousEntry != nil {
		isGranted := r.anonymousEntry.tryReserveLocked(growth)
		if isGranted {
			r.size = size
		}
		return isGranted
	}
	// Such a denial evicts nobody.
	if r.class == classPublic && pool.classBytes[classPublic].Load()+growth > pool.capacity/publicShare {
		return false
	}
	maxUsedBytes := r.computeMaxUsedBytes(growth)
	for usedBytes := pool.usedBytes.Load(); usedBytes <= maxUsedBytes; usedBytes = pool.usedBytes.Load() {
		if pool.usedBytes.CompareAndSwap(usedBytes, usedBytes+growth) {
			r.size, a.heldBytes = size, a.heldBytes+growth
			pool.addClassBytes(r.class, growth)
			return true
		}
	}
	a.wasDenied = true
	pool.isExhausted.Store(true)
	return false
}

// computeMaxUsedBytes returns the pool's use up to which r may grow by growth. It needs the account's mutex.
func (r *reservation) computeMaxUsedBytes(growth int64) int64 {
	a, pool := r.account, r.account.pool
	margin := pool.capacity / marginShare
	if r.isHealthCheck {
		margin = growth - pool.capacity/healthShare
	} else if !r.needsFullMargin {
		margin = min(marginFactor*growth, margin)
	}
	if r.class == classReader && !r.isHealthCheck {
		margin += min(pool.classBytes[classReader].Load(), pool.capacity/writerShare)
	}
	return pool.capacity - a.heldBytes - 2*growth - margin
}

// resize waits for memory, or for the overdraft. A timeout of 0 means none. If it had to
// wait, the reservation no longer counts as waiting for the client.
func (r *reservation) resize(ctx context.Context, size int64, timeout time.Duration) error {
	if r.tryResize(size) {
		return nil
	}
	r.endClientWait()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, errNoMemory)
		defer cancel()
	}
	if r.account.retryTurn.Acquire(ctx, 1) == nil {
		defer r.account.retryTurn.Release(1)
		defer r.account.pool.overdraftQueue.addWaiter(r)()
		for delay := minRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
			if r.tryResize(size) {
				return nil
			}
			if isGranted, isNext := r.tryOverdraft(); isGranted {
				return nil
			} else if isNext {
				delay = minRetryDelay
			}
			time.Sleep(delay)
		}
	}
	if cause := context.Cause(ctx); status.Code(cause) == codes.ResourceExhausted {
		refusedCalls.Inc()
		return cause
	}
	return status.FromContextError(ctx.Err()).Err()
}

// forceGrowth charges memory that exists already, or that another reservation has prepaid.
func (r *reservation) forceGrowth(growth int64) {
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	r.addLocked(growth)
}

// changePayer moves what r holds to next.
func (r *reservation) changePayer(next payer) {
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	size := r.size
	r.addLocked(-size)
	r.payer = next
	r.addLocked(size)
}

// queueReply charges an encoded reply, which waits for the client until it is released.
func (r *reservation) queueReply(size int64) {
	a := r.account
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isClosed {
		r.addLocked(size)
		r.isQueuedReply, a.waitStarts[r] = true, a.pool.tickCount.Load()
	}
}

// beginClientWait makes the connection evictable unless endClientWait or release follows soon.
func (r *reservation) beginClientWait() {
	a := r.account
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if _, isWaiting := a.waitStarts[r]; !isWaiting {
		a.waitStarts[r] = a.pool.tickCount.Load()
	}
}

func (r *reservation) endClientWait() {
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	delete(r.account.waitStarts, r)
}

// transferTo empties r into target, or releases it if target has been released.
func (r *reservation) transferTo(target *reservation) {
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	if target.size > 0 {
		target.size, r.size = target.size+r.size, 0
		if overdraft := &r.account.pool.overdraft; overdraft.Load() == r {
			overdraft.Store(target)
		}
	}
	r.releaseLocked()
}

// release may be called more than once.
func (r *reservation) release() {
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	r.releaseLocked()
}

// decrementOnRelease returns false, and does nothing, if r is empty.
func (r *reservation) decrementOnRelease(count *atomic.Int64) bool {
	r.account.mutex.Lock()
	defer r.account.mutex.Unlock()
	if r.size > 0 {
		r.openCount = count
	}
	return r.size > 0
}

func (r *reservation) releaseLocked() {
	if r.openCount != nil {
		r.openCount.Add(-1)
		r.openCount = nil
	}
	r.addLocked(-r.size)
	delete(r.account.waitStarts, r)
	if overdraft := &r.account.pool.overdraft; overdraft.Load() == r {
		overdraft.Store(nil)
	}
}

func (r *reservation) addLocked(growth int64) {
	if growth == 0 {
		return
	}
	r.size += growth
	if r.anonymousEntry != nil {
		r.anonymousEntry.addReservedLocked(growth)
		return
	}
	r.account.heldBytes += growth
	r.account.pool.usedBytes.Add(growth)
	r.account.pool.addClassBytes(r.class, growth)
}

func (p *memoryPool) addClassBytes(class callerClass, growth int64) {
	if class != classWriter {
		p.classBytes[class].Add(growth)
	}
}
