package replica

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/recovery"
)

// deferredReport is a newer membership that has come without a witness, after a cold start that this replica's log lacks (S28).
// It may be a copy's, whose other voters never respond. Replicas that switched to it would relay it to each other across their restarts.
type deferredReport struct {
	// term is that of the cold start, or zero if there is no report.
	term           uint64
	history        recovery.History
	source         keyspace.Address
	lastReportTick int64
	// deniers have responded since the first report, without an entry from term on.
	deniers map[keyspace.Address]bool
}

// deferToWitness reports whether m must wait for a witness. Its source's last commit
// counts as reported (R4), until every other voter has responded without its cold start.
func (r *replica) deferToWitness(sender keyspace.Replica, m membership, e evidence) bool {
	if !e.isUnwitnessed || m.Epoch <= r.membership.Epoch || r.isCorrupt() {
		return false
	}
	report, log := &r.witness.deferred, r.summarizeLog()
	term := e.history.FindMissedColdStart(m, log)
	if term == 0 {
		return false
	}
	if report.term != term {
		*report = deferredReport{term: term, deniers: map[keyspace.Address]bool{}}
	}
	report.history, report.source, report.lastReportTick = e.history, sender.Address, r.host.tickCount.Load()
	if r.getDeniedTerm() != 0 {
		r.dropReportsOf(e.history, "no other voter has its source's commits since a restart of all voters")
		r.sendMembership(sender)
	} else if !e.isDisputed && r.phase == phaseLoaded {
		r.rejoin.ObserveCommit(e.history.GetLast(), log)
	}
	// A tombstone never finds a witness, so its membership's members are asked.
	if _, isListed := m.FindMember(sender.ID); !isListed {
		r.requestMembership(m.Replicas...)
	}
	return true
}

// getDeniedTerm returns the term of the deferred report if every voter but its source lacks that, and otherwise zero.
// A member that is silent or has another directory may have been the witness, before its disk became an old copy.
func (r *replica) getDeniedTerm() uint64 {
	report := &r.witness.deferred
	isAwaited := func(member keyspace.Replica) bool {
		return member.ID != r.id && member.Address != report.source &&
			(r.host.getPeerStatus(member).isSilent || !member.IsLearner && !report.deniers[member.Address])
	}
	if report.term == 0 || r.summarizeLog().GetLast().Term >= report.term || slices.ContainsFunc(r.membership.Replicas, isAwaited) {
		return 0
	}
	return report.term
}

// dropContradictedReport forgets the deferred report if the group's commits in history have diverged from it.
func (r *replica) dropContradictedReport(history recovery.History) {
	if report := r.witness.deferred; report.history.Compare(history) == recovery.RelationDiverged {
		r.witness.deferred = deferredReport{}
		if missing := r.rejoin.MissingCommit; missing.Term >= report.term && report.history.Contains(missing) {
			r.dropReportedMembership("the shard's leader, or a committed entry of this log, contradicts it")
		}
	}
}

// checkDeferredReport returns an error that wraps recovery.ErrNoWitness while the source of a denied report runs.
func (r *replica) checkDeferredReport() error {
	report := &r.witness.deferred
	if r.getDeniedTerm() == 0 || r.leaderID != 0 || r.host.hasTimedOut(report.lastReportTick) {
		return nil
	}
	return fmt.Errorf("%w: %s has commits since a restart of all voters, and the other voters known to %s have none of them",
		recovery.ErrNoWitness, report.source, r.config.Network.LocalAddress())
}
