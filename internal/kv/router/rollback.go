package router

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// rollbackReplyCount replies, scanInterval apart, span much more time than a deposed leader needs to step down.
const rollbackReplyCount = int(5 * time.Second / scanInterval)

// RollbackReporter is a Directory that takes the evidence that a shard has lost a term. It must not block.
type RollbackReporter interface {
	ReportRollback(evidence error)
}

// olderTermReplies counts a shard's replies of an older term since the last one of its highest.
type olderTermReplies struct {
	count                           int
	nextCountAt, nextVerificationAt time.Duration
}

// observeOlderTerm checks a leader that the directory names, and that keeps answering in a superseded term.
func (r *Router) observeOlderTerm(source *shard, from keyspace.Address, term uint64) {
	replies := &source.olderTermReplies
	if r.now >= replies.nextVerificationAt {
		replies.nextVerificationAt = r.now + time.Second
		r.verifyCommit(source)
	}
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
	if replies.count >= rollbackReplyCount {
		r.sendTermCheck(source, from)
	}
}

// getTermCheckID returns the ID of a command that is sent while term is the highest known. No request has its slot.
func getTermCheckID(term uint64) kv.RequestID {
	return kv.RequestID(term)<<slotBits | (1<<slotBits - 1)
}

func (r *Router) sendTermCheck(target *shard, to keyspace.Address) {
	start := r.beginBatch(target.route.ID)
	r.message = kv.AppendCall(r.message, getTermCheckID(target.term), kv.OpGetStatistics, 0, target.route.Range.Start.Key(), nil)
	wire.EndSection(r.message, start)
	r.sendMessage(to)
}

// handleUnmatchedReply reports a term check that was answered in an earlier term than that of its ID. No delay
// explains that, because a quorum confirms a leader after the command has arrived (S5).
func (r *Router) handleUnmatchedReply(message *replyMessage, id kv.RequestID) {
	source, term, checkedTerm := message.source, message.header.Term, uint64(id>>slotBits)
	if id != getTermCheckID(checkedTerm) || term >= checkedTerm || source.olderTermReplies.count < rollbackReplyCount {
		return
	}
	if reporter, isReporter := r.config.Directory.(RollbackReporter); isReporter {
		reporter.ReportRollback(fmt.Errorf("%s leads shard %d in term %d, but the shard has had a leader in term %d", message.from, source.route.ID, term, checkedTerm))
	}
}
