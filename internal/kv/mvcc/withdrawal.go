package mvcc

import (
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var pathWithdrawalRefused = coverage.NewPath("withdrawal_refused")

// withdrawAttempt answers StatusRolledBack only if no recovery has found a fast lock of the attempt
// on row, and none will. The attempt then cannot commit without its coordinator (S30).
func (e *Evaluator) withdrawAttempt(row *Row, startTS keyspace.Timestamp) kv.Reply {
	floors := &e.Floors
	if floors.isOpen(startTS) {
		floors.closeAttempt(startTS)
		floors.closed[startTS] = true
	}
	if isWithdrawn := floors.closed[startTS]; !isWithdrawn {
		pathWithdrawalRefused.Record()
		return kv.Reply{Status: kv.StatusConflict}
	}
	e.rollbackSecondary(row, startTS)
	return kv.Reply{Status: kv.StatusRolledBack}
}
