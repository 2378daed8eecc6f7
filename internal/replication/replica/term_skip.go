package replica

import "github.com/jorvik-market/jorvik/internal/replication/recovery"

// A sole voter skips few terms, so that a copy from that period never outranks the group once it has grown (S28).
const (
	maxSoleVoterTermSkip = 1 << 12
	// growthTermSkip exceeds the skips of many restarts of such a copy, and is no cold start.
	growthTermSkip = recovery.ColdStartTermSkip / 2
)

// drawTermSkip returns the number of terms that the first election after S15 skips.
func (r *replica) drawTermSkip() uint64 {
	random := r.config.Runtime.Uint64()
	switch {
	case len(r.membership.ListVoters()) == 1:
		return 1 + random%maxSoleVoterTermSkip
	case r.histories.HasKnownLeader():
		return 1 + random%recovery.ColdStartTermSkip
	default:
		return recovery.ColdStartTermSkip + random%recovery.ColdStartTermSkip
	}
}

// skipTermsForGrowth makes a sole voter elect itself again before its first promotion in this process, and reports whether it has started that.
func (r *replica) skipTermsForGrowth() bool {
	if r.hasGrowthTerm || len(r.appliedMembership.ListVoters()) > 1 {
		return false
	}
	r.hasGrowthTerm = true
	r.campaign(func() { r.node.campaignAfterTerm(r.term + growthTermSkip) })
	r.scheduleFlush()
	return true
}
