package shard

import (
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/mvcc"
)

// pushQueue holds the prewrites that a gate can judge only at a newer timestamp. One
// request to the oracle at a time serves all that arrived before it.
type pushQueue struct {
	unpushed  []request
	isPushing bool
}

// finishEvaluation answers r, or queues it for a timestamp.
func (l *leader) finishEvaluation(r *request, reply kv.Reply) {
	if reply.Status == mvcc.NeedsPush {
		l.unpushed = append(l.unpushed, *r)
	} else {
		l.reply(r, reply)
	}
	if l.evaluator.EntrySize() >= maxEntrySize {
		l.flush()
	}
}

func (l *leader) startPush() {
	if l.isPushing || len(l.unpushed) == 0 {
		return
	}
	batch, wallTime := l.unpushed, l.machine.service.config.Runtime.WallTime()
	l.unpushed, l.isPushing = nil, true
	l.machine.service.config.Oracle.GetTimestamps(1, func(pushTS keyspace.Timestamp, err error) {
		l.post(func() {
			if l.isPushing = false; err != nil {
				return // The routers repeat the prewrites.
			}
			l.evaluator.Floors.Push(pushTS)
			l.evaluator.Floors.ObserveWallTime(wallTime, pushTS)
			for i := range batch {
				batch[i].IsPushed = true
				l.handleRequest(&batch[i])
			}
		})
	})
}
