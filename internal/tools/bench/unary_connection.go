package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"math"
	"net"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// unaryConnection is one HTTP/2 connection. Requests and responses are far smaller than a stream's
// window, so it tracks only the connection's.
type unaryConnection[Tag any] struct {
	run    *run
	handle func([]unaryResult[Tag])
	socket net.Conn

	// writeMutex guards the fields below it. The writer keeps its first error, for flush.
	writeMutex  sync.Mutex
	writer      *bufio.Writer
	framer      *http2.Framer
	encoder     *hpack.Encoder
	headers     []hpack.HeaderField
	headerBlock bytes.Buffer

	// mutex guards the fields below it.
	mutex        sync.Mutex
	canStart     sync.Cond
	calls        map[uint32]*unaryResult[Tag] // By stream ID.
	nextStreamID uint32
	maxCallCount int
	sendWindow   int
	isRetired    bool
}

// startCall buffers a call. After an error, it has not been sent.
func (c *unaryConnection[Tag]) startCall(tag Tag, message []byte) error {
	streamID, err := c.registerCall(tag, len(message))
	if err != nil {
		return err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.headerBlock.Reset()
	for _, header := range c.headers {
		_ = c.encoder.WriteField(header)
	}
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: c.headerBlock.Bytes(), EndHeaders: true})
	for ; len(message) > maxFrameSize; message = message[maxFrameSize:] {
		_ = c.framer.WriteData(streamID, false, message[:maxFrameSize])
	}
	_ = c.framer.WriteData(streamID, true, message)
	return nil
}

// registerCall blocks while the gateway's limits or maxCallsInFlight allow no call.
func (c *unaryConnection[Tag]) registerCall(tag Tag, size int) (streamID uint32, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for isFlushed := false; !c.isRetired && (len(c.calls) >= c.maxCallCount || c.sendWindow < size); isFlushed = true {
		if isFlushed {
			c.canStart.Wait()
			continue
		}
		c.mutex.Unlock()
		c.flush()
		c.mutex.Lock()
	}
	if c.isRetired || c.nextStreamID > math.MaxInt32 {
		return 0, errConnectionRetired
	}
	streamID = c.nextStreamID
	c.calls[streamID] = &unaryResult[Tag]{tag: tag}
	c.nextStreamID += 2
	c.sendWindow -= size
	return streamID, nil
}

// flush also restarts the timeout after which a paused gateway is abandoned.
func (c *unaryConnection[Tag]) flush() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if cmp.Or(c.socket.SetDeadline(time.Now().Add(gatewaypool.CallTimeout)), c.writer.Flush()) != nil {
		_ = c.socket.Close() // The receiver then fails the calls.
	}
}

// sendControlFrame keeps the receiver from waiting for a sender that waits for the gateway.
func (c *unaryConnection[Tag]) sendControlFrame(writeFrame func() error) {
	c.run.background.Go(func() {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		_ = cmp.Or(writeFrame(), c.writer.Flush()) // The receiver notices a broken connection.
	})
}

func (c *unaryConnection[Tag]) deliver(results []unaryResult[Tag]) {
	if len(results) > 0 {
		c.handle(results)
	}
}

func (c *unaryConnection[Tag]) receive() {
	defer context.AfterFunc(c.run.ctx, func() { _ = c.socket.Close() })()
	err := c.receiveFrames()
	_ = c.socket.Close()
	c.mutex.Lock()
	replies := c.retire(nil, 0, err.Error())
	c.mutex.Unlock()
	c.deliver(replies)
}

func (c *unaryConnection[Tag]) receiveFrames() error {
	reader := bufio.NewReaderSize(c.socket, socketBufferSize)
	framer := http2.NewFramer(nil, reader)
	framer.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	framer.SetReuseFrames()
	var replies []unaryResult[Tag]
	defer func() { c.deliver(replies) }()
	for receivedBytes := uint32(0); ; {
		frame, err := framer.ReadFrame()
		if err != nil {
			return err
		}
		if header := frame.Header(); header.Type == http2.FrameData {
			if receivedBytes += header.Length; receivedBytes > receiveWindowSize/4 {
				increment := receivedBytes
				c.sendControlFrame(func() error { return c.framer.WriteWindowUpdate(0, increment) })
				receivedBytes = 0
			}
		}
		c.mutex.Lock()
		replies = c.handleFrame(frame, replies)
		c.canStart.Signal()
		c.mutex.Unlock()
		if reader.Buffered() == 0 || len(replies) >= maxBatchSize {
			c.deliver(replies)
			replies = replies[:0]
		}
	}
}

// handleFrame appends the replies that frame completes. The caller holds c.mutex.
func (c *unaryConnection[Tag]) handleFrame(frame http2.Frame, replies []unaryResult[Tag]) []unaryResult[Tag] {
	streamID := frame.Header().StreamID
	call := c.calls[streamID]
	switch frame := frame.(type) {
	case *http2.DataFrame:
		if call != nil {
			call.response = append(call.response, frame.Data()...)
		}
	case *http2.MetaHeadersFrame:
		if call != nil && frame.StreamEnded() {
			delete(c.calls, streamID)
			call.setStatus(frame.Fields)
			return append(replies, *call)
		}
	case *http2.RSTStreamFrame:
		if call != nil {
			delete(c.calls, streamID)
			return append(replies, unaryResult[Tag]{tag: call.tag, code: codes.Unavailable, message: "stream reset: " + frame.ErrCode.String()})
		}
	case *http2.WindowUpdateFrame:
		if streamID == 0 {
			c.sendWindow += int(frame.Increment)
		}
	case *http2.SettingsFrame:
		if limit, isSet := frame.Value(http2.SettingMaxConcurrentStreams); isSet {
			c.maxCallCount = int(min(limit, maxCallsInFlight))
		}
		if !frame.IsAck() {
			c.sendControlFrame(c.framer.WriteSettingsAck)
		}
	case *http2.PingFrame:
		if data := frame.Data; !frame.IsAck() {
			c.sendControlFrame(func() error { return c.framer.WritePing(true, data) })
		}
	case *http2.GoAwayFrame:
		return c.retire(replies, frame.LastStreamID, "the gateway sent GOAWAY")
	}
	return replies
}

// retire stops new calls, and fails those above lastStreamID. The caller holds c.mutex.
func (c *unaryConnection[Tag]) retire(replies []unaryResult[Tag], lastStreamID uint32, message string) []unaryResult[Tag] {
	c.isRetired = true
	c.canStart.Signal()
	for streamID, call := range c.calls {
		if streamID > lastStreamID {
			delete(c.calls, streamID)
			replies = append(replies, unaryResult[Tag]{tag: call.tag, code: codes.Unavailable, message: message})
		}
	}
	return replies
}

func (r *unaryResult[Tag]) setStatus(trailers []hpack.HeaderField) {
	r.code = codes.Unknown
	for _, field := range trailers {
		switch field.Name {
		case "grpc-status":
			if code, err := strconv.ParseUint(field.Value, 10, 32); err == nil {
				r.code = codes.Code(code)
			}
		case "grpc-message":
			r.message = field.Value
		}
	}
}
