package shard

import (
	"math/bits"

	"github.com/jorvik-market/jorvik/internal/base/flow"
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
