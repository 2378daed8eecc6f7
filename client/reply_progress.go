package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
)

// minProgressBytes exceeds the reply to a health check, and a load balancer's error page.
const minProgressBytes = 1 << 10

// progressCredentials sets hasResponded while a large reply arrives. On a slow link that takes longer than a
// health check, whose answer waits behind the reply. gRPC reports only whole messages.
type progressCredentials struct {
	credentials.TransportCredentials
	hasResponded *atomic.Bool
	// latest is set to each new connection.
	latest *atomic.Pointer[progressConnection]
}

func (c progressCredentials) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, raw)
	if err != nil {
		return nil, nil, err
	}
	wrapped := &progressConnection{Conn: connection, hasResponded: c.hasResponded}
	c.latest.Store(wrapped)
	return wrapped, info, nil
}

func (c progressCredentials) Clone() credentials.TransportCredentials {
	return progressCredentials{c.TransportCredentials.Clone(), c.hasResponded, c.latest}
}

// progressConnection follows the HTTP/2 frames that it reads. Only DATA shows that a gateway runs, because a proxy
// itself answers pings and updates windows.
type progressConnection struct {
	net.Conn
	hasResponded *atomic.Bool
	// largeWriteAt is the start of the latest write of minLargeRequestBytes, or nil.
	largeWriteAt atomic.Pointer[time.Time]

	header     [9]byte // Of the current frame: length:u24 type:u8 flags:u8 stream:u32.
	headerSize int
	unreadSize int // Of its payload.
}

func (c *progressConnection) Read(buffer []byte) (int, error) {
	const typeData = 0
	size, err := c.Conn.Read(buffer)
	for rest := buffer[:size]; len(rest) > 0; {
		copiedSize := copy(c.header[c.headerSize:], rest)
		if c.headerSize, rest = c.headerSize+copiedSize, rest[copiedSize:]; c.headerSize < len(c.header) {
			break
		}
		payloadSize := int(c.header[0])<<16 | int(c.header[1])<<8 | int(c.header[2])
		if copiedSize > 0 {
			c.unreadSize = payloadSize
		}
		if c.header[3] == typeData && payloadSize >= minProgressBytes {
			c.hasResponded.Store(true)
		}
		skippedSize := min(c.unreadSize, len(rest))
		if c.unreadSize, rest = c.unreadSize-skippedSize, rest[skippedSize:]; c.unreadSize == 0 {
			c.headerSize = 0
		}
	}
	return size, err
}

func (c *progressConnection) Write(buffer []byte) (int, error) {
	if len(buffer) >= minLargeRequestBytes {
		c.largeWriteAt.Store(new(time.Now()))
	}
	return c.Conn.Write(buffer)
}

// mayBeUploading reports whether the peer's silence may be that of a slow link. Buffers hide how much of a write has arrived.
func (c *progressConnection) mayBeUploading(now time.Time) bool {
	writtenAt := c.largeWriteAt.Load()
	return writtenAt != nil && now.Sub(*writtenAt) < maxStreamSilence
}
