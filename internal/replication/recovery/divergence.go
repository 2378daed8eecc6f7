package recovery

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Divergence is a peer whose history is not this replica's (S28). Neither can tell which of the
// two is the cluster's, so each keeps its files and takes nothing from the other.
type Divergence struct {
	Peer           keyspace.Replica
	lastReportTick int64
	// isBlocking keeps this replica from leading, because the peer's epoch is no lower than its own (R4).
	isBlocking bool
	// isPermanent outlasts the peer: its history has a leader, has removed this replica, and may be the cluster's.
	isPermanent bool
	// mayBeCopy reports that the peer's history has left this replica's by a cold start.
	mayBeCopy bool
	// isAbandoned reports that the peer's history has left this replica's by an accepted loss, which casts no doubt on this disk.
	isAbandoned bool
}

// IsFinal reports that the cluster has removed this replica, so that no later report of the peer can end d.
func (d *Divergence) IsFinal() bool { return d.isPermanent && !d.mayBeCopy }

// FindDivergence returns nil unless the peer at address has another history.
func (t *HistoryTracker) FindDivergence(address keyspace.Address) *Divergence {
	if index := slices.IndexFunc(t.divergences, func(d *Divergence) bool { return d.Peer.Address == address }); index >= 0 {
		return t.divergences[index]
	}
	return nil
}

// RecordDivergence takes in a report, received at tick, for which ClassifyReport has returned RelationDiverged.
func (t *HistoryTracker) RecordDivergence(report MembershipReport, tick int64) (d *Divergence, isNew bool) {
	delete(t.consistentPeers, report.Sender.Address)
	if d = t.FindDivergence(report.Sender.Address); d == nil {
		d, isNew = &Divergence{Peer: report.Sender}, true
		t.divergences = append(t.divergences, d)
	}
	d.lastReportTick, d.isBlocking = tick, report.Membership.Epoch >= t.local.GetMembership().Epoch
	own := t.getOwnHistory()
	d.isAbandoned = own.WasAbandonedBy(report.History)
	if report.IsConfirmed && report.Membership.HasRemoved(t.config.ID) {
		d.mayBeCopy = report.History.MayBeCopyOf(own)
		d.isPermanent = d.isPermanent || !d.mayBeCopy || own.MayBeCopyOf(report.History)
	}
	d.isPermanent = d.isPermanent && d.isBlocking
	return d, isNew
}

// HasExpired reports whether the peer of d has stopped reporting another history. If either history may be
// the copy, only a new directory at the peer's address (isPeerReplaced) shows that an operator has chosen.
func (t *HistoryTracker) HasExpired(d *Divergence, isPeerReplaced bool) bool {
	return t.local.HasTimedOut(d.lastReportTick) && (!d.isPermanent || isPeerReplaced)
}

// ForgetDivergence lets the peer of d take part again.
func (t *HistoryTracker) ForgetDivergence(d *Divergence) {
	t.divergences = slices.DeleteFunc(t.divergences, func(other *Divergence) bool { return other == d })
}

// IsBlockedBy reports whether d keeps the replica from leading. It is true at any epoch for a replica outside Raft.
func (t *HistoryTracker) IsBlockedBy(d *Divergence) bool { return d.isBlocking || !t.local.IsInRaft() }

// CheckDivergences returns an error that wraps ErrDiverged if a peer keeps this replica from leading.
func (t *HistoryTracker) CheckDivergences() error {
	var addresses []keyspace.Address
	for _, d := range t.divergences {
		if t.IsBlockedBy(d) {
			addresses = append(addresses, d.Peer.Address)
		}
	}
	if len(addresses) == 0 {
		return t.CheckConfirmingPeer()
	}
	return fmt.Errorf("%w: the commits at %v do not continue those at %s", ErrDiverged, addresses, t.config.Address)
}

// CheckConflict returns why this shard gives the server's other replicas a Conflict, or nil.
func (t *HistoryTracker) CheckConflict() error {
	if slices.ContainsFunc(t.divergences, func(d *Divergence) bool { return t.IsBlockedBy(d) && !d.isAbandoned }) {
		return t.CheckDivergences()
	}
	return t.CheckConfirmingPeer()
}

// IsAbandoned reports that a peer has left this replica's history by an accepted loss, and that no peer has diverged otherwise.
func (t *HistoryTracker) IsAbandoned() bool {
	return len(t.divergences) > 0 && !slices.ContainsFunc(t.divergences, func(d *Divergence) bool { return !d.isAbandoned })
}
