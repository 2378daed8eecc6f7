package replica

import (
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// summarizeLog describes the entries that the store does not cover, which are all
// of them if it is damaged.
func (r *replica) summarizeLog() recovery.Log {
	if r.phase == phaseLost {
		return r.log.SummarizeAfter(r.log.GetTruncatedEntry())
	}
	return r.log.SummarizeAfter(r.applied)
}

// getCommitIndex is also valid while Raft does not run.
func (r *replica) getCommitIndex() uint64 {
	index := max(r.commitIndex, r.log.HardState().GetCommit(), r.applied.Index, r.log.GetTruncatedIndex())
	if r.log.HasEntry(r.membership.Entry) {
		index = max(index, r.membership.Entry.Index)
	}
	return min(index, r.log.GetLastIndex())
}

// readState returns what package recovery needs to know. It first switches to the
// memberships that have committed and not yet applied, which may remove the replica.
func (r *replica) readState() (recovery.State, error) {
	r.processReady()
	memberships, err := r.log.ListMemberships(r.applied.Index)
	if err != nil {
		return recovery.State{}, err
	}
	state := recovery.State{Log: r.summarizeLog(), Commit: r.log.GetEntryID(r.getCommitIndex())}
	for _, m := range memberships {
		if m.Entry.Index <= state.Commit.Index {
			r.observeMembership(m)
		} else {
			state.Pending = append(state.Pending, m.Descriptor)
		}
	}
	state.Term, state.Membership = max(r.log.HardState().GetTerm(), state.Log.GetLast().Term), r.membership
	state.RecordedCommit = r.host.getCommitRecord(r.shard)
	return state, nil
}

// readLoadedState reports false unless the replica is in phaseLoaded before and after readState.
func (r *replica) readLoadedState() (state recovery.State, isValid bool) {
	if r.phase != phaseLoaded {
		return state, false
	}
	state, err := r.readState()
	if err != nil {
		r.handleStoreFailure(err)
	}
	return state, r.phase == phaseLoaded
}
