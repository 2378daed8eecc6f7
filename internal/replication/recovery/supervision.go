package recovery

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// GroupWatch is what a server's supervisor knows of one local group. Its methods are safe for concurrent use.
type GroupWatch struct {
	leaderlessTicks atomic.Int64
	blockingError   atomic.Pointer[error]
}

// ObserveTick counts one tick of the host, and returns the result of GetLeaderlessTicks.
func (w *GroupWatch) ObserveTick(hasLeader bool) (leaderlessTicks int64) {
	if !hasLeader {
		return w.leaderlessTicks.Add(1)
	}
	w.leaderlessTicks.Store(0)
	w.blockingError.Store(nil)
	return 0
}

// GetLeaderlessTicks returns the number of ticks since the group last had a leader.
func (w *GroupWatch) GetLeaderlessTicks() int64 { return w.leaderlessTicks.Load() }

// ObserveResult keeps the error of a Result if it has a remedy. It reports whether that error has another kind than
// the last one, or names another silent server.
func (w *GroupWatch) ObserveResult(err error) (isNew bool) {
	if GetRemedy(err) == "" {
		w.blockingError.Store(nil)
		return false
	}
	former := w.blockingError.Swap(&err)
	return former == nil || !errors.Is(*former, getSentinel(err)) ||
		len(ListSilentServers(err, ListSilentServers(*former, nil))) > 0
}

// GetBlockingError returns why the group cannot recover by itself, or nil.
func (w *GroupWatch) GetBlockingError() error {
	if err := w.blockingError.Load(); err != nil {
		return *err
	}
	return nil
}

// getSentinel returns the kind of a recovery's error, without its details.
func getSentinel(err error) error {
	if wrapped := errors.Unwrap(err); wrapped != nil {
		return wrapped
	}
	return err
}

// ListSilentServers returns the addresses that err names, if it is a SilenceError, except those in excluded.
func ListSilentServers(err error, excluded []keyspace.Address) []keyspace.Address {
	silence, isSilence := errors.AsType[*SilenceError](err)
	if !isSilence {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(silence.Addresses), func(address keyspace.Address) bool { return slices.Contains(excluded, address) })
}

// AttemptSchedule runs one attempt at a time, with a delay between two.
type AttemptSchedule struct {
	isRunning bool
	nextTick  int64
}

// Start reports whether an attempt may start at tick. The caller then calls Finish.
func (s *AttemptSchedule) Start(tick int64) bool {
	if s.isRunning || tick < s.nextTick {
		return false
	}
	s.isRunning = true
	return true
}

// Finish allows the next attempt from nextTick on.
func (s *AttemptSchedule) Finish(nextTick int64) { *s = AttemptSchedule{nextTick: nextTick} }

// HasCommittedUnder reports a leader under m or a later membership. A leader reports
// itself only after a quorum has synced an entry of its term, and so its whole log.
func (s *Survey) HasCommittedUnder(m Membership) bool {
	return slices.ContainsFunc(s.Servers, func(server ServerReport) bool {
		return slices.ContainsFunc(server.Replicas, func(report ReplicaReport) bool {
			return report.IsLeading && report.Membership.ID == m.ID && report.Membership.Epoch >= m.Epoch
		})
	})
}

// ListConsistentLeaders returns the leaders, in a survey of one shard, from whose history no replica has diverged.
func (s *Survey) ListConsistentLeaders() (leaders []ReplicaReport) {
	var reports []ReplicaReport
	for _, server := range s.Servers {
		reports = append(reports, server.Replicas...)
	}
	for _, leader := range reports {
		hasDiverged := func(report ReplicaReport) bool { return report.History.Compare(leader.History) == RelationDiverged }
		if leader.IsLeading && !slices.ContainsFunc(reports, hasDiverged) {
			leaders = append(leaders, leader)
		}
	}
	return leaders
}
