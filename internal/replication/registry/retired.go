package registry

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
)

// FullVoterCount is the number of voters from which a corrupt replica counts as replaced.
// A forced membership adds a voter that has no data yet, but only as the second one.
const FullVoterCount = 3

// DisposeReplica blocks on the disk. It deletes the store of a durable tombstone, but keeps the
// files and the log of a corrupt replica, which may be the last copy of some data (S14).
// After a failure the next process tries again.
func (r *Registry) DisposeReplica(id raftlog.GroupID, tombstone codec.Registration) {
	remove := r.Engine.Destroy
	if tombstone.IsCorrupt {
		remove = r.Engine.Retire
	}
	if err := remove(r.GetStoreDirectory(id.Shard, id.Replica)); err != nil {
		r.Logger.Warn("cannot delete the store of a removed replica", "shard", id.Shard, "replica", id.Replica, "error", err)
	}
	r.DestroySplitRows(id.Shard, id.Replica)
	if tombstone.IsCorrupt {
		r.loadRetiredStores()
		r.retainLog(id, tombstone.Membership)
	}
}

// loadRetiredStores blocks on the disk.
func (r *Registry) loadRetiredStores() {
	directories, err := r.Engine.ListRetired(r.GetStoresDirectory())
	if err != nil {
		r.Logger.Warn("cannot list the retired stores", "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, directory := range directories {
		var id raftlog.GroupID
		if _, err := fmt.Sscanf(r.FS.PathBase(directory), storeNameFormat, &id.Shard, &id.Replica); err == nil && !slices.Contains(r.retired, id) {
			r.retired = append(r.retired, id)
		}
	}
}

// ListRetiredShards returns the shards that have a retired store.
func (r *Registry) ListRetiredShards() (shards []keyspace.ShardID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range r.retired {
		shards = append(shards, id.Shard)
	}
	return shards
}

func isReplacedIn(id raftlog.GroupID, descriptor keyspace.Descriptor) bool {
	return id.Shard == descriptor.ID && descriptor.HasRemoved(id.Replica) && len(descriptor.ListVoters()) >= FullVoterCount
}

// HasReplacedStore reports a retired store whose replacement descriptor shows to have caught up.
func (r *Registry) HasReplacedStore(descriptor keyspace.Descriptor) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.retired, func(id raftlog.GroupID) bool { return isReplacedIn(id, descriptor) })
}

// DestroyReplacedStores deletes the stores that HasReplacedStore reports, in the background of l.
func (r *Registry) DestroyReplacedStores(descriptor keyspace.Descriptor, l loop.Loop) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.retired = slices.DeleteFunc(r.retired, func(id raftlog.GroupID) bool {
		if !isReplacedIn(id, descriptor) {
			return false
		}
		l.Background(func() {
			pathRetiredStoreDeleted.Record()
			if err := r.Engine.DestroyRetired(r.GetStoreDirectory(id.Shard, id.Replica)); err != nil {
				r.Logger.Warn("cannot delete a retired store", "shard", id.Shard, "replica", id.Replica, "error", err)
			}
		}, func() {})
		return true
	})
}

var pathRetiredStoreDeleted = coverage.NewPath("recovery_retired_store_deleted")
