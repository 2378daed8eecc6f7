package transport

import (
	"errors"
	"net"

	"github.com/jorvik-market/jorvik/internal/network/connlimit"
)

const (
	// maxHandshakeMemory holds the concurrent handshakes of about 1,000 members.
	maxHandshakeMemory = 32 << 20
	// A handshake has a goroutine and buffers. crypto/tls keeps what it reads in two more, which grow by doubling.
	handshakeCost, handshakeByteCost = 24 << 10, 4
)

var errTooManyHandshakes = errors.New("closed an unfinished handshake, because too many are in progress")

// handshakeSocket charges what it reads until entry is set to nil.
type handshakeSocket struct {
	net.Conn
	entry *connlimit.Entry
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if s.entry != nil {
		s.entry.Charge(handshakeByteCost * int64(count))
	}
	return count, err
}

// runServerHandshakeWithin is runServerHandshake, which handshakes may end to make room for a newer one.
func (c *connection) runServerHandshakeWithin(handshakes *connlimit.Pool) (dialer endpoint, isBulk bool, err error) {
	entry := handshakes.Add(c.socket.RemoteAddr(), handshakeCost, func() { _ = c.socket.Close() })
	socket := &handshakeSocket{Conn: c.direct, entry: entry}
	c.stream = socket
	dialer, isBulk, err = c.runServerHandshake()
	socket.entry = nil
	if !entry.Remove() {
		err = errTooManyHandshakes
	}
	return dialer, isBulk, err
}
