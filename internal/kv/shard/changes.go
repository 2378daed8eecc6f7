package shard

import (
	"errors"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// ErrNoReplica reports that this node has no replica of a position.
var ErrNoReplica = errors.New("the server has no replica")

// OpenChangeReader calls done, on any loop, with a reader of the local replica that holds the start of window.
// The replica need not lead. done is not called if the replica closes meanwhile.
func (s *Service) OpenChangeReader(window mvcc.ChangeWindow, done func(*mvcc.ChangeReader, error)) {
	noReplica := fmt.Errorf("%w of range %v", ErrNoReplica, window.Keys)
	m := s.findMachine(window.Keys.Start)
	if m == nil {
		done(nil, noReplica)
		return
	}
	m.loop.Post(func() {
		if m.isClosed {
			done(nil, noReplica)
			return
		}
		done(m.NewChangeReader(window))
	})
}

// findMachine prefers the highest ID, because a replica that has missed a split still covers the child's range.
func (s *Service) findMachine(position keyspace.Position) (found *machine) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, m := range s.machines {
		if m.keys.Contains(position) && (found == nil || m.id > found.id) {
			found = m
		}
	}
	return found
}

// GetCommandRate returns the commands a second that callers wait for on this node.
func (s *Service) GetCommandRate() int { return s.countCommands(s.config.Runtime.Now(), 0) }

// countSeal keeps a backup from postponing an idle shard's checkpoints, on which its garbage collection depends.
func (m *machine) countSeal(proposal []byte) {
	if !mvcc.IsSealProposal(proposal) {
		return
	}
	if counter, isCounter := m.group.(replica.PeriodicEntryCounter); isCounter {
		counter.CountPeriodicEntry()
	}
}

// handleSeal logs nothing if the shard has lost an earlier seal, so that each repeat finds the loss too.
func (l *leader) handleSeal(r *request) {
	if reader := wire.NewReader(r.Value); !l.evaluator.HasSeal(keyspace.Timestamp(reader.Uint64())) {
		l.reply(r, &kv.Reply{Status: kv.StatusMismatch})
		return
	}
	l.evaluator.Seal(r.StartTS)
	l.replyWithRangeEnd(r)
}
