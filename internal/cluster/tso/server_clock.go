package tso

import (
	"sync"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// ServerClock answers the oracle's clock requests on every server. It also keeps the majority's time that
// they carry, advances it on the monotonic clock, and gives it to the next leader. It is safe for concurrent use.
type ServerClock struct {
	runtime loop.Runtime

	mutex sync.Mutex
	// majorityOrigin is a lower bound on the majority's wall time at this process's monotonic time 0, or zero.
	majorityOrigin time.Time
}

// NewServerClock returns a ServerClock that knows no majority's time.
func NewServerClock(runtime loop.Runtime) *ServerClock { return &ServerClock{runtime: runtime} }

// BuildReply returns the answer to a message of transport.ChannelClockRequest.
func (c *ServerClock) BuildReply(request []byte) []byte {
	reader, now := wire.NewReader(request), c.runtime.Now()
	session, sentAt := reader.Uint64(), reader.Uint64()
	if origin := readOrigin(&reader, now); !origin.IsZero() && reader.Err() == nil {
		c.setMajorityOrigin(origin)
	}
	reply := wire.AppendVarint(wire.AppendUint64(wire.AppendUint64(nil, session), sentAt), c.runtime.WallTime().UnixMicro())
	return appendTime(reply, c.getMajorityOrigin(), now)
}

func (c *ServerClock) getMajorityOrigin() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.majorityOrigin
}

func (c *ServerClock) setMajorityOrigin(origin time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.majorityOrigin = origin
}

// appendTime ends message with the time that a clock with origin has at the monotonic time now. A zero origin appends nothing.
func appendTime(message []byte, origin time.Time, now time.Duration) []byte {
	if origin.IsZero() {
		return message
	}
	return wire.AppendVarint(message, origin.Add(now).UnixMicro())
}

// readOrigin reverses appendTime for a message that has arrived at the monotonic time receivedAt.
func readOrigin(reader *wire.Reader, receivedAt time.Duration) time.Time {
	if reader.Len() == 0 {
		return time.Time{}
	}
	return time.UnixMicro(reader.Varint()).Add(-receivedAt)
}
