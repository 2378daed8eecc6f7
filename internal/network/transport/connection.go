package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/bufferpool"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	// foreignConnectionLifetime is how long the metadata channels have to tell a process
	// of another cluster so. Then it must dial, and so resolve the name, again.
	foreignConnectionLifetime = time.Second
	// A connection starts with the small read buffer, since most carry only heartbeats.
	// Metadata messages never enlarge it: their leader has a connection from every node.
	smallReadBufferSize = 2 << 10
	largeReadBufferSize = 128 << 10
	// maxJoinedSize bounds the frames that are copied into one write.
	maxJoinedSize = 256 << 10
)

var (
	errIdle       = errors.New("connection closed because it was idle")
	errSuperseded = errors.New("the peer opened another connection")
)

// connection is a socket to a peer. Cancelling its context closes the socket, and
// the first cause says why.
type connection struct {
	network *TCP
	// direct is socket, or the result of NewDirectSocket. stream is direct, or TLS over it.
	socket, direct, stream net.Conn
	// reader buffers stream. The handshake sets it.
	reader  *bufio.Reader
	context context.Context
	close   context.CancelCauseFunc
	// wasActive is set by traffic and cleared by the idle check.
	wasActive     atomic.Bool
	isClosingIdle atomic.Bool
}

// newConnection takes over socket.
func (t *TCP) newConnection(socket net.Conn) *connection {
	c := &connection{network: t, socket: socket, direct: socket}
	if t.config.UsesDirectSockets {
		c.direct = NewDirectSocket(socket)
	}
	c.stream = c.direct
	c.context, c.close = context.WithCancelCause(t.context)
	openConnections.Inc()
	t.goroutines.Add(1)
	context.AfterFunc(c.context, func() {
		defer t.goroutines.Done()
		_ = socket.Close()
		openConnections.Dec()
	})
	return c
}

// receiveFrames delivers messages until the connection ends.
func (c *connection) receiveFrames(peer keyspace.Address) {
	reader := c.reader
	var foreignSince time.Time
	for {
		f, clusterID, err := readFrame(reader)
		if err == nil && f.channel >= ChannelCount {
			err = c.handleControlFrame(peer, f, clusterID)
		}
		if err != nil {
			c.close(err)
			return
		}
		if reader.Size() == smallReadBufferSize && !f.channel.isMetadata() && len(f.message)+reader.Buffered() > smallReadBufferSize/2 {
			// The small reader hands over what it holds, and then passes large reads through.
			reader = bufio.NewReaderSize(reader, largeReadBufferSize)
		}
		c.wasActive.Store(true)
		if IsDeliverable(f.channel, clusterID, c.network.clusterID.Load()) {
			c.network.deliver(peer, f)
			continue
		}
		if err = c.network.checkClusterID(clusterID); err == nil {
			continue // One end is Isolated.
		}
		c.network.logFailure(peer, err)
		if foreignSince.IsZero() {
			foreignSince = time.Now()
		} else if time.Since(foreignSince) > foreignConnectionLifetime {
			c.close(err)
			return
		}
	}
}

// handleControlFrame returns an error if the frame ends the connection.
func (c *connection) handleControlFrame(peer keyspace.Address, f frame, clusterID uint64) error {
	if f.channel == channelIdleClose {
		return errIdle
	}
	if f.channel == channelAddressUnverified {
		return c.network.recordAdvertiseFailure(peer, string(f.message))
	}
	if f.channel != channelAddressInUse {
		return nil
	}
	// In another cluster the same address may well name another process.
	if err := c.network.checkClusterID(clusterID); err != nil {
		return err
	}
	return c.network.reportAddressInUse(string(peer))
}

// sendFrames writes whatever is queued, in as few writes as possible, until the
// connection ends. Each value from idleChecks ends it if it has been unused since the last.
func (c *connection) sendFrames(queue *sendQueue, idleChecks <-chan time.Time) {
	var frames []encodedFrame
	for {
		if frames = queue.takeAll(frames); len(frames) > 0 {
			c.wasActive.Store(true)
			if err := c.writeFrames(frames...); err != nil {
				c.close(err)
				return
			}
			clear(frames)
		}
		select {
		case <-queue.wake:
		case <-c.context.Done():
			return
		case <-idleChecks:
			if !c.wasActive.Swap(false) && queue.isEmpty() {
				c.closeIdle()
				return
			}
		}
	}
}

// closeIdle tells the peer why the connection ends, so that it reports no failure.
func (c *connection) closeIdle() {
	c.isClosingIdle.Store(true)
	_ = c.writeFrames(encodeFrame(c.network.clusterID.Load(), channelIdleClose))
	c.close(errIdle)
}

// getFailure returns why an ended connection broke, or nil if it closed in an orderly way.
func (c *connection) getFailure() error {
	cause := context.Cause(c.context)
	if c.isClosingIdle.Load() || errors.Is(cause, errIdle) || errors.Is(cause, errSuperseded) {
		return nil
	}
	return cause
}

// writeFrames writes frames, and gives up their bytes.
func (c *connection) writeFrames(frames ...encodedFrame) (err error) {
	buffers := make(net.Buffers, len(frames))
	for i, f := range frames {
		buffers[i] = f.bytes
		countSentFrame(f)
	}
	sentBatches.Inc()
	sentBytes.Add(float64(getTotalSize(buffers)))
	if _, isPlain := c.socket.(*net.TCPConn); isPlain && c.network.config.TLS == nil {
		_, err = writeVectored(c.direct, buffers)
	} else {
		err = writeJoined(c.stream, buffers)
	}
	for _, f := range frames {
		bufferpool.Put(f.bytes)
	}
	return err
}

// writeJoined is for a stream without vectored writes, such as TLS, on which each write costs a system call.
func writeJoined(stream io.Writer, buffers [][]byte) error {
	for len(buffers) > 0 {
		count, size := 1, len(buffers[0])
		for ; count < len(buffers) && size+len(buffers[count]) <= maxJoinedSize; count++ {
			size += len(buffers[count])
		}
		joined := buffers[0]
		if count > 1 {
			joined = joinParts(bufferpool.Get(size)[:0], buffers[:count])
		}
		if _, err := stream.Write(joined); err != nil {
			return err
		}
		if count > 1 {
			bufferpool.Put(joined)
		}
		buffers = buffers[count:]
	}
	return nil
}
