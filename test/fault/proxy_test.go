package fault

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

// anyGateway stands for every dialer that is not a server.
const anyGateway = "gateways"

// network has a TCP proxy in front of each server. A partition holds bytes without closing the
// connection, as lost packets do, and healing delivers them late.
type network struct {
	t *testing.T

	mutex     sync.Mutex
	changed   *sync.Cond
	names     map[string]string // By the address of the proxy.
	isBlocked func(from, to string) bool
	isLossy   bool
}

func newNetwork(t *testing.T) *network {
	n := &network{t: t, names: map[string]string{}}
	n.changed = sync.NewCond(&n.mutex)
	t.Cleanup(n.heal)
	return n
}

// partition blocks the directions for which isBlocked returns true.
func (n *network) partition(isBlocked func(from, to string) bool) { n.block(isBlocked, false) }

// disconnect is a partition that closes the blocked connections, so that none of their bytes arrives late.
func (n *network) disconnect(isBlocked func(from, to string) bool) { n.block(isBlocked, true) }

func (n *network) block(isBlocked func(from, to string) bool, isLossy bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isBlocked, n.isLossy = isBlocked, isLossy
	n.changed.Broadcast()
}

func (n *network) heal() { n.partition(nil) }

// startProxy is a localcluster.Config.Advertise function.
func (n *network) startProxy(name, target string) string {
	listener := freeporttest.Listen(n.t)
	context.AfterFunc(n.t.Context(), func() { _ = listener.Close() })
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.names[listener.Addr().String()] = name
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serveConnection(connection, name, target)
		}
	}()
	return listener.Addr().String()
}

func (n *network) serveConnection(dialer net.Conn, name, target string) {
	defer dialer.Close()
	var consumed bytes.Buffer
	hello, err := transport.ReadHello(io.TeeReader(dialer, &consumed))
	if err != nil {
		return
	}
	n.mutex.Lock()
	dialerName, isServer := n.names[string(hello.Address)]
	n.mutex.Unlock()
	if !isServer {
		dialerName = anyGateway
	}
	if !n.waitUntilOpen(dialerName, name) {
		return
	}
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go n.forward(server, dialer, name, dialerName)
	n.forward(io.MultiReader(&consumed, dialer), server, dialerName, name)
}

// forward copies one direction. A close is also held while that direction is blocked.
func (n *network) forward(source io.Reader, destination net.Conn, from, to string) {
	defer destination.Close()
	buffer := make([]byte, 64<<10)
	for {
		count, readErr := source.Read(buffer)
		if !n.waitUntilOpen(from, to) {
			return
		}
		if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

// waitUntilOpen reports false if the connection must be closed instead.
func (n *network) waitUntilOpen(from, to string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.isBlocked != nil && n.isBlocked(from, to) {
		if n.isLossy {
			return false
		}
		n.changed.Wait()
	}
	return true
}
