package mvcc

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// GroupSize is the most commands that Prefetch takes.
const GroupSize = groupSize

// Prefetch loads what the evaluation of commands will touch into the CPU cache, in three steps that
// each need the one before. It sets the hash of each key.
func (e *Evaluator) Prefetch(commands []*kv.Command, hashes *[GroupSize]uint64) {
	for i, command := range commands {
		hashes[i] = hashKey(command.Key)
	}
	for _, hash := range hashes[:len(commands)] {
		e.rows.prefetchSlot(hash)
	}
	var rows [GroupSize]*Row
	for i, command := range commands {
		rows[i], _ = e.rows.findCandidate(hashes[i], uint32(hashes[i]))
		if rows[i] == nil && mayReadRow(command) && e.state.keys.Contains(keyspace.GetPosition(command.Key)) {
			e.state.queuePrefetch(command.Key, hashes[i])
			if expectsAbsentKey(command) && e.state.mayBeResident(command.Key) {
				e.state.queueLookupPrefetch(command.Key, hashes[i])
			}
		}
	}
	for _, row := range rows[:len(commands)] {
		prefetch.Object(row)
	}
	e.state.prefetchLookups()
	for i, row := range rows[:len(commands)] {
		if row == nil {
			continue
		}
		if prefetch.Bytes(row.key); row.sharedCount > 0 {
			prefetch.Object(e.sharedLocks.getBucket(row, commands[i].StartTS))
		}
	}
}

// NeedsHistory reports whether row must be read from the disk before command is evaluated.
// It loads the row itself if memory has all that the command needs.
func (e *Evaluator) NeedsHistory(row *Row, command *kv.Command) bool {
	if row.isLoaded || !e.readsRow(row, command) {
		return false
	}
	if row.IsLoadQueued {
		return true // A key's commands keep their order.
	}
	if !row.hasLatest {
		e.state.loadResident(row)
	}
	if row.isLoaded || row.hasLatest && needsOnlyLatest(row, command) {
		return false
	}
	e.state.loadBuffered(row)
	return !row.isLoaded
}

// readsRow reports whether the rule of command depends on the key's committed data.
func (e *Evaluator) readsRow(row *Row, command *kv.Command) bool {
	if command.Op.IsSecondary() {
		lock := e.FindLock(row, command.StartTS)
		return lock != nil && lock.kind.IsCounter()
	}
	return mayReadRow(command)
}

// mayReadRow is readsRow for a row without locks.
func mayReadRow(command *kv.Command) bool {
	return !command.Op.IsSecondary() && !command.Op.IsRead() && command.Op != kv.OpCloseAttempt && command.Op != kv.OpEndReservation &&
		command.Kind != kv.InsertDependent
}

func expectsAbsentKey(command *kv.Command) bool {
	return command.Op == kv.OpRestore || command.Kind == kv.Insert || command.Kind == kv.CreateCounter
}

// needsOnlyLatest reports whether command is a secondary's prewrite or check whose attempt has no decision
// on the key: a secondary has no rollback record, and the attempt began after the key's last commit.
func needsOnlyLatest(row *Row, command *kv.Command) bool {
	return len(command.Primary) > 0 && (command.Op == kv.OpCheck || command.StartTS > row.latest.commitTS)
}
