package transport

import (
	"errors"
	"net"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/connlimit"
)

func (t *TCP) acceptConnections() {
	handshakes := &connlimit.Pool{GetCapacity: func() int64 { return maxHandshakeMemory }}
	for {
		socket, err := t.config.Listener.Accept()
		if err == nil {
			t.goroutines.Go(func() { t.serveConnection(socket, handshakes) })
			continue
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
		// Typically the process is out of file descriptors.
		t.logWarning("", err)
		if !t.sleep(maxRedialDelay) {
			return
		}
	}
}

func (t *TCP) serveConnection(socket net.Conn, handshakes *connlimit.Pool) {
	c := t.newConnection(socket)
	dialer, isBulk, err := c.runServerHandshakeWithin(handshakes)
	if err == nil && hasListener(dialer.address) {
		err = t.verifyDialer(c, dialer)
	}
	if err != nil {
		// The dialer has no right to its address, so this is not a disconnect of that peer.
		c.close(err)
		t.logFailure(keyspace.Address(socket.RemoteAddr().String()), err)
		return
	}
	r := route{peer: dialer.address, isBulk: isBulk}
	t.addAccepted(r, c)
	c.receiveFrames(r.peer)
	t.removeAccepted(r, c)
	if err := c.getFailure(); err != nil {
		t.reportDisconnect(r.peer, err)
	}
}

// addAccepted closes the peer's earlier connection, whose late failure would
// otherwise be reported as the failure of a healthy peer.
func (t *TCP) addAccepted(r route, c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if earlier := t.accepted[r]; earlier != nil {
		earlier.close(errSuperseded)
	}
	t.accepted[r] = c
	if !hasListener(r.peer) {
		queue := newSendQueue()
		t.queues[r] = queue
		t.goroutines.Go(func() { c.sendFrames(queue, nil) })
	}
}

func (t *TCP) removeAccepted(r route, c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.accepted[r] != c {
		return
	}
	delete(t.accepted, r)
	if !hasListener(r.peer) {
		delete(t.queues, r)
	}
}
