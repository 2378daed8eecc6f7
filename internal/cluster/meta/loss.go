package meta

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// lossRecord marks the last recovery that may have given up commits of the metadata group (S38).
type lossRecord struct {
	// Term is the first term after that recovery in which the oracle issued a timestamp.
	Term uint64
	// FirstTS is that timestamp. A batch with a lower ID may have lost its record.
	FirstTS keyspace.Timestamp
}

// recordLoss precedes the oracle's first answer in a leadership. It logs a lossRecord if
// a recovery has skipped recovery.UnseenTermCount terms since the last one.
func (l *leader) recordLoss() {
	if _, term := l.group.Leader(); term/keyspace.UnseenTermCount > l.state.Loss.Term/keyspace.UnseenTermCount {
		l.propose(command{Loss: lossRecord{Term: term, FirstTS: l.oracle.Issue()}})
	}
}

// GetLossTimestamp implements txn.Config.GetLossTimestamp.
func (c *Client) GetLossTimestamp(done func(keyspace.Timestamp, error)) {
	c.loop.Post(func() {
		c.startCall("", request{LossTS: true}, callTimeout, func(answer reply, err error) { done(answer.LossTS, err) })
	})
}
