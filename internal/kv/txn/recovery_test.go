package txn_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// These are the rules of recovery (S23 to S25). test/mutation has the weaker form that
// each test must fail under.

// pushedKeys select which of batch_ts and the locks' min_commit_ts is the highest.
var pushedKeys = map[string][]byte{"batch": nil, "primary": orderKey, "secondary": stockKey}

func TestEveryRequestRecoversAnAnsweredOrderAtItsTimestamp(t *testing.T) {
	for name, meetLock := range map[string]func(*script){
		"status request": func(s *script) { require.EqualValues(s.t, 3, s.read(0, stockKey).Rows[0].Counter) },
		"read":           func(s *script) { require.Equal(s.t, kv.RowValue, s.read(0, orderKey).Rows[0].Kind) },
		"fence":          func(s *script) { require.Equal(s.t, kv.StatusExists, s.resolveOrder().Status) },
		"lookup":         func(s *script) { require.Equal(s.t, kv.StatusExists, s.inspect("order").Status) },
		"another attempt": func(s *script) {
			require.Equal(s.t, map[kv.Status]int{kv.StatusExists: 1}, s.countStatuses(submitFast(s.coordinator, "order", takeUnit, redeem)))
		},
		"sweep": func(s *script) {
			s.RunFor(4 * time.Second)
			require.Zero(s.t, s.countLocks())
		},
	} {
		for highest, pushedKey := range pushedKeys {
			t.Run(name+"/"+highest, func(t *testing.T) {
				s := newScript(t, 4)
				order := s.answerWithoutFlip(pushedKey)
				meetLock(s)
				s.requireCommit(order, takeUnit, redeem)
			})
		}
	}
}

func TestResolutionWithoutACoordinatorCommitsExactlyTheFullyLockedAttempts(t *testing.T) {
	const allTables = 1<<3 - 1
	for lockedTables := range allTables + 1 {
		for _, hasBatchRecord := range []bool{false, true} {
			t.Run(fmt.Sprintf("lockedTables=%03b,hasBatchRecord=%t", lockedTables, hasBatchRecord), func(t *testing.T) {
				s := newScript(t, 4)
				s.refusesBatches = !hasBatchRecord
				var delayed []*messageHold
				for i, table := range tables {
					if s.holdReplies(table, 0); lockedTables>>i&1 == 0 {
						delayed = append(delayed, s.holdCommands(table, kv.OpPrewriteFast))
					}
				}
				s.submitOrder(takeUnit, redeem)
				s.host.Kill()

				resolved := s.resolveOrder()
				for _, prewrite := range delayed {
					prewrite.release()
				}
				require.Equal(t, resolved, s.resolveOrder())
				if lockedTables == allTables {
					require.Equal(t, kv.StatusExists, resolved.Status)
					s.requireEffectsAt(resolved.CommitTS, takeUnit, redeem)
				} else {
					require.Equal(t, kv.StatusFenced, resolved.Status)
					s.requireNoEffects(4)
				}
				require.Zero(t, s.countLocks())
			})
		}
	}
}

func TestPrewriteAfterItsCheckCannotCompleteTheAttempt(t *testing.T) {
	s := newScript(t, 4)
	prewrite := s.holdCommands(counterTable, kv.OpPrewriteFast)
	order := s.submitOrder(takeUnit, redeem)
	require.Equal(t, kv.StatusNotFound, s.inspect("order").Status)
	prewrite.release()
	s.requireCommit(order, takeUnit, redeem)
}

// A hold's shard reads no history, so the repeated prewrite locks it again, above a read.
func TestPrewriteAfterItsRecoveredCommitCannotChangeTheTimestamp(t *testing.T) {
	s := newScript(t, 4)
	s.holdReplies(valueTable, 1)
	order := s.submitOrder(takeUnit, addHold)
	require.Equal(t, kv.RowValue, s.read(0, holdKey).Rows[0].Kind)
	require.Zero(t, order.finishCount)
	s.requireCommit(order, takeUnit, addHold)
}

// A classic lock has no min_commit_ts, so no timestamp that recovery knows is above the shard's reads.
func TestRecoveryRollsBackAnAttemptWithAClassicLock(t *testing.T) {
	s := newScript(t, 4)
	s.closeShard(counterTable)
	flip := s.holdCommands(primaryTable, kv.OpCommitPrimary)
	s.submitOrder(takeUnit, redeem)
	flip.waitForMessage()
	s.host.Kill()
	require.Equal(t, kv.StatusFenced, s.resolveOrder().Status)
	s.requireNoEffects(4)
}

func TestRecoveryOutlastsAShardOutage(t *testing.T) {
	s := newScript(t, 4)
	order := s.answerWithoutFlip(nil)
	outage := s.holdMessages(0, func(message simenv.Message) bool { return message.To == s.getLeader(valueTable) })
	s.RunFor(40 * time.Second)
	outage.messages = nil
	outage.release()
	s.requireCommit(order, takeUnit, redeem)
}

func TestCollectionRecoversAnAnsweredOrderBelowItsSafePoint(t *testing.T) {
	for highest, pushedKey := range pushedKeys {
		t.Run(highest, func(t *testing.T) {
			s := newScript(t, 4)
			order := s.answerWithoutFlip(pushedKey)
			s.waitForCall(func(done func(error)) { s.coordinator.CollectGarbage(tables, order.CommitTS-1, done) })
			require.Zero(t, s.countLocks())
			s.requireCommit(order, takeUnit, redeem)
		})
	}
}

// expireBatches runs S25 for the only batch, with X as low as its ID allows.
func (s *script) expireBatches() {
	require.Len(s.t, s.batches, 1)
	for batchID := range s.batches {
		s.waitForCall(func(done func(error)) { s.coordinator.CloseFastAttempts(batchID, done) })
		s.batches[batchID] = 0
	}
}

func TestBatchExpiresOnlyAfterItsAnsweredOrderHasCommitted(t *testing.T) {
	for highest, pushedKey := range pushedKeys {
		t.Run(highest, func(t *testing.T) {
			s := newScript(t, 4)
			order := s.answerWithoutFlip(pushedKey)
			s.expireBatches()
			s.requireCommit(order, takeUnit, redeem)
		})
	}
}

func TestAttemptOfAnExpiredBatchIsAnsweredByItsPrimary(t *testing.T) {
	s := newScript(t, 4)
	s.holdCommands(primaryTable, kv.OpCommitAnswered)
	prewrite := s.holdCommands(primaryTable, kv.OpPrewriteFast)
	order := s.submitOrder(takeUnit, redeem)
	s.expireBatches()
	prewrite.release()
	s.host.Kill()
	s.requireCommit(order, takeUnit, redeem)
}

func TestRecoverySettlesTheKeysThatNoOneWaitsFor(t *testing.T) {
	s := newScript(t, 4)
	s.answerWithoutFlip(nil)
	require.Equal(t, kv.StatusExists, s.inspect("order").Status)
	s.RunFor(100 * time.Millisecond)
	require.Zero(t, s.countLocks())
}
