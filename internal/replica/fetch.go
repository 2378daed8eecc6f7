package replica

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// maxFetchPartCount is the number of concurrent disk reads of one fetch. A busy group
// appends an entry per fsync, so with one read per entry in series a follower would
// barely gain on it (journal/raft-log.md).
const maxFetchPartCount = 8

// fetchMissedEntries reads one message's worth of uncached entries for a follower that lags.
func (r *replica) fetchMissedEntries() {
	l, firstIndex := r.leadership, r.log.missedIndex
	if firstIndex == 0 || l.isFetching {
		return
	}
	r.log.missedIndex = 0
	if !slices.ContainsFunc(l.followers, func(f *follower) bool { return f.next == firstIndex && r.isAwaited(f) }) {
		return
	}
	pathLogFetch.Record()
	group := r.log.Group
	ranges := group.DivideEntries(firstIndex, maxMessageBytes, maxFetchPartCount)
	parts, errs, remainingCount := make([][]*raftpb.Entry, len(ranges)), make([]error, len(ranges)), len(ranges)
	l.isFetching = remainingCount > 0
	for i, indexes := range ranges {
		r.runInBackground(func() (err error) {
			parts[i], err = group.Entries(indexes.Start, indexes.End, maxMessageBytes)
			return err
		}, func(err error) {
			errs[i] = err
			if remainingCount--; remainingCount == 0 {
				r.finishFetch(l, slices.Concat(parts...), cmp.Or(errs...))
			}
		})
	}
}

func (r *replica) finishFetch(l *leadership, entries []*raftpb.Entry, err error) {
	l.isFetching = false
	r.processReady()
	switch {
	case r.leadership != l || errors.Is(err, raft.ErrCompacted):
	case err != nil:
		r.handleStoreFailure(err)
	default:
		r.sendFetchedEntries(entries)
	}
}

func (r *replica) sendFetchedEntries(entries []*raftpb.Entry) {
	r.log.fetched = entries
	r.refreshFollowers()
	for _, f := range r.leadership.followers {
		if f.next != entries[0].GetIndex() {
			continue
		}
		// A heartbeat response without a context only makes Raft send an append.
		response := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(f.ID)), Term: new(r.term)}
		r.step(response)
		if f.isReplicating {
			r.step(response) // Its miss starts the next fetch.
		}
	}
	r.log.fetched = nil
}
