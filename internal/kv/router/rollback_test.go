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
}

func (r *rollbackRecorder) ReportRollback(evidence error) { r.evidence = evidence }

func TestOnlyALastingLeaderOfAnOlderTermIsARollback(t *testing.T) {
	h := &rollbackRecorder{harness: newHarness(t, newRoute(1, 0, 100, "a"))}
	h.router = router.New(router.Config{Loop: h.process.NewLoop("router"), Network: h.process, Directory: h, Session: 1, RunTask: h.runTask})
	h.sendRequest(0)
	answerProbes := func(from keyspace.Address, term uint64, duration time.Duration) {
		for deadline := h.Now() + duration; h.Now() < deadline; h.RunFor(10 * time.Millisecond) {
			h.answerProbe(from, kv.ReplyHeader{Shard: 1, Term: term})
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
			h := &rollbackRecorder{harness: newHarness(t, newRoute(1, 0, 100, "a"))}
			h.router = router.New(router.Config{Loop: h.process.NewLoop("router"), Network: h.process, Directory: h, Session: 1, RunTask: h.runTask})
			write := h.sendRequest(0)
			h.RunFor(8 * time.Second) // The replies of "a" to the probes of this interval queue on its link.
			h.deliverReplies("b", kv.ReplyHeader{Shard: 1, Term: 5}, kv.StatusOK, write)
			for deadline := h.Now() + 8*time.Second; h.Now() < deadline; h.RunFor(40 * time.Millisecond) {
				h.answerProbe("a", kv.ReplyHeader{Shard: 1, Term: 4})
				if _, isProbed := h.takeBatches(); isProbed["b"] && hasNewerLeader {
					h.answerProbe("b", kv.ReplyHeader{Shard: 1, Term: 5})
				}
			}
			require.Equal(t, hasNewerLeader, h.evidence == nil, "evidence: %v", h.evidence)
		})
	}
}

// It passes only while the bug exists. "a" answered every probe before "b" was elected, and "b" is then unreachable.
func TestKnownBugLateRepliesDuringAPartitionLookLikeARollback(t *testing.T) {
	h := &rollbackRecorder{harness: newHarness(t, newRoute(1, 0, 100, "a"))}
	h.router = router.New(router.Config{Loop: h.process.NewLoop("router"), Network: h.process, Directory: h, Session: 1, RunTask: h.runTask})
	write := h.sendRequest(0)
	h.RunFor(8 * time.Second)
	h.deliverReplies("b", kv.ReplyHeader{Shard: 1, Term: 5}, kv.StatusOK, write)
	for deadline := h.Now() + 8*time.Second; h.Now() < deadline; h.RunFor(40 * time.Millisecond) {
		h.answerProbe("a", kv.ReplyHeader{Shard: 1, Term: 4})
	}
	require.ErrorContains(t, h.evidence, "a leads shard 1 in term 4")
}
