package transport

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// An address belongs to the process that dialing it reaches. Acceptors enforce this,
// since a server behind NAT may be unable to dial itself, and a cloned machine may
// resolve the original's name to itself. See journal/connection-identity.md.

// advertiseFailureLifetime outlasts the time between two refusals, each of which may take dialTimeout.
const advertiseFailureLifetime = 10 * time.Second

// ErrAddressInUse reports that a process's advertised address leads to another process.
var ErrAddressInUse = errors.New("another running server has the same address")

// verifyDialer returns nil if dialer is the process that its address leads to. It
// tells a dialer that is certainly another process so.
func (t *TCP) verifyDialer(c *connection, dialer endpoint) error {
	if t.isRecordedOwner(dialer) {
		return nil
	}
	owner, err := t.probe(dialer.address)
	switch {
	case t.context.Err() != nil:
		return t.context.Err()
	case err != nil:
		c.reportUnverifiedAddress(err.Error())
		return fmt.Errorf("%w: it advertises %s, where it does not answer: %w", errProtocol, dialer.address, err)
	case owner.address != dialer.address:
		c.reportUnverifiedAddress(fmt.Sprintf("it leads to the server that advertises %s", owner.address))
		return newWrongServerError(dialer.address, owner.address)
	}
	t.recordOwner(owner)
	if owner == dialer {
		return nil
	}
	c.sendLastFrame(channelAddressInUse, nil)
	return fmt.Errorf("%w: it advertises %s, but %w", errProtocol, dialer.address, ErrAddressInUse)
}

// sendLastFrame waits until the dialer closes the connection. Closing with
// unread data would reset the connection, which may discard the frame.
func (c *connection) sendLastFrame(channel Channel, message []byte) {
	last := encodeFrame(c.network.clusterID.Load(), channel, message)
	if c.stream.SetDeadline(time.Now().Add(handshakeTimeout)) == nil && c.writeFrames(last) == nil {
		_, _ = io.Copy(io.Discard, c.reader)
	}
}

func (c *connection) reportUnverifiedAddress(reason string) {
	c.sendLastFrame(channelAddressUnverified, []byte(reason))
}

// advertiseFailure is a peer's report that it has not reached this process.
type advertiseFailure struct {
	err       error
	expiresAt time.Time
}

func (t *TCP) recordAdvertiseFailure(peer keyspace.Address, reason string) error {
	err := fmt.Errorf("%s cannot reach this server at --advertise %s: %s", peer, t.address, reason)
	t.advertiseFailure.Store(&advertiseFailure{err, time.Now().Add(advertiseFailureLifetime)})
	t.logWarning(peer, err)
	return err
}

// CheckAdvertise fails if a peer has refused this process within advertiseFailureLifetime, because it could not dial it.
func (t *TCP) CheckAdvertise() error {
	if failure := t.advertiseFailure.Load(); failure != nil && time.Now().Before(failure.expiresAt) {
		return failure.err
	}
	return nil
}

// probe returns the process that address leads to. It dials under a name of its
// own, so that the acceptor does not verify this process in turn.
func (t *TCP) probe(address keyspace.Address) (endpoint, error) {
	c, acceptor, err := t.dial(address, Hello{Address: newClientAddress()})
	if err == nil {
		c.close(nil)
	}
	return acceptor, err
}

func (t *TCP) recordOwner(owner endpoint) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.owners[owner.address] = owner.incarnation
}

func (t *TCP) isRecordedOwner(peer endpoint) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	recorded, isKnown := t.owners[peer.address]
	return isKnown && recorded == peer.incarnation
}

// checkOwnAddress finds a duplicate that no acceptor would: one without peers.
// It closes t.ownAddressChecked unless it finds one.
func (t *TCP) checkOwnAddress() {
	for {
		owner, err := t.probe(t.address)
		switch {
		case err == nil && owner.address == t.address && owner.incarnation != t.incarnation:
			_ = t.reportAddressInUse("this process")
			return
		case errors.Is(err, errNotConnected) || !errors.Is(err, os.ErrDeadlineExceeded):
			if owner.incarnation != t.incarnation && t.context.Err() == nil {
				t.config.Logger.Info("this process cannot reach itself at --advertise; peers accept it only if they can", "address", t.address, "reached", owner.address, "error", err)
			}
			close(t.ownAddressChecked)
			return
		}
		t.logWarning(t.address, errors.New("this process's --advertise accepts connections but does not answer; a paused server may have the same address"))
	}
}

// reportAddressInUse passes the error that it returns to Config.OnAddressInUse.
func (t *TCP) reportAddressInUse(reporter string) error {
	err := fmt.Errorf("%w: %s dialed --advertise %s and reached that server; stop it first, or give this one its own --advertise and an empty --data-dir",
		ErrAddressInUse, reporter, t.address)
	t.config.OnAddressInUse(err)
	return err
}
