package replica

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// localView implements recovery.LocalReplica. Its methods run on the replica's loop.
type localView struct{ r *replica }

func (r *replica) newHistoryTracker() *recovery.HistoryTracker {
	first := r.registration.Membership
	config := recovery.TrackerConfig{Local: localView{r}, ID: r.id, Address: r.config.Network.LocalAddress(), FirstEpoch: first.Epoch}
	if r.registration.Parent != 0 {
		config.SplitEntry = first.Entry
	}
	return recovery.NewHistoryTracker(config)
}

func (v localView) GetMembership() membership         { return v.r.membership }
func (v localView) GetApplied() (entryID, membership) { return v.r.applied, v.r.appliedMembership }
func (v localView) GetCommitIndex() uint64            { return v.r.getCommitIndex() }
func (v localView) SummarizeLog() recovery.Log        { return v.r.summarizeLog() }
func (v localView) GetLastEntry() entryID             { return v.r.log.GetLastEntry() }
func (v localView) HasEntry(entry entryID) bool       { return v.r.log.HasEntry(entry) }
func (v localView) GetMissingCommit() entryID         { return v.r.rejoin.MissingCommit }
func (v localView) IsCorrupt() bool                   { return v.r.isCorrupt() }
func (v localView) IsInRaft() bool                    { return v.r.node != nil }
func (v localView) HasTimedOut(tick int64) bool       { return v.r.host.clock.HasTimedOut(tick) }

func (v localView) GetHistoryThrough(index uint64) recovery.History {
	return v.r.getHistoryThrough(index)
}

func (v localView) HasProposal(entry entryID) bool {
	log := &v.r.log
	return entry.Index > log.GetTruncatedIndex() && log.HasEntry(entry) &&
		!slices.Contains(log.ListConfChanges(entry.Index-1), entry.Index)
}

func (v localView) IsAwaitingResponses() bool {
	return v.r.phase == phaseLoaded && v.r.rejoin.Stage == recovery.StageWaiting
}
