package budget

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

const (
	// The input pool has 1/inputShare of Pool.Capacity, in addition to it.
	inputShare = 4
	// A message of up to maxSmallInputSize is charged to the Pool if that has room, so that large ones cannot delay it.
	maxSmallInputSize = minWindowSize
)

// InputTimeouts bound a wait for the input pool, during which a message stays unread.
type InputTimeouts struct {
	// Total bounds the whole wait, unless it is zero.
	Total time.Duration
	// Stall bounds the time for which incomplete messages alone leave no room, and none is completed.
	Stall time.Duration
	// YieldsToConnection ends the wait at once if another message of the connection is incomplete, since that may be behind it.
	YieldsToConnection bool
}

var (
	// A refused unary call has changed nothing, so it yields quickly to the calls that share its connection.
	callInputTimeouts = InputTimeouts{Total: time.Second, Stall: 100 * time.Millisecond, YieldsToConnection: true}
	// StreamInputTimeouts outlast the eviction of a stalled client, because a timeout ends the stream or the connection.
	StreamInputTimeouts = InputTimeouts{Stall: (stallTickCount + 2) * evictionInterval}
)

// inputPool accounts for encoded messages, from their first byte until the Pool has granted their decoded cost. Work never
// needs it, and a holder of the Pool needs no large input. Otherwise the unread bytes of a waiting request could precede
// those of the holders, in an HTTP/2 connection or a balancer, and deadlock them (journal/limits.md).
type inputPool struct {
	mutex sync.Mutex
	// incompleteBytes is the part of usedBytes whose messages need more input.
	usedBytes, incompleteBytes int64
	completedCount             int64
}

func (p *Pool) getInputLimit(class Class) int64 {
	return class.scaleLimit(max(p.Capacity/inputShare, 2*jorvikv1.MaxMessageSize))
}

func (p *inputPool) getState() (usedBytes, incompleteBytes, completedCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedBytes, p.incompleteBytes, p.completedCount
}

// TryReserveInput charges r for an incomplete message of size bytes in all. It always succeeds if size is no larger than before.
// After a grant, as much is free as the connection's complete messages hold, so busy connections get equal shares.
func (r *Reservation) TryReserveInput(size int64) bool {
	a, input := r.Budget, &r.Budget.pool.input
	a.mutex.Lock()
	defer a.mutex.Unlock()
	input.mutex.Lock()
	defer input.mutex.Unlock()
	growth := size - r.inputSize
	if growth > 0 && (a.isClosed || input.usedBytes+growth+a.completeInputBytes > a.pool.getInputLimit(r.Class)) {
		a.recordDenialLocked()
		return false
	}
	r.inputSize, a.inputBytes = size, a.inputBytes+growth
	input.usedBytes, input.incompleteBytes = input.usedBytes+growth, input.incompleteBytes+growth
	return true
}

// TryReserveMessage precedes the read of a message of size bytes. r needs baseCost without that message.
func (r *Reservation) TryReserveMessage(baseCost, size int64) bool {
	return size <= maxSmallInputSize && r.TryResize(baseCost+size) || r.TryReserveInput(size)
}

// ReserveInput waits for TryReserveInput.
func (r *Reservation) ReserveInput(ctx context.Context, size int64, timeouts InputTimeouts) error {
	pool, startedAt, growth := r.Budget.pool, time.Now(), size-r.getInputSize()
	progressAt, seenCount := startedAt, int64(0)
	defer pool.addPoller()()
	for delay := minRetryDelay; !r.TryReserveInput(size); delay = pool.getNextDelay(delay) {
		_, incompleteBytes, completedCount := pool.input.getState()
		now := time.Now()
		if completedCount != seenCount || incompleteBytes+growth <= pool.getInputLimit(r.Class) {
			progressAt, seenCount = now, completedCount
		}
		hasTimedOut := now.Sub(progressAt) >= timeouts.Stall || timeouts.Total > 0 && now.Sub(startedAt) >= timeouts.Total
		if hasTimedOut || timeouts.YieldsToConnection && r.hasIncompleteNeighbor() {
			refusedCalls.Inc()
			return ErrNoMemory
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
	return nil
}

func (r *Reservation) hasIncompleteNeighbor() bool {
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	return r.Budget.inputBytes-r.Budget.completeInputBytes > r.inputSize
}

func (r *Reservation) getInputSize() int64 {
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	return r.inputSize
}

// AcceptMessage follows the read of a message. It waits as Resize does for size bytes, which replace the message's input.
func (r *Reservation) AcceptMessage(ctx context.Context, size int64, timeout time.Duration) error {
	if r.inputSize == 0 {
		return r.Resize(ctx, size, timeout)
	}
	r.completeInput()
	err := r.Resize(ctx, size, timeout)
	r.Budget.mutex.Lock()
	defer r.Budget.mutex.Unlock()
	r.releaseInputLocked()
	return err
}

func (r *Reservation) completeInput() {
	a, input := r.Budget, &r.Budget.pool.input
	a.mutex.Lock()
	defer a.mutex.Unlock()
	r.isInputComplete, a.completeInputBytes = true, a.completeInputBytes+r.inputSize
	input.mutex.Lock()
	defer input.mutex.Unlock()
	input.incompleteBytes -= r.inputSize
	input.completedCount++
}

func (r *Reservation) releaseInputLocked() {
	if r.inputSize == 0 {
		return
	}
	a, input := r.Budget, &r.Budget.pool.input
	input.mutex.Lock()
	defer input.mutex.Unlock()
	if r.isInputComplete {
		a.completeInputBytes -= r.inputSize
	} else {
		input.incompleteBytes -= r.inputSize
	}
	input.usedBytes, a.inputBytes = input.usedBytes-r.inputSize, a.inputBytes-r.inputSize
	r.inputSize, r.isInputComplete = 0, false
}
