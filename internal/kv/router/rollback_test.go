package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/router"
)

type rollbackRecorder struct {
	*harness
	evidence error
	// termChecks are those that answerAsLeader has not answered yet.
	termChecks []*request
}

func newRollbackRecorder(t *testing.T) *rollbackRecorder {
	h := &rollbackRecorder{harness: newHarness(t, newRoute(1, 0, 100, "a"))}
	h.router = router.New(router.Config{Loop: h.process.NewLoop("router"), Network: h.process, Directory: h, Session: 1, RunTask: h.runTask})
	h.onCommand = func(_ keyspace.ShardID, command kv.Command) {
		if command.Op == kv.OpGetStatistics {
			h.termChecks = append(h.termChecks, &request{id: command.ID})
		}
	}
	return h
}

// answerAsLeader answers a probe and the open term checks.
func (r *rollbackRecorder) answerAsLeader(from keyspace.Address, term uint64) {
	checks := r.termChecks
	r.termChecks = nil
	r.deliverReplies(from, kv.ReplyHeader{Shard: 1, Term: term}, kv.StatusOK, checks...)
}

func (r *rollbackRecorder) ReportRollback(evidence error) { r.evidence = evidence }

func TestOnlyALastingLeaderOfAnOlderTermIsARollback(t *testing.T) {
	h := newRollbackRecorder(t)
	h.sendRequest(0)
	answerProbes := func(from keyspace.Address, term uint64, duration time.Duration) {
		for deadline := h.Now() + duration; h.Now() < deadline; h.RunFor(10 * time.Millisecond) {
			h.answerAsLeader(from, term)
		}
	}
	for range 3 {
		answerProbes("b", 5, time.Millisecond)
		answerProbes("a", 4, 3*time.Second)
	}
	answerProbes("c", 4, 10*time.Second)
	require.NoError(t, h.evidence)
	answerProbes("a", 4, 3*time.Second)
	require.ErrorContains(t, h.evidence, "a leads shard 1 in term 4")
}

func TestOlderTermOnAnIdleShardIsARollbackUnlessANewerLeaderAnswers(t *testing.T) {
	for name, hasNewerLeader := range map[string]bool{"late replies of a deposed leader": true, "rollback": false} {
		t.Run(name, func(t *testing.T) {
			h := newRollbackRecorder(t)
			write := h.sendRequest(0)
			h.RunFor(8 * time.Second) // The replies of "a" to the probes of this interval queue on its link.
			h.deliverReplies("b", kv.ReplyHeader{Shard: 1, Term: 5}, kv.StatusOK, write)
			for deadline := h.Now() + 8*time.Second; h.Now() < deadline; h.RunFor(40 * time.Millisecond) {
				h.answerAsLeader("a", 4)
				if _, isProbed := h.takeBatches(); isProbed["b"] && hasNewerLeader {
					h.answerProbe("b", kv.ReplyHeader{Shard: 1, Term: 5})
				}
			}
			require.Equal(t, hasNewerLeader, h.evidence == nil, "evidence: %v", h.evidence)
		})
	}
}

// "a" answered every probe before "b" was elected, and "b" is then unreachable.
func TestLateRepliesDuringAPartitionAreNoRollback(t *testing.T) {
	h := newRollbackRecorder(t)
	write := h.sendRequest(0)
	h.RunFor(8 * time.Second)
	h.deliverReplies("b", kv.ReplyHeader{Shard: 1, Term: 5}, kv.StatusOK, write)
	for deadline := h.Now() + 8*time.Second; h.Now() < deadline; h.RunFor(40 * time.Millisecond) {
		h.answerProbe("a", kv.ReplyHeader{Shard: 1, Term: 4})
	}
	require.NoError(t, h.evidence)
}

// "a" leads term 6, in which it answers the checks that were sent during term 5.
func TestLateAnswersToTheChecksOfAnEarlierTermAreNoRollback(t *testing.T) {
	h := newRollbackRecorder(t)
	h.sendRequest(0)
	h.answerProbe("b", kv.ReplyHeader{Shard: 1, Term: 5})
	for deadline := h.Now() + 8*time.Second; h.Now() < deadline; h.RunFor(40 * time.Millisecond) {
		h.answerProbe("a", kv.ReplyHeader{Shard: 1, Term: 4})
	}
	require.NotEmpty(t, h.termChecks)
	lateCheck := h.termChecks[0]
	h.answerProbe("b", kv.ReplyHeader{Shard: 1, Term: 7})
	for deadline := h.Now() + 8*time.Second; h.Now() < deadline; h.RunFor(40 * time.Millisecond) {
		h.deliverReplies("a", kv.ReplyHeader{Shard: 1, Term: 6}, kv.StatusOK, lateCheck)
	}
	require.NoError(t, h.evidence)
}
