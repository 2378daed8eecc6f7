package shard

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

// pushQueue holds the prewrites that a gate can judge only at a newer timestamp. One
// request to the oracle at a time serves all that arrived before it.
type pushQueue struct {
	unpushed  []request
	isPushing bool
	// unpushedCounts counts, by start_ts, the prewrites that await a timestamp. A rollback deletes its attempt.
	unpushedCounts map[keyspace.Timestamp]int
}

// finishEvaluation answers r, or queues it for a timestamp.
func (l *leader) finishEvaluation(r *request, reply *kv.Reply) {
	if reply.Status == mvcc.NeedsPush {
		l.unpushed = append(l.unpushed, *r)
		if r.Op.IsPrewrite() {
			l.unpushedCounts[r.StartTS]++
		}
	} else {
		l.reply(r, reply)
	}
	l.limitEntrySize()
}

func (l *leader) startPush() {
	if l.isPushing || len(l.unpushed) == 0 {
		return
	}
	batch, wallTime := l.unpushed, l.machine.service.config.Runtime.WallTime()
	l.unpushed, l.isPushing = nil, true
	l.machine.service.config.Oracle.GetTimestamps(1, func(pushTS keyspace.Timestamp, err error) {
		maxLag := l.machine.service.config.Oracle.GetMaxLag()
		l.post(func() {
			if l.isPushing = false; err == nil {
				l.evaluator.Floors.Push(pushTS)
				l.evaluator.Floors.ObserveWallTime(wallTime, pushTS, maxLag)
			}
			for i := range batch {
				batch[i].IsPushed = err == nil
				l.finishPush(&batch[i])
			}
		})
	})
}

// finishPush evaluates r again, unless its attempt was rolled back meanwhile. If the oracle has failed, the router repeats it.
func (l *leader) finishPush(r *request) {
	if r.Op.IsPrewrite() {
		switch l.unpushedCounts[r.StartTS] {
		case 0:
			l.reply(r, &kv.Reply{Status: kv.StatusRolledBack})
			return
		case 1:
			delete(l.unpushedCounts, r.StartTS)
		default:
			l.unpushedCounts[r.StartTS]--
		}
	}
	if r.IsPushed {
		l.handleRequest(r)
	}
}
