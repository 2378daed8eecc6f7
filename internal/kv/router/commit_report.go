package router

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	// reportInterval is well below the 2 s after which a group without a leader is recovered.
	reportInterval = 250 * time.Millisecond
	// reportDelayPerShard lengthens it in a wide outage, which bounds the rate of messages.
	reportDelayPerShard = time.Millisecond
)

// CommitVerifier is a Directory that finds out whether a shard still has a commit, and keeps it as evidence otherwise. It must not block.
type CommitVerifier interface {
	VerifyCommit(shard keyspace.Descriptor, entry keyspace.EntryID)
	// AddCommitSource registers a function that passes each shard's last commit to VerifyCommit, and then calls done on any goroutine.
	AddCommitSource(verifyAll func(done func()))
}

// verifyCommit passes on the last commit of target, if it has one.
func (r *Router) verifyCommit(target *shard) {
	last, exists := r.commits[target.route.ID]
	if verifier, isVerifier := r.config.Directory.(CommitVerifier); exists && isVerifier {
		verifier.VerifyCommit(target.route.Descriptor, keyspace.EntryID{Index: last.Index, Term: last.Term})
	}
}

// verifyAllCommits is safe for concurrent use.
func (r *Router) verifyAllCommits(done func()) {
	r.config.Loop.Post(func() {
		for _, target := range r.shards {
			r.verifyCommit(target)
		}
		done()
	})
}

// recordCommit takes in the header of a message that answers a write.
func (r *Router) recordCommit(header kv.ReplyHeader) {
	last := r.commits[header.Shard]
	if header.AppliedIndex == 0 || header.Term < last.Term || header.Term == last.Term && header.AppliedIndex <= last.Index {
		return
	}
	if r.commits == nil {
		r.commits = map[keyspace.ShardID]kv.CommitReport{}
		r.scheduleReports(reportInterval)
	}
	r.commits[header.Shard] = kv.CommitReport{Term: header.Term, Index: header.AppliedIndex}
}

// reportLostCommit reports whether a new leader lacks a commit that an earlier one has acknowledged. Its replies
// could contradict this process's answers. A leader after a loss that an operator has accepted has a far higher term.
func (r *Router) reportLostCommit(from keyspace.Address, header kv.ReplyHeader) (isLost bool) {
	last, inherited := r.commits[header.Shard], header.Inherited
	if inherited.Term > last.Term {
		// The header does not show where the term of last has ended.
		r.verifyCommit(r.shardByID[header.Shard])
	}
	if inherited.Index == 0 || inherited.Index >= last.Index && inherited.Term >= last.Term || header.Term-last.Term >= keyspace.UnseenTermCount/2 {
		return false
	}
	if reporter, isReporter := r.config.Directory.(RollbackReporter); isReporter {
		reporter.ReportRollback(fmt.Errorf("%s leads shard %d from entry %d/%d, but the shard has acknowledged entry %d/%d",
			from, header.Shard, inherited.Term, inherited.Index, last.Term, last.Index))
	}
	return true
}

func (r *Router) scheduleReports(delay time.Duration) {
	r.config.Loop.After(delay, func() { r.config.RunTask(r.reportCommits) })
}

// reportCommits tells the replicas of each shard that has lost its leader of its last acknowledged write. An old
// copy of a disk and a lagging replica cannot know that they lack it, and this process may be the only one that does.
func (r *Router) reportCommits() {
	delay := reportInterval
	for _, target := range r.shards {
		if target.leader != "" {
			continue
		}
		report, exists := r.commits[target.route.ID]
		if !exists {
			continue
		}
		delay += reportDelayPerShard
		for _, member := range target.route.Replicas {
			start := r.beginBatch(target.route.ID)
			r.message = report.Append(r.message, target.route.Range.Start)
			wire.EndSection(r.message, start)
			r.sendMessage(member.Address)
		}
	}
	r.scheduleReports(delay)
}
