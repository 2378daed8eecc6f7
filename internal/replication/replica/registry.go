package replica

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

const storeNameFormat = "%d-%d"

// declarationsGroupID is the log group in which format version 1 listed the addresses that
// were declared lost, which allowed later recoveries without them. Open drops it (R3).
var declarationsGroupID = raftlog.GroupID{}

// tombstone is a shard's last removed replica on this node. No replica with
// that ID or a lower one is created again.
type tombstone struct {
	id keyspace.ReplicaID
	codec.Registration
}

type storedReplica struct {
	id           keyspace.ReplicaID
	registration codec.Registration
}

func (h *Host) getStoresDirectory() string { return h.config.FS.PathJoin(h.config.Directory, "stores") }

func (h *Host) getStoreDirectory(shard keyspace.ShardID, id keyspace.ReplicaID) string {
	return h.config.FS.PathJoin(h.getStoresDirectory(), fmt.Sprintf(storeNameFormat, shard, id))
}

func (h *Host) getStoreOwner(shard keyspace.ShardID, id keyspace.ReplicaID) storage.Owner {
	return storage.Owner{Node: h.config.NodeID, Shard: shard, Replica: id}
}

// recoverRegistry reads the registrations, and finishes interrupted deletions.
func (h *Host) recoverRegistry() (stored []storedReplica, err error) {
	for _, id := range h.log.ListGroups() {
		metadata := h.log.OpenGroup(id).Metadata()
		if id == declarationsGroupID {
			h.log.OpenGroup(id).Drop(nil)
			continue
		}
		record, err := codec.Decode(metadata, codec.ReadRegistration)
		if err != nil {
			return nil, fmt.Errorf("read the registration of replica %d of shard %d: %w", id.Replica, id.Shard, err)
		}
		if !record.IsRemoved {
			stored = append(stored, storedReplica{id.Replica, record})
			continue
		}
		h.disposeReplica(id, record)
		h.putTombstoneLocked(id.Shard, tombstone{id.Replica, record})
	}
	h.loadRetiredStores()
	for i := range stored {
		stored[i].registration.Parent = cmp.Or(stored[i].registration.Parent, findParent(stored[i], stored))
	}
	return stored, nil
}

// findParent returns the shard whose split created child, which release 71cff9e did not record, or zero.
// Every other replica is one of the cluster's first, or was created by a named process.
func findParent(child storedReplica, stored []storedReplica) keyspace.ShardID {
	var parent keyspace.Descriptor
	first := child.registration.Membership
	for _, other := range stored {
		m := other.registration.Membership
		if first.NamedProcess == 0 && other.id == child.id && m.Range.Overlaps(first.Range) && parent.Epoch < m.Epoch && m.Epoch < first.Epoch {
			parent = m.Descriptor
		}
	}
	return parent.ID
}

func (h *Host) putTombstoneLocked(shard keyspace.ShardID, newer tombstone) {
	if older := (raftlog.GroupID{Shard: shard, Replica: h.tombstones[shard].id}); older.Replica != 0 && !h.isLogRetainedLocked(older) {
		h.log.OpenGroup(older).Drop(nil)
	}
	h.tombstones[shard] = newer
}

func (h *Host) startStoredReplicas(stored []storedReplica) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, s := range stored {
		r := h.addReplicaLocked(s.id, s.registration)
		r.hasSplitRows.Store(h.hasSplitRows(r.shard, r.id))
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
		h.putTombstoneLocked(r.shard, tombstone{r.id, r.tombstone})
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
	case request.id > h.tombstones[request.Membership.ID].id:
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

func createEmptyStore(engine storage.Engine, directory string, owner storage.Owner, record codec.StateRecord) error {
	store, err := engine.Open(directory, owner)
	if err != nil {
		return err
	}
	view, err := store.Commit(storage.Checkpoint{State: record.Encode()})
	if err == nil {
		view.Release()
	}
	return errors.Join(err, store.Close())
}
