package registry

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

// Disk locates the stores of one node.
type Disk struct {
	FS        vfs.FS
	Directory string
	Engine    storage.Engine
	NodeID    keyspace.NodeID
	Logger    *slog.Logger
}

const storeNameFormat = "%d-%d"

// GetStoresDirectory returns the parent of all stores.
func (d *Disk) GetStoresDirectory() string { return d.FS.PathJoin(d.Directory, "stores") }

// GetStoreDirectory returns the path of the store of replica id.
func (d *Disk) GetStoreDirectory(shard keyspace.ShardID, id keyspace.ReplicaID) string {
	return d.FS.PathJoin(d.GetStoresDirectory(), fmt.Sprintf(storeNameFormat, shard, id))
}

// GetStoreOwner returns the identity that the store of replica id must have.
func (d *Disk) GetStoreOwner(shard keyspace.ShardID, id keyspace.ReplicaID) storage.Owner {
	return storage.Owner{Node: d.NodeID, Shard: shard, Replica: id}
}

// GetSplitRowsDirectory returns where a split keeps the rows of a child whose replica id is lost.
func (d *Disk) GetSplitRowsDirectory(shard keyspace.ShardID, id keyspace.ReplicaID) string {
	return d.FS.PathJoin(d.GetStoresDirectory(), fmt.Sprintf("split-"+storeNameFormat, shard, id))
}

// HasSplitRows blocks on the disk.
func (d *Disk) HasSplitRows(shard keyspace.ShardID, id keyspace.ReplicaID) bool {
	_, err := d.FS.Stat(d.GetSplitRowsDirectory(shard, id))
	return err == nil
}

// DestroySplitRows blocks on the disk. After a failure the next process tries again.
func (d *Disk) DestroySplitRows(shard keyspace.ShardID, id keyspace.ReplicaID) {
	if !d.HasSplitRows(shard, id) {
		return
	}
	if err := d.Engine.Destroy(d.GetSplitRowsDirectory(shard, id)); err != nil {
		d.Logger.Warn("cannot delete the rows that a split has kept", "shard", shard, "replica", id, "error", err)
	}
}
