package router

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// rollbackReplyCount replies, scanInterval apart, span much more time than a deposed leader needs to step down.
const rollbackReplyCount = int(5 * time.Second / scanInterval)

// RollbackReporter is a Directory that takes the evidence that a shard has lost a term. It must not block.
type RollbackReporter interface {
	ReportRollback(evidence error)
}

// olderTermReplies counts a shard's replies of an older term since the last one of its highest.
type olderTermReplies struct {
	count     int
	countedAt time.Duration
}

// observeOlderTerm reports a leader that the directory names, and that keeps answering in a superseded term. A reply
// counts only after another probe, which a newer leader would answer. On an idle shard it may merely be late.
func (r *Router) observeOlderTerm(source *shard, from keyspace.Address, term uint64) {
	replies := &source.olderTermReplies
	if from != source.route.Leader || r.now < replies.countedAt+scanInterval || source.probedAt < replies.countedAt {
		return
	}
	replies.count, replies.countedAt = replies.count+1, r.now
	if reporter, isReporter := r.config.Directory.(RollbackReporter); isReporter && replies.count == rollbackReplyCount {
		reporter.ReportRollback(fmt.Errorf("%s leads shard %d in term %d, but the shard has had a leader in term %d", from, source.route.ID, term, source.term))
	}
}
