package replica

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/raftlog"
	"github.com/jorvik-market/jorvik/internal/storage"
)

// nodeGroupID is the log group whose metadata lists the addresses declared lost.
var nodeGroupID = raftlog.GroupID{}

// tombstone is a shard's last removed replica on this node. No replica with
// that ID or a lower one is created again.
type tombstone struct {
	id         keyspace.ReplicaID
	membership membership
}

type storedReplica struct {
	id         keyspace.ReplicaID
	membership membership
}

func (h *Host) getStoreDirectory(shard keyspace.ShardID, id keyspace.ReplicaID) string {
	return h.config.FS.PathJoin(h.config.Directory, "stores", fmt.Sprintf("%d-%d", shard, id))
}

func (h *Host) getStoreOwner(shard keyspace.ShardID, id keyspace.ReplicaID) storage.Owner {
	return storage.Owner{Node: h.config.NodeID, Shard: shard, Replica: id}
}

// recoverRegistry reads the registrations, and finishes interrupted deletions.
func (h *Host) recoverRegistry() (stored []storedReplica, err error) {
	for _, id := range h.log.ListGroups() {
		metadata := h.log.OpenGroup(id).Metadata()
		if id == nodeGroupID {
			if h.declaredLost, err = decode(metadata, readAddresses); err != nil {
				return nil, fmt.Errorf("read the addresses declared lost: %w", err)
			}
			continue
		}
		record, err := decode(metadata, readRegistration)
		if err != nil {
			return nil, fmt.Errorf("read the registration of replica %d of shard %d: %w", id.Replica, id.Shard, err)
		}
		if !record.isRemoved {
			stored = append(stored, storedReplica{id.Replica, record.membership})
			continue
		}
		h.destroyStore(id.Shard, id.Replica)
		h.putTombstoneLocked(id.Shard, tombstone{id.Replica, record.membership})
	}
	return stored, nil
}

// destroyStore blocks on the disk. After a failure the next process tries again.
func (h *Host) destroyStore(shard keyspace.ShardID, id keyspace.ReplicaID) {
	if err := h.config.Engine.Destroy(h.getStoreDirectory(shard, id)); err != nil {
		h.config.Logger.Warn("cannot delete the store of a removed replica", "shard", shard, "replica", id, "error", err)
	}
}

func (h *Host) putTombstoneLocked(shard keyspace.ShardID, newer tombstone) {
	if older, exists := h.tombstones[shard]; exists {
		h.log.OpenGroup(raftlog.GroupID{Shard: shard, Replica: older.id}).Drop(nil)
	}
	h.tombstones[shard] = newer
}

func (h *Host) startStoredReplicas(stored []storedReplica) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, s := range stored {
		r := h.addReplicaLocked(s.id, s.membership)
		r.loop.Post(r.reopen)
	}
}

func (h *Host) addReplicaLocked(id keyspace.ReplicaID, m membership) *replica {
	r := newReplica(h, id, m)
	h.replicas[m.ID] = r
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
		h.putTombstoneLocked(r.shard, tombstone{r.id, r.membership})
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

// createReplica creates this node's member of m without a store; its leader
// then sends a snapshot.
func (h *Host) createReplica(m membership) {
	member, isMember := m.FindMemberOnNode(h.config.NodeID)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !isMember || h.isClosed || h.replicas[m.ID] != nil || member.ID <= h.tombstones[m.ID].id {
		return
	}
	for _, other := range h.sortedReplicas {
		// A parent that has yet to apply the split will create the replica without a snapshot.
		if state := other.getPublishedState(); state.phase != phaseLost && state.descriptor.Range.Overlaps(m.Range) {
			return
		}
	}
	isNamed := member.ID == m.NextReplicaID-1 && m.NamedProcess == h.incarnation
	r := h.addReplicaLocked(member.ID, m)
	r.loop.Post(func() {
		if isNamed {
			pathNamedLearner.Record()
		} else {
			pathNewReplicaAsks.Record()
		}
		r.register(isNamed)
		r.reopen()
	})
}

// initialization gives a replica its first store, from Bootstrap or a split.
type initialization struct {
	membership      membership
	id              keyspace.ReplicaID
	preferredLeader keyspace.ReplicaID
	// skipsHandshake is true if no earlier process can have had the replica (S15 rule 6).
	skipsHandshake bool
	// createStore runs in the background, and replaces the directory atomically.
	createStore func(directory string) error
	// done receives nil only if this node has, or no longer needs, the replica's data.
	done func(error)
}

func (h *Host) initializeReplica(request initialization) {
	var err error
	h.mutex.Lock()
	r := h.replicas[request.membership.ID]
	switch {
	case h.isClosed:
		r, err = nil, ErrClosed
	case r != nil:
		r.loop.Post(func() { r.initialize(request) })
	case request.id > h.tombstones[request.membership.ID].id:
		r = h.addReplicaLocked(request.id, request.membership)
		r.loop.Post(func() {
			r.register(request.skipsHandshake)
			r.initialize(request)
		})
	}
	h.mutex.Unlock()
	if r == nil {
		h.runCallback(func() { request.done(err) })
	}
}

func createEmptyStore(engine storage.Engine, directory string, owner storage.Owner, record stateRecord) error {
	store, err := engine.Open(directory, owner)
	if err != nil {
		return err
	}
	view, err := store.Commit(storage.Checkpoint{State: record.encode()})
	if err == nil {
		view.Release()
	}
	return errors.Join(err, store.Close())
}
