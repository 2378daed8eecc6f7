package grpcapi

import (
	"context"
	"errors"
	"os"
	"runtime"
	"time"

	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

const (
	backlogChunkSize = 64 << 10
	// maxBacklogSize holds the connection's window, which a blocked write cannot refill, and the headers of its calls.
	maxBacklogSize = connectionWindowSize + 4<<20
	// backlogPollInterval is how long a write must be blocked before a backlog is read, and how soon its end is noticed.
	backlogPollInterval = 10 * time.Millisecond
)

// fillBacklog reads the socket, and hides the input from gRPC, until write is done. Node.js reads nothing while its own
// write is blocked, so two peers that both stopped reading would deadlock.
func (c *connection) fillBacklog(write context.Context) {
	select {
	case <-write.Done():
		return
	case <-time.After(backlogPollInterval):
	}
	c.Backlog.BeginClientWait()
	defer c.Backlog.EndClientWait()
	// gRPC sets no deadline after its handshake. This fails only on a closed socket.
	defer func() { _ = c.SetReadDeadline(time.Time{}) }()
	for write.Err() == nil && c.GetAnonymousEntry() == nil {
		if last := len(c.backlog) - 1; (last < 0 || len(c.backlog[last]) == cap(c.backlog[last])) && !c.growBacklog(write) {
			break
		}
		chunk := &c.backlog[len(c.backlog)-1]
		_ = c.SetReadDeadline(time.Now().Add(backlogPollInterval))
		count, err := c.Conn.Read((*chunk)[len(*chunk):cap(*chunk)])
		if *chunk = (*chunk)[:len(*chunk)+count]; err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			break // The read after the backlog fails too.
		}
	}
	<-write.Done()
}

// growBacklog closes the connection if other stalled input keeps the memory, so that its client can start again.
func (c *connection) growBacklog(write context.Context) (hasGrown bool) {
	size := int64(len(c.backlog)+1) * backlogChunkSize
	if size > maxBacklogSize {
		return false
	}
	err := c.Backlog.ReserveInput(write, size, budget.StreamInputTimeouts)
	if err == nil {
		c.backlog = append(c.backlog, make([]byte, 0, backlogChunkSize))
	} else if write.Err() == nil {
		c.Budget.Evict()
	}
	return err == nil
}

// readInput reads the backlog before the socket.
func (c *connection) readInput(buffer []byte) (int, error) {
	if len(c.backlog) == 0 {
		return c.Conn.Read(buffer)
	}
	runtime.Gosched()                  // As yieldingConnection does.
	count, _ := c.backlog.Read(buffer) // Its only error is the end of the backlog.
	c.Backlog.TryReserveInput(int64(len(c.backlog)) * backlogChunkSize)
	if count == 0 {
		return c.Conn.Read(buffer)
	}
	return count, nil
}
