package shard

import (
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

// restoreDelay slows a restore to the pace of a lagging follower. It ends before the router repeats the command.
const restoreDelay = flow.ResendInterval * 3 / 4

func (l *leader) startRestoreList(r *request) {
	if !l.machine.group.HasLaggingFollower() {
		l.restoreListed(r)
		return
	}
	delayed := *r
	l.machine.loop.After(restoreDelay, func() { l.run(func() { l.restoreListed(&delayed) }) })
}

// restoreListed evaluates an OpRestore for each row that r lists. The reply has the indexes of the rows that need
// a command of their own: those of another shard, and those that need the disk, wait for a lock or are malformed.
func (l *leader) restoreListed(r *request) {
	if l.isBackedUp() {
		return // The router sends it again.
	}
	var group [mvcc.GroupSize]kv.Command
	var commands [mvcc.GroupSize]*kv.Command
	var hashes [mvcc.GroupSize]uint64
	var skippedIndexes []byte
	for reader, firstIndex := wire.NewReader(r.Value), 0; reader.Len() > 0; firstIndex += len(group) {
		count := 0
		for ; count < len(group) && reader.Len() > 0; count++ {
			command := &group[count]
			command.Op, commands[count] = kv.OpRestore, command
			command.Key, command.Value = kv.ReadListedRow(&reader)
		}
		l.evaluator.Prefetch(commands[:count], &hashes)
		for index, command := range commands[:count] {
			if !l.tryRestore(command, hashes[index]) {
				skippedIndexes = wire.AppendUvarint(skippedIndexes, firstIndex+index)
			}
		}
		l.limitEntrySize()
	}
	l.reply(r, &kv.Reply{Status: kv.StatusOK, Value: skippedIndexes})
}

// tryRestore reports whether the key of command exists afterwards.
func (l *leader) tryRestore(command *kv.Command, keyHash uint64) bool {
	if !l.machine.keys.Contains(keyspace.GetPosition(command.Key)) {
		return false
	}
	row := l.evaluator.PinHashed(command.Key, keyHash)
	defer l.evaluator.Unpin(row)
	if l.evaluator.NeedsHistory(row, command) {
		return false
	}
	var reply kv.Reply
	l.evaluator.Evaluate(row, command, l.now, &reply)
	return reply.Status == kv.StatusOK || reply.Status == kv.StatusExists
}
