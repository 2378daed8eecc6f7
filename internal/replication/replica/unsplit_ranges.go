package replica

import (
	"slices"
	"sync"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// unsplitRanges holds the ranges that no split had divided when this process started. It is never
// stored, because it shows a recovery that an absent child is not one that a copy of the disk has forgotten.
type unsplitRanges struct {
	mutex  sync.Mutex
	ranges []keyspace.Range
}

func (u *unsplitRanges) addRange(keys keyspace.Range) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !slices.ContainsFunc(u.ranges, func(other keyspace.Range) bool { return other.Start <= keys.Start && keys.End <= other.End }) {
		u.ranges = append(u.ranges, keys)
	}
}

// listUnsplitRanges returns none in a process that may come from a machine image, which has forgotten its later replicas (S29).
func (h *Host) listUnsplitRanges() []keyspace.Range {
	if h.peers.HasResumed() {
		return nil
	}
	h.unsplit.mutex.Lock()
	defer h.unsplit.mutex.Unlock()
	return slices.Clone(h.unsplit.ranges)
}

// recordUnsplitRange runs whenever the replica publishes its state.
func (r *replica) recordUnsplitRange() {
	if !r.hasRecordedRange && r.rejoin.HasAppliedEarlierCommits(r.applied) {
		r.hasRecordedRange = true
		r.host.unsplit.addRange(r.appliedMembership.Range)
	}
}
