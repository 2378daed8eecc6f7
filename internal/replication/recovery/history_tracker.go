package recovery

import (
	"maps"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// HistoryMetadata accompanies each membership that a replica sends (S28).
type HistoryMetadata struct {
	History History
	// IsConfirmed reports that the sender has the membership's entry, and a leader that commits.
	IsConfirmed bool
	// IsRelayed reports that the sender has only heard of the membership and its history.
	IsRelayed bool
	// HasConflict reports that the sender has yet to rejoin, on a server with a Conflict.
	HasConflict bool
	// HasKnownLeader is the sender's HistoryTracker.HasKnownLeader.
	HasKnownLeader bool
	// HasMissedColdStart reports that the sender's log lacks the last cold start of a history that it relays.
	HasMissedColdStart bool
}

// GetHistoryOf returns the history that has committed m. If h has none, only the entry of m is known.
func (h HistoryMetadata) GetHistoryOf(m Membership) History {
	if h.History.GetLast().Index == 0 {
		return History{Log: Log{Start: m.Entry}}
	}
	return h.History
}

// MembershipReport is a membership that a peer has sent.
type MembershipReport struct {
	Sender     keyspace.Replica
	Membership Membership
	HistoryMetadata
	// IsCurrent reports that Membership is confirmed, or creates a replica in the receiving process.
	IsCurrent bool
	// IsRemoval reports that Membership removes the receiver, and is no older than the one that it knows.
	IsRemoval bool
}

// LocalReplica is what a HistoryTracker reads of its replica. No method blocks or changes anything.
type LocalReplica interface {
	// GetMembership returns the newest membership that the replica has heard of.
	GetMembership() Membership
	// GetApplied returns the last applied entry, and the membership at that entry.
	GetApplied() (EntryID, Membership)
	GetCommitIndex() uint64
	// GetHistoryThrough returns the history of the replica's own entries, up to a committed index.
	GetHistoryThrough(index uint64) History
	// SummarizeLog describes the entries that the store does not cover.
	SummarizeLog() Log
	GetLastEntry() EntryID
	// HasEntry reports whether the log has entry, and HasProposal whether that is also no membership or split.
	HasEntry(entry EntryID) bool
	HasProposal(entry EntryID) bool
	// GetMissingCommit returns Rejoin.MissingCommit.
	GetMissingCommit() EntryID
	IsCorrupt() bool
	IsInRaft() bool
	// IsAwaitingResponses reports an open store in StageWaiting.
	IsAwaitingResponses() bool
	// HasTimedOut reports whether a peer that was last heard at tick counts as failed.
	HasTimedOut(tick int64) bool
}

// TrackerConfig identifies the replica of a HistoryTracker.
type TrackerConfig struct {
	Local   LocalReplica
	ID      keyspace.ReplicaID
	Address keyspace.Address
	// FirstEpoch is that of the membership that created the replica.
	FirstEpoch uint64
	// SplitEntry has created the replica, or is zero if no split has.
	SplitEntry EntryID
}

// HistoryTracker decides what one replica may take from its peers, which may run on a copy of the cluster (S28).
// It holds what they have reported to this process, sends nothing, and is not safe for concurrent use.
type HistoryTracker struct {
	config TrackerConfig
	local  LocalReplica

	// reportedHistory came with the known membership, if a peer has reported that.
	reportedHistory History
	// reportedColdStartTerm is the term of the last cold start in any history that a peer has reported, or zero.
	reportedColdStartTerm uint64
	// reportedCommit is the newest entry of the log that a peer's history has shown to be committed.
	reportedCommit EntryID
	// conflictingTerm is the last term of a history that RejectConflictingReport has rejected, or zero.
	conflictingTerm uint64
	divergences     []*Divergence
	// heardPeers holds the servers whose present process has answered this replica in S15,
	// and consistentPeers those whose process has shown its history.
	heardPeers, consistentPeers map[keyspace.Address]bool

	// hasConfirmingPeer also holds once Raft has run in this process.
	hasConfirmingPeer, hasKnownLeader bool
	// lastDenialTicks holds the time of each member's last response that did not confirm the last cold start.
	lastDenialTicks map[keyspace.ReplicaID]int64
}

// NewHistoryTracker returns the tracker of a replica that has heard from no peer.
func NewHistoryTracker(config TrackerConfig) *HistoryTracker {
	return &HistoryTracker{
		config: config, local: config.Local, lastDenialTicks: map[keyspace.ReplicaID]int64{},
		heardPeers: map[keyspace.Address]bool{}, consistentPeers: map[keyspace.Address]bool{},
	}
}

func (t *HistoryTracker) getOwnHistory() History {
	return t.local.GetHistoryThrough(t.local.GetCommitIndex())
}

// GetMetadata returns the history that has committed the known membership, whose entry the log may lack.
// Unless the result is relayed, the caller sets IsConfirmed and HasConflict.
func (t *HistoryTracker) GetMetadata() HistoryMetadata {
	if own := t.getOwnHistory(); own.Contains(t.local.GetMembership().Entry) {
		return HistoryMetadata{History: own, HasKnownLeader: t.hasKnownLeader}
	}
	return HistoryMetadata{
		History: t.reportedHistory, IsRelayed: true, HasKnownLeader: t.hasKnownLeader,
		HasMissedColdStart: t.GetMissedColdStartTerm() != 0,
	}
}

// compareHistory returns how the history that has committed m relates to this replica's.
func (t *HistoryTracker) compareHistory(m Membership, metadata HistoryMetadata) Relation {
	commitIndex := t.local.GetCommitIndex()
	if t.local.HasEntry(t.reportedCommit) {
		commitIndex = max(commitIndex, t.reportedCommit.Index)
	}
	own := t.local.GetHistoryThrough(commitIndex)
	if m.Entry.Index > 0 && (t.contradictsLog(m) || own.Excludes(m.Entry)) {
		return RelationDiverged
	}
	relation := own.Compare(metadata.GetHistoryOf(m))
	// An earlier report has shown that m follows own, so every history with the entry of m continues own, however it is trimmed.
	followsOwn := m.Entry == t.local.GetMembership().Entry && m.Entry.Index > own.GetLast().Index &&
		t.reportedHistory.Contains(m.Entry) && own.Compare(t.reportedHistory) == RelationConsistent
	if relation == RelationUnknown && followsOwn {
		return RelationConsistent
	}
	return relation
}

// contradictsLog reports whether the log has something else than m at its entry, or another membership at its epoch.
// Histories that were written before cluster version 3 may share their terms, and differ only in that.
func (t *HistoryTracker) contradictsLog(m Membership) bool {
	appliedEntry, applied := t.local.GetApplied()
	return t.local.HasProposal(m.Entry) || m.Epoch > applied.Epoch && m.Entry.Index <= appliedEntry.Index ||
		m.Epoch == applied.Epoch && (m.Entry != applied.Entry || !slices.Equal(m.Replicas, applied.Replicas))
}

// ClassifyReport returns RelationConsistent if the replica may consider report, RelationDiverged if it must
// call RecordDivergence, and RelationUnknown if it ignores the report.
func (t *HistoryTracker) ClassifyReport(report MembershipReport) Relation {
	switch relation := t.compareHistory(report.Membership, report.HistoryMetadata); {
	case relation == RelationConsistent:
	case report.IsRemoval && report.IsCurrent && t.local.IsCorrupt():
		// An operator has accepted the loss of this log's commits. The removal keeps its files.
	case relation == RelationDiverged && !report.IsRelayed,
		report.IsConfirmed && report.Membership.Epoch > t.local.GetMembership().Epoch:
		return RelationDiverged
	default:
		return RelationUnknown
	}
	if d := t.FindDivergence(report.Sender.Address); d != nil && report.History.GetLast().Index > 0 {
		t.ForgetDivergence(d)
	}
	return RelationConsistent
}

// RejectConflictingReport reports whether metadata has terms that the log lacks, from a replica with a conflict or
// relayed from one. mustDrop means that the replica has taken a membership or a commit from that history before.
func (t *HistoryTracker) RejectConflictingReport(metadata HistoryMetadata) (isRejected, mustDrop bool) {
	ownLast, term := t.local.SummarizeLog().GetLast(), metadata.History.GetLast().Term
	switch {
	case ownLast.Index == 0 || ownLast.Term >= term || t.local.IsCorrupt():
		return false, false
	case metadata.IsRelayed:
		return term == t.conflictingTerm, false
	case !metadata.HasConflict:
		if term == t.conflictingTerm {
			t.conflictingTerm = 0
		}
		return false, false
	}
	t.conflictingTerm = term
	isTaken := func(entry EntryID) bool { return entry.Term > ownLast.Term && metadata.History.Contains(entry) }
	known := t.local.GetMembership()
	return true, isTaken(known.Entry) && known.Epoch > t.config.FirstEpoch || isTaken(t.local.GetMissingCommit())
}

// IsUnverifiedRemoval reports a removal that no leader has confirmed, and that the intact replica's log lacks.
func (t *HistoryTracker) IsUnverifiedRemoval(report MembershipReport) bool {
	return report.IsRemoval && !report.IsCurrent && !t.local.IsCorrupt() && !t.local.HasEntry(report.Membership.Entry)
}

// NeedsDirectReport reports a relayed removal, or a newer membership from after a cold start that both this replica
// and the sender lack. The two would otherwise pass a stopped copy's membership to each other across their restarts.
func (t *HistoryTracker) NeedsDirectReport(report MembershipReport) bool {
	m := report.Membership
	return report.IsRelayed && t.IsUnverifiedRemoval(report) || report.HasMissedColdStart &&
		m.Epoch > t.local.GetMembership().Epoch && t.LacksTerm(report.History.FindColdStartTerm(m))
}

// CompareWithRelayed decides between report and the history that the replica has only heard of. If they have diverged,
// report wins if it is current or ends in this log. mustDrop means that the replica must then drop what it has heard.
func (t *HistoryTracker) CompareWithRelayed(report MembershipReport) (isAccepted, mustDrop bool) {
	heard := t.GetMetadata()
	switch {
	case !heard.IsRelayed || heard.GetHistoryOf(t.local.GetMembership()).Compare(report.History) != RelationDiverged:
		return true, false
	case !report.IsCurrent && (!t.endsInOwnLog(report) || report.IsRemoval || t.local.IsCorrupt()):
		return false, false
	default:
		return true, !report.IsRemoval
	}
}

func (t *HistoryTracker) endsInOwnLog(report MembershipReport) bool {
	last := report.History.GetLast()
	return !report.IsRelayed && last.Index > 0 && t.local.HasEntry(last)
}

// AcceptReport records report, before the replica switches to its membership.
func (t *HistoryTracker) AcceptReport(report MembershipReport) {
	t.consistentPeers[report.Sender.Address] = true
	if last := report.History.GetLast(); t.endsInOwnLog(report) && last.Index > t.reportedCommit.Index {
		t.reportedCommit = last
	}
	m, knownEpoch := report.Membership, t.local.GetMembership().Epoch
	if m.Epoch > knownEpoch || m.Epoch == knownEpoch && !t.reportedHistory.Contains(m.Entry) {
		t.reportedHistory = report.History
	}
	t.reportedColdStartTerm = max(t.reportedColdStartTerm, report.History.FindColdStartTerm(m))
}

// DropReportedHistory forgets the reported history, when the replica returns to the membership on its disk.
func (t *HistoryTracker) DropReportedHistory() {
	t.reportedHistory, t.reportedColdStartTerm = History{}, 0
}

// IsConsistent reports whether the process at address has shown this replica's history.
func (t *HistoryTracker) IsConsistent(address keyspace.Address) bool {
	return t.consistentPeers[address]
}

// ObservePeer records that the process at address has answered this replica outside Raft.
func (t *HistoryTracker) ObservePeer(address keyspace.Address) { t.heardPeers[address] = true }

// ForgetProcess drops what a process that has been replaced has answered.
func (t *HistoryTracker) ForgetProcess(address keyspace.Address) {
	delete(t.heardPeers, address)
	delete(t.consistentPeers, address)
}

// ListHeardPeers returns the sorted addresses that ObservePeer has recorded.
func (t *HistoryTracker) ListHeardPeers() []keyspace.Address {
	return slices.Sorted(maps.Keys(t.heardPeers))
}

// ListUnverifiedPeers returns the servers that have another history, or that S15 has yet to hear from.
func (t *HistoryTracker) ListUnverifiedPeers() (addresses []keyspace.Address) {
	for _, d := range t.divergences {
		addresses = append(addresses, d.Peer.Address)
	}
	if t.local.IsAwaitingResponses() {
		for _, voter := range t.local.GetMembership().ListVoters() {
			if !t.heardPeers[voter.Address] {
				addresses = append(addresses, voter.Address)
			}
		}
	}
	return addresses
}
