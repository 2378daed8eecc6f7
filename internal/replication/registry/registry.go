package registry

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// DeclarationsGroupID is the log group in which format version 1 listed the addresses that
// were declared lost, which allowed later recoveries without them. Open drops it (R3).
var DeclarationsGroupID = raftlog.GroupID{}

// Tombstone is a shard's last removed replica on this node. No replica with
// that ID or a lower one is created again.
type Tombstone struct {
	ID keyspace.ReplicaID
	codec.Registration
}

type StoredReplica struct {
	ID           keyspace.ReplicaID
	Registration codec.Registration
}

// Registry holds what remains of a node's removed replicas. Its methods are safe for concurrent use.
type Registry struct {
	Disk
	log *raftlog.Log
	// process is the token with which a survivor asks for a retained log.
	process recovery.ProcessID

	// mutex guards the fields below. It precedes the Raft log's locks.
	mutex      sync.Mutex
	tombstones map[keyspace.ShardID]Tombstone
	// retired holds the corrupt replicas that have been removed, and whose files remain.
	retired      []raftlog.GroupID
	retainedLogs []retainedLog
}

// Open blocks on the disk. It returns the replicas that log registers and has not removed.
func Open(disk Disk, log *raftlog.Log, process recovery.ProcessID) (*Registry, []StoredReplica, error) {
	r := &Registry{Disk: disk, log: log, process: process, tombstones: map[keyspace.ShardID]Tombstone{}}
	if err := r.registerStores(); err != nil {
		return nil, nil, err
	}
	stored, err := r.readRegistrations()
	return r, stored, err
}

// readRegistrations reads the registrations, and finishes interrupted deletions.
func (r *Registry) readRegistrations() (stored []StoredReplica, err error) {
	for _, id := range r.log.ListGroups() {
		metadata := r.log.OpenGroup(id).Metadata()
		if id == DeclarationsGroupID {
			r.log.OpenGroup(id).Drop(nil)
			continue
		}
		record, err := codec.Decode(metadata, codec.ReadRegistration)
		if err != nil {
			return nil, fmt.Errorf("read the registration of replica %d of shard %d: %w", id.Replica, id.Shard, err)
		}
		if !record.IsRemoved {
			stored = append(stored, StoredReplica{id.Replica, record})
			continue
		}
		r.DisposeReplica(id, record)
		r.PutTombstone(id.Shard, Tombstone{id.Replica, record})
	}
	r.loadRetiredStores()
	for i := range stored {
		stored[i].Registration.Parent = cmp.Or(stored[i].Registration.Parent, findParent(stored[i], stored))
	}
	return stored, nil
}

// findParent returns the shard whose split created child, which release 71cff9e did not record, or zero.
// Every other replica is one of the cluster's first, or was created by a named process.
func findParent(child StoredReplica, stored []StoredReplica) keyspace.ShardID {
	var parent keyspace.Descriptor
	first := child.Registration.Membership
	for _, other := range stored {
		m := other.Registration.Membership
		if first.NamedProcess == 0 && other.ID == child.ID && m.Range.Overlaps(first.Range) && parent.Epoch < m.Epoch && m.Epoch < first.Epoch {
			parent = m.Descriptor
		}
	}
	return parent.ID
}

// PutTombstone replaces the shard's tombstone, and drops the log group of the former one unless it is retained.
func (r *Registry) PutTombstone(shard keyspace.ShardID, newer Tombstone) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	older := raftlog.GroupID{Shard: shard, Replica: r.tombstones[shard].ID}
	if older.Replica != 0 && !r.isLogRetainedLocked(older) {
		r.log.OpenGroup(older).Drop(nil)
	}
	r.tombstones[shard] = newer
}

// GetTombstone returns the zero value if the node has removed no replica of shard.
func (r *Registry) GetTombstone(shard keyspace.ShardID) Tombstone {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.tombstones[shard]
}

// ListRemovedShards returns the sorted IDs of the shards that have a tombstone.
func (r *Registry) ListRemovedShards() []keyspace.ShardID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.tombstones))
}
