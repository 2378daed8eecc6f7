package shard

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

// An increment waits for a row's decrements at most until the end of the period in which its transaction
// began. Periods divide the timestamps alike on every row, so the increments of a cart pass all its
// items together, and no increment is locked on any of them for the rest of the next period.

// deferralPeriod lets returned units sell despite orphaned locks, and a hold expire within 2 s.
const deferralPeriod = 1300 * time.Millisecond

// maxCartLead is the cartLead of a sale of carts. It exceeds the waiters that a few carts add between two bursts of other orders.
const maxCartLead = 64

// countWaiter detects a sale of carts. Only a cart's priority has an offset, and one below StartTS may be any order's.
func (l *leader) countWaiter(r *request) {
	switch {
	case r.Priority > r.StartTS:
		if l.cartLead = min(l.cartLead+1, maxCartLead); l.cartLead == maxCartLead {
			l.hasCartsUntil = l.now + 2*deferralPeriod
		}
	case r.Priority == r.StartTS && r.isDecrement():
		l.cartLead = max(l.cartLead-1, 0)
	}
}

// getDeferralPeriod joins two periods if the row could not sell out in one. An increment and the sale of its
// unit take about one lock timeout, and an orphaned lock adds another. Three would exceed the wait for a key.
// A sale of carts joins none: its rows seldom sell out early, so most of its holds would expire late.
func (l *leader) getDeferralPeriod() time.Duration {
	saleTime := l.timeout.get(l.now)
	if l.now < l.orphanForgottenAt {
		saleTime *= 2
	}
	if saleTime > deferralPeriod {
		l.joinsPeriodsUntil = l.now + 2*deferralPeriod // The lock timeout may fall before the sale has ended.
	}
	if l.now < l.joinsPeriodsUntil && l.now >= l.hasCartsUntil {
		return 2 * deferralPeriod
	}
	return deferralPeriod
}

// exemptEarlierPeriods ends the deferral of the transactions that began before the period of startTS.
func (l *leader) exemptEarlierPeriods(row *mvcc.Row, startTS keyspace.Timestamp) {
	period := keyspace.Timestamp(l.getDeferralPeriod().Milliseconds()) << keyspace.LogicalBits
	row.ExemptPriority = max(row.ExemptPriority, startTS-startTS%period)
}

// limitDeferral grants the deferred increments when their period ends. The leader's own clock
// ends it if no new waiter arrives, or if timestamps are ahead of the clocks and nearly stop.
func (l *leader) limitDeferral(queue *waitQueue) {
	row := queue.row
	index := slices.IndexFunc(queue.waiters, func(w *request) bool { return row.IsDeferring(&w.Lock) })
	if index >= 0 && l.now-queue.deferralStart >= l.getDeferralPeriod() {
		row.ExemptPriority = max(row.ExemptPriority, queue.newestStartTS)
	}
	l.exemptEarlierPeriods(row, queue.newestStartTS)
	switch {
	case index < 0:
		queue.deferralStart = l.now
	case queue.waiters[index].Priority <= row.ExemptPriority:
		queue.deferralStart = l.now
		l.scheduleEvaluation(queue)
	}
}
