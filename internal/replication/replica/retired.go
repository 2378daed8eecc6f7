package replica

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// fullVoterCount is the number of voters from which a corrupt replica counts as replaced.
// A forced membership adds a voter that has no data yet, but only as the second one.
const fullVoterCount = 3

// disposeReplica blocks on the disk. It deletes the store of a durable tombstone, but keeps the
// files and the log of a corrupt replica, which may be the last copy of some data (S14).
// After a failure the next process tries again.
func (h *Host) disposeReplica(id raftlog.GroupID, tombstone codec.Registration) {
	remove := h.config.Engine.Destroy
	if tombstone.IsCorrupt {
		remove = h.config.Engine.Retire
	}
	if err := remove(h.getStoreDirectory(id.Shard, id.Replica)); err != nil {
		h.config.Logger.Warn("cannot delete the store of a removed replica", "shard", id.Shard, "replica", id.Replica, "error", err)
	}
	h.destroySplitRows(id.Shard, id.Replica)
	if tombstone.IsCorrupt {
		h.loadRetiredStores()
		h.retainLog(id, tombstone.Membership)
	}
}

// loadRetiredStores blocks on the disk.
func (h *Host) loadRetiredStores() {
	directories, err := h.config.Engine.ListRetired(h.getStoresDirectory())
	if err != nil {
		h.config.Logger.Warn("cannot list the retired stores", "error", err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, directory := range directories {
		var id raftlog.GroupID
		if _, err := fmt.Sscanf(h.config.FS.PathBase(directory), storeNameFormat, &id.Shard, &id.Replica); err == nil && !slices.Contains(h.retired, id) {
			h.retired = append(h.retired, id)
		}
	}
}

// ListRetiredShards returns the shards whose descriptors ObserveDescriptor needs, in
// order to delete the files of their corrupt replicas.
func (h *Host) ListRetiredShards() (shards []keyspace.ShardID) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, id := range h.retired {
		shards = append(shards, id.Shard)
	}
	return shards
}

func isReplacedIn(id raftlog.GroupID, descriptor keyspace.Descriptor) bool {
	return id.Shard == descriptor.ID && descriptor.HasRemoved(id.Replica) && len(descriptor.ListVoters()) >= fullVoterCount
}

// confirmReplacement asks the members if descriptor has replaced a retired store. The directory may have descriptor from
// a copy that has run (S28), so only a leader counts whose history agrees with this node's and with each member's that answers.
func (h *Host) confirmReplacement(descriptor keyspace.Descriptor) {
	h.mutex.RLock()
	isReplaced := slices.ContainsFunc(h.retired, func(id raftlog.GroupID) bool { return isReplacedIn(id, descriptor) })
	h.mutex.RUnlock()
	if !isReplaced {
		return
	}
	h.runCallback(func() {
		if h.supervisor.cluster == nil {
			return
		}
		run := h.newRun([]keyspace.ShardID{descriptor.ID})
		run.Seeds = append(run.Seeds, keyspace.ListAddresses(descriptor.Replicas)...)
		run.Survey(nil, func(survey *recovery.Survey) {
			for _, leader := range survey.ListConsistentLeaders() {
				h.destroyReplacedStores(leader.Membership.Descriptor)
			}
		})
	})
}

// destroyReplacedStores deletes the retired stores whose replacements descriptor shows to have caught up.
func (h *Host) destroyReplacedStores(descriptor keyspace.Descriptor) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.retired = slices.DeleteFunc(h.retired, func(id raftlog.GroupID) bool {
		if h.isClosed || !isReplacedIn(id, descriptor) {
			return false
		}
		h.loop.Background(func() {
			pathRetiredStoreDeleted.Record()
			if err := h.config.Engine.DestroyRetired(h.getStoreDirectory(id.Shard, id.Replica)); err != nil {
				h.config.Logger.Warn("cannot delete a retired store", "shard", id.Shard, "replica", id.Replica, "error", err)
			}
		}, func() {})
		return true
	})
}
