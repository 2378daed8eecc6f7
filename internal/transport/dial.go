package transport

import (
	"net"
	"time"
)

const (
	// dialTimeout allows one SYN retransmission, so that an unreachable peer is
	// tried once per second.
	dialTimeout    = 2 * time.Second
	minRedialDelay = 5 * time.Millisecond
	maxRedialDelay = 100 * time.Millisecond
)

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
			droppedUnreachable.Add(float64(len(queue.takeAll(nil))))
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

// dialAndSend runs one connection, and returns nil if it closed because it was idle.
func (t *TCP) dialAndSend(r route, queue *sendQueue) error {
	dialer := net.Dialer{Timeout: dialTimeout}
	socket, err := dialer.DialContext(t.context, "tcp", string(r.peer))
	if err != nil {
		return err
	}
	c, _, err := t.openConnection(socket, true, r.isBulk)
	if err != nil {
		return err
	}
	// Even if the peer sends nothing here, reading detects its exit at once.
	t.goroutines.Go(func() { c.receiveFrames(r.peer) })
	idleChecks := time.NewTicker(t.config.IdleTimeout)
	defer idleChecks.Stop()
	c.sendFrames(queue, idleChecks.C)
	return c.getFailure()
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
