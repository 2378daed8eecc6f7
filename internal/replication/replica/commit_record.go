package replica

import (
	"maps"
	"sync"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// commitRecordCache holds what this process has fetched of the metadata group's recovery.CommitRecords (S37).
type commitRecordCache struct {
	mutex   sync.Mutex
	records recovery.CommitRecords

	// The host loop owns these. waiting holds the requests for the next call.
	waiting    []*commitRecordRequest
	isFetching bool
}

// commitRecordRequest asks for the records of one replica's shard and of its descendants.
type commitRecordRequest struct {
	replica *replica
	// isAnswered belongs to the replica's loop.
	isAnswered bool
}

// getCommitRecord returns zero if shard has no record, or no replica has fetched it.
func (h *Host) getCommitRecord(shard keyspace.ShardID) entryID {
	h.commitRecords.mutex.Lock()
	defer h.commitRecords.mutex.Unlock()
	return h.commitRecords.records[shard]
}

// awaitsCommitRecord reports whether the replica has requested its record, and must stay out of Raft until the answer.
func (r *replica) awaitsCommitRecord() bool {
	return r.rejoin.recordRequest != nil && !r.rejoin.recordRequest.isAnswered
}

// requestCommitRecord starts the fetch that a data shard's replica needs once in each process.
func (r *replica) requestCommitRecord() {
	if r.rejoin.recordRequest != nil || r.shard == keyspace.MetaShardID || r.config.FetchCommitRecords == nil {
		return
	}
	h, request := r.host, &commitRecordRequest{replica: r}
	r.rejoin.recordRequest = request
	h.loop.Post(func() {
		h.commitRecords.waiting = append(h.commitRecords.waiting, request)
		h.fetchCommitRecords()
	})
}

// fetchCommitRecords makes one call for all waiting requests, unless one is in progress. After a failure the next tick repeats it.
func (h *Host) fetchCommitRecords() {
	cache := &h.commitRecords
	if cache.isFetching || len(cache.waiting) == 0 {
		return
	}
	requests := cache.waiting
	cache.waiting, cache.isFetching = nil, true
	ranges := make([]keyspace.Range, len(requests))
	for i, request := range requests {
		ranges[i] = request.replica.registration.Membership.Range
	}
	h.config.FetchCommitRecords(ranges, func(records recovery.CommitRecords, err error) {
		h.loop.Post(func() {
			if cache.isFetching = false; err != nil {
				cache.waiting = append(cache.waiting, requests...)
				return
			}
			h.answerCommitRecordRequests(requests, records)
			h.fetchCommitRecords()
		})
	})
}

func (h *Host) answerCommitRecordRequests(requests []*commitRecordRequest, records recovery.CommitRecords) {
	cache := &h.commitRecords
	cache.mutex.Lock()
	maps.Copy(cache.records, records)
	cache.mutex.Unlock()
	for _, request := range requests {
		h.postToReplica(request.replica.shard, func(r *replica) {
			if r == request.replica {
				request.isAnswered = true
				r.evaluateRejoin()
				r.scheduleFlush()
			}
		})
	}
}
