package registry

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
)

// ErrUnregisteredStore is an error of Open. The store's registration was in a lost end of the log, and the store does not supply it.
var ErrUnregisteredStore = errors.New("a store has no registration")

// listUnregisteredStores returns the stores that have no group in log.
func (d *Disk) listUnregisteredStores(log *raftlog.Log) (unregistered []raftlog.GroupID, err error) {
	names, err := d.FS.List(d.FS.PathJoin(d.Directory, "stores"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	ids := log.ListGroups()
	for _, name := range names {
		var id raftlog.GroupID
		if _, err := fmt.Sscanf(name+"\n", storeNameFormat+"\n", &id.Shard, &id.Replica); err == nil && !slices.Contains(ids, id) {
			unregistered = append(unregistered, id)
		}
	}
	return unregistered, nil
}

// registerStores blocks on the disk. It makes an incomplete replica of each store whose registration was in a lost
// end of the log. The store of a split's child may have the last copy of its rows. The next start continues after a crash.
func (r *Registry) registerStores() error {
	hasIncompleteReplica := slices.ContainsFunc(r.log.ListGroups(), func(id raftlog.GroupID) bool {
		stored, err := codec.Decode(r.log.OpenGroup(id).Metadata(), codec.ReadRegistration)
		return err == nil && !stored.IsRemoved && r.log.OpenGroup(id).IsIncomplete()
	})
	if !hasIncompleteReplica && r.log.CheckGroupList() == nil {
		return nil
	}
	ids, err := r.listUnregisteredStores(r.log)
	if err != nil {
		return err
	}
	for _, id := range ids {
		if err := r.registerStore(id); err != nil {
			return fmt.Errorf("%w: %w: %s: %w", raftlog.ErrCorrupt, ErrUnregisteredStore, r.GetStoreDirectory(id.Shard, id.Replica), err)
		}
	}
	return nil
}

func (r *Registry) registerStore(id raftlog.GroupID) error {
	others := slices.DeleteFunc(r.log.ListGroups(), func(other raftlog.GroupID) bool { return other.Shard != id.Shard })
	if slices.ContainsFunc(others, func(other raftlog.GroupID) bool { return other.Replica > id.Replica }) {
		// The store's deletion has failed, and a successor has replaced its tombstone.
		return nil
	}
	record, err := r.loadStateRecord(id)
	if err != nil || record.Applied.Index == 0 {
		return err
	}
	m := record.Membership
	if member, _ := m.FindMember(id.Replica); m.ID != id.Shard || member.NodeID != r.NodeID {
		return fmt.Errorf("it holds shard %d with members %v", m.ID, m.Replicas)
	}
	for _, predecessor := range others {
		group := r.log.OpenGroup(predecessor)
		if stored, err := codec.Decode(group.Metadata(), codec.ReadRegistration); err == nil && !stored.IsRemoved {
			// A node has one replica of a shard at a time, so this one's tombstone is lost too.
			group.Append(raftlog.Write{Metadata: codec.Registration{IsRemoved: true, IsCorrupt: true, Membership: m}.Encode()}, nil)
		}
	}
	r.Logger.Warn("registering a store again, because the raft log has lost its registration", "shard", id.Shard, "replica", id.Replica)
	r.log.OpenGroup(id).Append(raftlog.Write{Reset: &record.Applied, IsIncomplete: true, Metadata: codec.Registration{Membership: m}.Encode()}, nil)
	return nil
}

func (r *Registry) loadStateRecord(id raftlog.GroupID) (codec.StateRecord, error) {
	store, err := r.Engine.Open(r.GetStoreDirectory(id.Shard, id.Replica), r.GetStoreOwner(id.Shard, id.Replica))
	if err != nil {
		return codec.StateRecord{}, err
	}
	loaded, err := LoadStore(store)
	if err == nil {
		loaded.View.Release()
	}
	return loaded.Record, errors.Join(err, store.Close())
}
