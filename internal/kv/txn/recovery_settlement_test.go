package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// The recovery commits the primary, and its status request then times out. That is no rollback (S2).
func TestRecoveryKeepsTheOtherLocksWithoutThePrimarysReply(t *testing.T) {
	s := newScript(t, 4)
	order := s.answerWithoutFlip(nil)
	statusRequests := s.holdMessages(0, func(message simenv.Message) bool { return containsOp(message, kv.OpRollbackPrimary) })
	require.Equal(t, kv.StatusExists, s.inspect("order").Status)
	s.RunFor(time.Minute)
	require.NotEmpty(t, statusRequests.messages)
	require.Equal(t, 2, s.countLocks())

	statusRequests.messages = nil
	statusRequests.release()
	s.requireCommit(order, takeUnit, redeem)
}
