package shard

import (
	"math/bits"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

const (
	// restoreDelay slows a restore to the pace of a lagging follower. It ends before the router repeats the command.
	restoreDelay = flow.ResendInterval * 3 / 4
	// maxDelayedRestoreBytes makes that pace independent of the number of callers.
	maxDelayedRestoreBytes = 2 << 20
)

func (l *leader) startRestoreList(r *request) {
	if !l.machine.group.HasLaggingFollower() {
		l.restoreListed(r)
		return
	}
	if l.delayedRestoreBytes >= maxDelayedRestoreBytes {
		return // The router sends it again.
	}
	delayed := *r
	l.delayedRestoreBytes += len(delayed.Value)
	l.machine.loop.After(restoreDelay, func() {
		l.delayedRestoreBytes -= len(delayed.Value)
		l.run(func() { l.restoreListed(&delayed) })
	})
}

// restoreListed evaluates an OpRestore for each row that r lists. The reply has the indexes of the rows that need a command of their own.
func (l *leader) restoreListed(r *request) {
	if l.isBackedUp() {
		return // The router sends it again.
	}
	var skippedIndexes []byte
	for reader, firstIndex := wire.NewReader(r.Value), 0; reader.Len() > 0; firstIndex += mvcc.GroupSize {
		for mask := l.evaluator.RestoreListed(&reader); mask != 0; mask &= mask - 1 {
			skippedIndexes = wire.AppendUvarint(skippedIndexes, firstIndex+bits.TrailingZeros64(mask))
		}
		l.limitEntrySize()
	}
	l.reply(r, &kv.Reply{Status: kv.StatusOK, Value: skippedIndexes})
}
