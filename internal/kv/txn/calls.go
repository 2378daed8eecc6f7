package txn

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/router"
)

var errShardTimeout = fmt.Errorf("%w: a shard did not answer in time", ErrUnavailable)

// call is the router.Handler of one command that is no part of an attempt.
type call struct {
	op        kv.Op
	key       []byte
	timestamp keyspace.Timestamp
	value     []byte
	done      func(Result)
	// sheddingGroup is zero for a call that always waits until its deadline.
	sheddingGroup router.SheddingGroup
}

func (c *call) AppendCommand(buffer []byte, id kv.RequestID, _ int) []byte {
	return kv.AppendCall(buffer, id, c.op, c.timestamp, c.key, c.value)
}

func (c *call) Prefetch(int) {}

func (c *call) HandleReply(_ int, reply *kv.Reply) { c.done(newResult(reply)) }

func (w *worker) send(c *call) {
	w.router.AllowShedding(w.router.Send(keyspace.GetPosition(c.key), c, 0, w.getDeadline()), &c.sheddingGroup)
}

func (c *Coordinator) send(sent *call) { c.dispatch(func(w *worker) { w.send(sent) }) }

// Fence records fence at the primary key unless it has a record or a fence, and
// returns what it has then: StatusExists or StatusFenced (S6).
func (c *Coordinator) Fence(key, fence []byte, done func(Result)) {
	c.send(&call{op: kv.OpFence, key: key, value: fence, sheddingGroup: router.SheddingGroup{Weight: 1}, done: done})
}

// Inspect returns a primary key's latest record or its fence, or StatusNotFound.
// It waits only for a fast lock, because a classic one has not committed (S23).
func (c *Coordinator) Inspect(key []byte, done func(Result)) {
	c.send(&call{op: kv.OpInspect, key: key, sheddingGroup: router.SheddingGroup{Weight: 1}, done: done})
}

// ResolveLock returns the commit_ts of an attempt, or zero once the primary has
// rolled it back (S2, S4).
func (c *Coordinator) ResolveLock(primary []byte, startTS keyspace.Timestamp, done func(keyspace.Timestamp, error)) {
	c.send(&call{op: kv.OpRollbackPrimary, key: primary, timestamp: startTS, done: func(result Result) {
		done(result.CommitTS, result.Err)
	}})
}

// GetShardStatistics asks the leader of the shard that holds position.
func (c *Coordinator) GetShardStatistics(position keyspace.Position, done func(kv.ShardStatistics, error)) {
	c.send(&call{op: kv.OpGetStatistics, key: position.Key(), done: func(result Result) {
		if result.Err != nil {
			done(kv.ShardStatistics{}, result.Err)
			return
		}
		done(kv.DecodeShardStatistics(result.Value))
	}})
}

// join calls done with the first error once all its parts have finished.
type join struct {
	remaining int
	err       error
	done      func(error)
}

func newJoin(count int, done func(error)) *join {
	if count == 0 {
		done(nil)
	}
	return &join{remaining: count, done: done}
}

func (j *join) finishOne(err error) {
	if j.err == nil {
		j.err = err
	}
	if j.remaining--; j.remaining == 0 {
		j.done(j.err)
	}
}
