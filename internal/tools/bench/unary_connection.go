package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"math"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

type unaryCall[Tag any] struct {
	tag      Tag
	response []byte
	isOpen   bool
}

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
	blockCount  int // Of the header blocks that have been encoded.

	// The receiver owns the fields below.
	decoder   *hpack.Decoder
	trailers  unaryResult[Tag] // The status in the header block that is being decoded.
	endsCall  bool             // That block ends its stream.
	responses []byte           // Its free capacity takes the next responses.

	// mutex guards the fields below it.
	mutex        sync.Mutex
	canStart     sync.Cond
	calls        []unaryCall[Tag] // Starts with the oldest open call, and ends with the stream before nextStreamID.
	openCount    int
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
	// The first block fills the HPACK table. All later ones refer to it, and so are equal.
	if c.blockCount < 2 {
		c.blockCount++
		c.headerBlock.Reset()
		for _, header := range c.headers {
			_ = c.encoder.WriteField(header)
		}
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
	for isFlushed := false; !c.isRetired && (c.openCount >= c.maxCallCount || c.sendWindow < size); isFlushed = true {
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
	c.calls = append(c.calls, unaryCall[Tag]{tag: tag, isOpen: true})
	c.openCount++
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
	framer.SetMaxReadFrameSize(maxFrameSize)
	c.decoder = hpack.NewDecoder(headerTableSize, c.trailers.setStatus)
	var replies []unaryResult[Tag]
	defer func() { c.deliver(replies) }()
	for receivedBytes := uint32(0); ; {
		header, err := framer.ReadFrameHeader()
		if err != nil {
			return err
		}
		if header.Type == http2.FrameData {
			if receivedBytes += header.Length; receivedBytes > receiveWindowSize/4 {
				increment := receivedBytes
				c.sendControlFrame(func() error { return c.framer.WriteWindowUpdate(0, increment) })
				receivedBytes = 0
			}
		}
		if replies, err = c.receiveFrame(framer, reader, header, replies); err != nil {
			return err
		}
		if reader.Buffered() == 0 || len(replies) >= maxBatchSize {
			c.deliver(replies)
			replies = replies[:0]
		}
	}
}

// receiveFrame appends the replies that the frame of header completes.
func (c *unaryConnection[Tag]) receiveFrame(framer *http2.Framer, reader *bufio.Reader, header http2.FrameHeader, replies []unaryResult[Tag]) ([]unaryResult[Tag], error) {
	// The three frames of an ordinary response are used in place, since the framer would allocate for each.
	if (header.Type == http2.FrameData || header.Type == http2.FrameHeaders) && header.Flags&(http2.FlagHeadersPadded|http2.FlagHeadersPriority) == 0 {
		payload, err := reader.Peek(int(header.Length))
		if err != nil {
			return replies, err
		}
		_, _ = reader.Discard(len(payload)) // It is buffered, and stays valid until the next read.
		return c.handlePayload(header, payload, replies)
	}
	frame, err := framer.ReadFrameForHeader(header)
	if err != nil {
		return replies, err
	}
	switch frame := frame.(type) {
	case *http2.DataFrame:
		return c.handlePayload(header, frame.Data(), replies)
	case interface{ HeaderBlockFragment() []byte }:
		return c.handlePayload(header, frame.HeaderBlockFragment(), replies)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.canStart.Signal()
	return c.handleControlFrame(frame, replies), nil
}

// handlePayload takes the contents of a DATA, HEADERS or CONTINUATION frame.
func (c *unaryConnection[Tag]) handlePayload(header http2.FrameHeader, payload []byte, replies []unaryResult[Tag]) ([]unaryResult[Tag], error) {
	if header.Type == http2.FrameData {
		c.appendResponse(header.StreamID, payload)
		return replies, nil
	}
	if header.Type == http2.FrameHeaders {
		c.trailers, c.endsCall = unaryResult[Tag]{code: codes.Unknown}, header.Flags.Has(http2.FlagHeadersEndStream)
	}
	if _, err := c.decoder.Write(payload); err != nil || !header.Flags.Has(http2.FlagHeadersEndHeaders) {
		return replies, err
	}
	if err := c.decoder.Close(); err != nil || !c.endsCall {
		return replies, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.finishCall(header.StreamID, c.trailers.code, c.trailers.message, replies), nil
}

func (c *unaryConnection[Tag]) appendResponse(streamID uint32, data []byte) {
	if len(data) > cap(c.responses) {
		c.responses = make([]byte, 0, socketBufferSize)
	}
	stored := append(c.responses, data...)
	c.responses = stored[len(stored):]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if call := c.findCall(streamID); call != nil && call.response == nil {
		call.response = slices.Clip(stored)
	} else if call != nil {
		call.response = append(call.response, data...)
	}
}

// findCall returns nil unless the call is open. The caller holds c.mutex.
func (c *unaryConnection[Tag]) findCall(streamID uint32) *unaryCall[Tag] {
	index := len(c.calls) - int((int64(c.nextStreamID)-int64(streamID))/2)
	if streamID%2 == 0 || index < 0 || index >= len(c.calls) || !c.calls[index].isOpen {
		return nil
	}
	return &c.calls[index]
}

// finishCall appends the reply of a call, if it is open. The caller holds c.mutex.
func (c *unaryConnection[Tag]) finishCall(streamID uint32, code codes.Code, message string, replies []unaryResult[Tag]) []unaryResult[Tag] {
	call := c.findCall(streamID)
	if call == nil {
		return replies
	}
	replies = append(replies, unaryResult[Tag]{call.tag, call.response, code, message})
	*call = unaryCall[Tag]{}
	for len(c.calls) > 0 && !c.calls[0].isOpen {
		c.calls = c.calls[1:]
	}
	c.openCount--
	c.canStart.Signal()
	return replies
}

// handleControlFrame appends the replies that frame completes. The caller holds c.mutex.
func (c *unaryConnection[Tag]) handleControlFrame(frame http2.Frame, replies []unaryResult[Tag]) []unaryResult[Tag] {
	streamID := frame.Header().StreamID
	switch frame := frame.(type) {
	case *http2.RSTStreamFrame:
		return c.finishCall(streamID, codes.Unavailable, "stream reset: "+frame.ErrCode.String(), replies)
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
	for streamID := c.nextStreamID - 2*uint32(len(c.calls)); streamID < c.nextStreamID; streamID += 2 {
		if streamID > lastStreamID {
			replies = c.finishCall(streamID, codes.Unavailable, message, replies)
		}
	}
	return replies
}

// setStatus applies one header field.
func (r *unaryResult[Tag]) setStatus(field hpack.HeaderField) {
	switch field.Name {
	case "grpc-status":
		if code, err := strconv.ParseUint(field.Value, 10, 32); err == nil {
			r.code = codes.Code(code)
		}
	case "grpc-message":
		r.message = field.Value
	}
}
