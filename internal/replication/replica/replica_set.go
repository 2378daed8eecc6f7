package replica

import (
	"cmp"
	"maps"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
)

func (h *Host) startStoredReplicas(stored []registry.StoredReplica) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, s := range stored {
		r := h.addReplicaLocked(s.ID, s.Registration)
		r.hasSplitRows.Store(h.registry.HasSplitRows(r.shard, r.id))
		r.loop.Post(r.reopen)
	}
}

func (h *Host) addReplicaLocked(id keyspace.ReplicaID, record codec.Registration) *replica {
	r := newReplica(h, id, record)
	h.replicas[r.shard] = r
	h.sortReplicasLocked()
	return r
}

func (h *Host) sortReplicasLocked() {
	h.sortedReplicas = slices.SortedFunc(maps.Values(h.replicas), func(a, b *replica) int { return cmp.Compare(a.shard, b.shard) })
}

// unregisterReplica is a replica's last step. Tasks posted under the mutex run before its loop closes.
func (h *Host) unregisterReplica(r *replica) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if r.phase == phaseRemoved {
		h.registry.PutTombstone(r.shard, registry.Tombstone{ID: r.id, Registration: r.tombstone})
	}
	delete(h.replicas, r.shard)
	h.sortReplicasLocked()
	r.loop.Post(r.loop.Close)
	h.finishCloseLocked()
}

func (h *Host) listReplicas() []*replica {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.sortedReplicas
}

// postToReplica reports whether the shard has a replica here; task then runs.
func (h *Host) postToReplica(shard keyspace.ShardID, task func(*replica)) bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	r := h.replicas[shard]
	if r != nil {
		r.loop.Post(func() { task(r) })
	}
	return r != nil
}

func (h *Host) notifyReplicas(task func(*replica)) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	h.notifyReplicasLocked(task)
}

func (h *Host) notifyReplicasLocked(task func(*replica)) {
	for _, r := range h.sortedReplicas {
		r.loop.Post(func() { task(r) })
	}
}

// initialization gives a replica its first store, from Bootstrap or a split.
type initialization struct {
	codec.Registration
	id              keyspace.ReplicaID
	preferredLeader keyspace.ReplicaID
	rejoin          recovery.Rejoin
	// createStore runs in the background, and replaces the directory atomically.
	createStore func(directory string) error
	// done receives nil only if this node has, or no longer needs, the replica's data.
	done func(error)
}

func (h *Host) initializeReplica(request initialization) {
	var err error
	h.mutex.Lock()
	r := h.replicas[request.Membership.ID]
	switch {
	case h.isClosed:
		r, err = nil, ErrClosed
	case r != nil:
		r.loop.Post(func() { r.initialize(request) })
	case request.id > h.registry.GetTombstone(request.Membership.ID).ID:
		r = h.addReplicaLocked(request.id, request.Registration)
		r.loop.Post(func() {
			r.register(request.rejoin)
			r.initialize(request)
		})
	}
	h.mutex.Unlock()
	if r == nil {
		h.runCallback(func() { request.done(err) })
	}
}
