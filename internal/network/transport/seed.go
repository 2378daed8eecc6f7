package transport

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// aliasLifetime is how long a seed's name is not resolved again. It bounds the dials
// of a search for the leader, and the time for which a name sticks to a dead server.
const aliasLifetime = time.Second

// addressing says which servers may receive a frame.
type addressing uint8

const (
	toExactAddress addressing = iota
	toSeed
	// forwardedFromSeed is exact: the destination is the address that a seed advertised.
	forwardedFromSeed
)

// alias is the advertised address of the server that a seed's name has led to.
type alias struct {
	target    keyspace.Address
	expiresAt time.Time
}

// SendToSeed implements Network. No connection is kept under another name than the
// peer's own, because an acceptor keeps only one connection from each process.
func (t *TCP) SendToSeed(seed keyspace.Address, channel Channel, message []byte) {
	t.mutex.RLock()
	known := t.aliases[seed]
	t.mutex.RUnlock()
	if time.Now().Before(known.expiresAt) {
		t.sendMessage(known.target, channel, forwardedFromSeed, message)
	} else {
		t.sendMessage(seed, channel, toSeed, message)
	}
}

// forwardSeedFrames empties the queue of dialed, which has led to the server at reached.
// It drops the frames that only a server at dialed may receive, and then returns an error.
func (t *TCP) forwardSeedFrames(dialed, reached keyspace.Address, queue *sendQueue) (err error) {
	t.mutex.Lock()
	t.aliases[dialed] = alias{target: reached, expiresAt: time.Now().Add(aliasLifetime)}
	t.mutex.Unlock()
	for _, f := range queue.takeAll(nil) {
		if f.addressing == toSeed {
			f.addressing = forwardedFromSeed
			t.sendFrame(reached, f)
		} else {
			droppedUnreachable.Inc()
			err = newWrongServerError(dialed, reached)
		}
	}
	return err
}

func newWrongServerError(dialed, reached keyspace.Address) error {
	return fmt.Errorf("%w: %s leads to the server that advertises %s; check that the name resolves to the right IP address", errProtocol, dialed, reached)
}
