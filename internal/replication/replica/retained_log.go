package replica

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// serveRetainedLog answers a survivor that copies a retained log.
func (h *Host) serveRetainedLog(sender keyspace.Replica, e route, request recovery.LogChunk) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	id := raftlog.GroupID{Shard: e.shard, Replica: e.to}
	log := h.registry.FindRetainedLog(id, request.Token)
	if h.isClosed || log == nil {
		return
	}
	var err error
	h.loop.Background(func() { request, err = log.ReadChunk(request, maxMessageBytes) }, func() {
		if err != nil {
			h.config.Logger.Warn("cannot read a retained log", "shard", id.Shard, "replica", id.Replica, "error", err)
		} else if len(request.Entries) > 0 {
			h.send(sender, appendLogChunk(newMessage(kindLogChunk, e.reverse(), 0), request))
		}
	})
}

// superviseRetainedLogs runs on every tick. It asks the members, and then the directory's
// servers, since every member that the tombstone lists may have left.
func (h *Host) superviseRetainedLogs() {
	h.registry.ForgetReleasedFragments()
	shards := h.registry.ListRetainedShards()
	if len(shards) == 0 || !h.startAttempt(&h.supervisor.retention) {
		return
	}
	run := h.newRun(shards)
	run.Survey(nil, func(survey *recovery.Survey) {
		h.deleteReplicatedLogs(survey)
		if run.Shards = h.registry.ListRetainedShards(); len(run.Shards) == 0 {
			h.finishAttempt(&h.supervisor.retention)
			return
		}
		run.SurveyAll(func(survey *recovery.Survey) {
			h.deleteReplicatedLogs(survey)
			h.finishAttempt(&h.supervisor.retention)
		})
	})
}

// deleteReplicatedLogs deletes the retained logs whose groups have a second copy of every commit.
func (h *Host) deleteReplicatedLogs(survey *recovery.Survey) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.registry.DeleteRetainedLogs(func(id raftlog.GroupID, removal membership) bool {
		// A replica that is still being removed has no tombstone in the registry yet.
		r := h.replicas[id.Shard]
		return !h.isClosed && (r == nil || r.id != id.Replica) && survey.HasCommittedUnder(removal)
	})
}
