package router

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// rollbackReplyCount replies, scanInterval apart, span much more time than a deposed leader needs to step down.
const rollbackReplyCount = int(5 * time.Second / scanInterval)

// RollbackReporter is a Directory that takes the evidence that a shard has lost a term. It must not block.
type RollbackReporter interface {
	ReportRollback(evidence error)
}

// olderTermReplies counts a shard's replies of an older term since the last one of its highest.
type olderTermReplies struct {
	count       int
	nextCountAt time.Duration
}

// observeOlderTerm reports a leader that the directory names, and that keeps answering in a superseded term.
func (r *Router) observeOlderTerm(source *shard, from keyspace.Address, term uint64) {
	replies := &source.olderTermReplies
	if from != source.route.Leader || r.now < replies.nextCountAt {
		return
	}
	replies.count, replies.nextCountAt = replies.count+1, r.now+scanInterval
	// The reply may merely be late. The newer leader of an idle shard resets the count only if it is asked.
	for _, member := range source.route.Replicas {
		if member.Address != from {
			r.sendProbe(source.route.ID, member.Address)
		}
	}
	if reporter, isReporter := r.config.Directory.(RollbackReporter); isReporter && replies.count == rollbackReplyCount {
		reporter.ReportRollback(fmt.Errorf("%s leads shard %d in term %d, but the shard has had a leader in term %d", from, source.route.ID, term, source.term))
	}
}
