package recovery

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// LogChunk is a part of the log of the damaged replica that has been stopped with Token. A request has no Entries.
type LogChunk struct {
	Token, FirstIndex uint64
	Entries           []*raftpb.Entry
}

// ReplicaStop is a period in which a recovery relies on a replica's log staying as it is (S27 step 2). On the survivor it
// also tracks the plan, from the copying of another log to the write (step 4). It performs no I/O.
type ReplicaStop struct {
	Token, RunID uint64
	// Deadline is when an intact replica resumes by itself.
	Deadline time.Duration

	plan *ForceRequest
	// copied holds the source's entries after CommonIndex. They stay in memory
	// until all have arrived, because a part of that log could be older than the survivor's.
	copied    []*raftpb.Entry
	isWriting bool
}

// AcceptPlan records plan on a survivor whose log ends at lastIndex. It reports false if the stop has a plan already.
func (s *ReplicaStop) AcceptPlan(plan ForceRequest, lastIndex uint64) (isNew bool) {
	if s.plan != nil {
		return false
	}
	if plan.Source.ID == 0 {
		plan.CommonIndex = lastIndex
	}
	s.plan = &plan
	return true
}

// GetPlan returns the accepted plan, or nil.
func (s *ReplicaStop) GetPlan() *ForceRequest { return s.plan }

// GetLogRequest returns the next request to the plan's source, while entries before the forced ones are missing.
func (s *ReplicaStop) GetLogRequest() (request LogChunk, isNeeded bool) {
	if s.plan == nil {
		return request, false
	}
	request = LogChunk{Token: s.plan.SourceToken, FirstIndex: s.plan.CommonIndex + uint64(len(s.copied)) + 1}
	return request, request.FirstIndex < s.plan.Membership.Entry.Index-uint64(len(s.plan.Splits))
}

// ReceiveChunk keeps the entries of chunk if it answers the present request, and reports that.
func (s *ReplicaStop) ReceiveChunk(chunk LogChunk) (isAccepted bool) {
	request, _ := s.GetLogRequest()
	if s.plan == nil || chunk.Token != request.Token || chunk.FirstIndex != request.FirstIndex {
		return false
	}
	s.copied = append(s.copied, chunk.Entries...)
	return true
}

// BeginWrite returns the copied entries, and reports true, the first time that the plan has all that it needs.
func (s *ReplicaStop) BeginWrite() (copied []*raftpb.Entry, isReady bool) {
	if _, needsEntries := s.GetLogRequest(); s.plan == nil || needsEntries || s.isWriting {
		return nil, false
	}
	s.isWriting = true
	return s.copied, true
}
