package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

const (
	handshakeTimeout = 5 * time.Second
	// acknowledgmentTimeout ends a connection whose data the peer's kernel does not
	// acknowledge. Redialing finds a healed network sooner than TCP's backoff does.
	acknowledgmentTimeout = 3 * time.Second
	// A connection starts with the small read buffer, since most carry only heartbeats.
	// Metadata messages never enlarge it: their leader has a connection from every node.
	smallReadBufferSize  = 2 << 10
	largeReadBufferSize  = 128 << 10
	smallWriteBufferSize = 4 << 10
	largeWriteBufferSize = 256 << 10
)

var (
	errIdle       = errors.New("connection closed because it was idle")
	errSuperseded = errors.New("the peer opened another connection")

	keepAlive = net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: time.Second, Count: 3}
	// A process may write to hundreds of connections at once, mostly a few bytes.
	smallWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, smallWriteBufferSize) }}
	largeWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, largeWriteBufferSize) }}
)

// connection is a socket after the handshake. Cancelling its context closes the
// socket, and the first cause says why.
type connection struct {
	network *TCP
	stream  net.Conn
	context context.Context
	close   context.CancelCauseFunc
	// wasActive is set by traffic and cleared by the idle check.
	wasActive     atomic.Bool
	isClosingIdle atomic.Bool
}

// openConnection runs the handshake on socket and returns the peer's hello. It
// closes socket if that fails.
func (t *TCP) openConnection(socket net.Conn, isDialer, isBulk bool) (*connection, Hello, error) {
	c := &connection{network: t, stream: socket}
	c.context, c.close = context.WithCancelCause(t.context)
	openConnections.Inc()
	t.goroutines.Add(1)
	context.AfterFunc(c.context, func() {
		defer t.goroutines.Done()
		_ = socket.Close()
		openConnections.Dec()
	})
	hello, err := c.runHandshake(isDialer, isBulk)
	// This is how crypto/tls reports the alert of a peer that rejects our certificate.
	if alert, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && alert.Op == "remote error" {
		err = fmt.Errorf("%w: %w", errProtocol, err)
	}
	if err != nil {
		c.close(err)
		return nil, Hello{}, err
	}
	return c, hello, nil
}

func (c *connection) runHandshake(isDialer, isBulk bool) (Hello, error) {
	t := c.network
	if socket, isTCP := c.stream.(*net.TCPConn); isTCP {
		if err := errors.Join(socket.SetKeepAliveConfig(keepAlive), SetUserTimeout(socket, acknowledgmentTimeout)); err != nil {
			return Hello{}, err
		}
	}
	if err := c.stream.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return Hello{}, err
	}
	if t.config.TLS != nil {
		if err := c.startTLS(isDialer); err != nil {
			return Hello{}, err
		}
	}
	if _, err := c.stream.Write(Hello{Address: t.address, IsBulk: isBulk}.encode()); err != nil {
		return Hello{}, err
	}
	hello, err := ReadHello(c.stream)
	if err != nil {
		return Hello{}, err
	}
	return hello, c.stream.SetDeadline(time.Time{})
}

func (c *connection) startTLS(isDialer bool) error {
	wrap := tls.Server
	if isDialer {
		wrap = tls.Client
	}
	stream := wrap(c.stream, c.network.config.TLS)
	c.stream = stream
	err := stream.Handshake()
	if plaintext, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext && plaintext.Conn != nil {
		// Any reply that is not a hello makes the peer log that --cert-dir may differ.
		_, _ = io.WriteString(plaintext.Conn, "this address requires TLS\n")
	}
	if _, isNetworkError := errors.AsType[net.Error](err); err == nil || isNetworkError || errors.Is(err, io.EOF) {
		return err
	}
	return fmt.Errorf("%w: %w", errProtocol, err)
}

// receiveFrames delivers messages until the connection ends.
func (c *connection) receiveFrames(peer keyspace.Address) {
	reader := bufio.NewReaderSize(c.stream, smallReadBufferSize)
	for {
		f, clusterID, err := readFrame(reader)
		if err == nil && f.channel == channelIdleClose {
			err = errIdle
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
		if err := c.network.checkClusterID(clusterID, f.channel); err != nil {
			c.network.logFailure(peer, err)
		} else {
			c.network.deliver(peer, f)
		}
	}
}

// sendFrames writes whatever is queued, in as few writes as possible, until the
// connection ends. Each value from idleChecks ends it if it has been unused since the last.
func (c *connection) sendFrames(queue *sendQueue, idleChecks <-chan time.Time) {
	var frames []frame
	for {
		if frames = queue.takeAll(frames); len(frames) > 0 {
			c.wasActive.Store(true)
			if err := c.writeFrames(frames); err != nil {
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
	_ = c.writeFrames([]frame{{channel: channelIdleClose}})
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

func (c *connection) writeFrames(frames []frame) error {
	clusterID, size := c.network.clusterID.Load(), 0
	for _, f := range frames {
		size += frameHeaderSize + len(f.message)
	}
	writers := &largeWriters
	if size <= smallWriteBufferSize {
		writers = &smallWriters
	}
	writer := writers.Get().(*bufio.Writer)
	writer.Reset(c.stream)
	for _, f := range frames {
		writeFrame(writer, clusterID, f)
	}
	err := writer.Flush()
	writer.Reset(nil)
	writers.Put(writer)
	sentBatches.Inc()
	sentMessages.Add(float64(len(frames)))
	sentBytes.Add(float64(size))
	return err
}
