package transport

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	// dialTimeout allows one SYN retransmission, so that an unreachable peer is
	// tried once per second.
	dialTimeout    = 2 * time.Second
	minRedialDelay = 5 * time.Millisecond
	maxRedialDelay = 100 * time.Millisecond
)

var errNotConnected = errors.New("cannot connect")

// runDialer connects whenever queue has frames, and returns once it has none
// and no connection.
func (t *TCP) runDialer(r route, queue *sendQueue) {
	select {
	case <-queue.wake:
	case <-t.context.Done():
		return
	}
	delay := minRedialDelay
	for {
		startedAt := time.Now()
		err := t.dialAndSend(r, queue)
		if time.Since(startedAt) > maxRedialDelay {
			delay = minRedialDelay
		}
		if err != nil {
			t.dropFrames(r.peer, queue.takeAll(nil), err)
			t.reportDisconnect(r.peer, err)
			// Messages sent during the delay wait for the next dial.
			if !t.sleep(delay) {
				return
			}
			delay = min(2*delay, maxRedialDelay)
		}
		if t.removeQueueIfEmpty(r, queue) {
			return
		}
	}
}

// dialAndSend runs one connection. It returns nil if that closed because it was idle,
// or if it showed that the peer's address is a seed's name for another server.
func (t *TCP) dialAndSend(r route, queue *sendQueue) error {
	c, acceptor, err := t.dial(r.peer, Hello{Address: t.address, IsBulk: r.isBulk})
	if t.recordDialResult(r.peer, err); err != nil {
		return err
	}
	if acceptor.address != r.peer {
		c.close(nil)
		return t.forwardSeedFrames(r.peer, acceptor.address, queue)
	}
	t.recordOwner(acceptor)
	queue.dialed.Store(c)
	if err := c.writeFrames(t.incarnation.encodeFrame()); err != nil {
		c.close(err)
		return err
	}
	// Even if the peer sends nothing here, reading detects its exit at once.
	t.goroutines.Go(func() { c.receiveFrames(r.peer) })
	idleChecks := time.NewTicker(t.config.IdleTimeout)
	defer idleChecks.Stop()
	c.sendFrames(queue, idleChecks.C)
	return c.getFailure()
}

func (t *TCP) dropFrames(peer keyspace.Address, frames []encodedFrame, err error) {
	droppedUnreachable.Add(float64(len(frames)))
	// The sender knows only the seed's name, so it cannot report this address.
	if slices.ContainsFunc(frames, func(f encodedFrame) bool { return f.addressing == forwardedFromSeed }) && t.context.Err() == nil {
		t.logWarning(peer, fmt.Errorf("a server in --join advertises this address: %w", err))
	}
}

func (t *TCP) removeQueueIfEmpty(r route, queue *sendQueue) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !queue.closeIfEmpty() {
		return false
	}
	delete(t.queues, r)
	return true
}

// sleep returns false if the network closes first.
func (t *TCP) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-t.context.Done():
		return false
	}
}
