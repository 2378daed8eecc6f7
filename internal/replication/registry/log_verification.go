package registry

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
)

// VerifyLog refuses a Raft log whose registrations cannot be this node's. It runs
// before the log changes a file, so every start gives the same result.
func (d *Disk) VerifyLog(log *raftlog.Log) error {
	ids := log.ListGroups()
	for _, id := range ids {
		if err := d.verifyRegistration(id, log.OpenGroup(id)); err != nil {
			return err
		}
	}
	cause := log.CheckGroupList()
	if cause == nil && len(ids) == 0 {
		cause = fmt.Errorf("%w: its segment files are missing or empty", raftlog.ErrCorrupt)
	}
	if cause == nil {
		return nil
	}
	if hasPeers(log) {
		// Registry.registerStores handles a store that has no registration.
		return nil
	}
	if log.HasLostEnd() && len(ids) > 0 {
		// Every replica would be incomplete, and a recovery needs a second server.
		return fmt.Errorf("%w, and no other server has a replica: %w", raftlog.ErrLostEnd, cause)
	}
	unregistered, err := d.listUnregisteredStores(log)
	if len(unregistered) > 0 {
		name := fmt.Sprintf(storeNameFormat, unregistered[0].Shard, unregistered[0].Replica)
		return fmt.Errorf("the store %s has no registration: %w", d.FS.PathJoin(d.Directory, "stores", name), cause)
	}
	return err
}

// verifyRegistration also detects another node's log of version 1, which stores no owner.
func (d *Disk) verifyRegistration(id raftlog.GroupID, group *raftlog.Group) error {
	if id.Shard == 0 {
		return nil
	}
	record, err := codec.Decode(group.Metadata(), codec.ReadRegistration)
	if err != nil {
		cause := group.CheckIntegrity()
		if cause == nil {
			cause = fmt.Errorf("%w: %w", raftlog.ErrCorrupt, err)
		}
		return fmt.Errorf("read the registration of replica %d of shard %d: %w", id.Replica, id.Shard, cause)
	}
	if member, isMember := record.Membership.FindMember(id.Replica); isMember && member.NodeID != d.NodeID {
		return fmt.Errorf("%w: it registers replica %d of shard %d for node %d at %s, but this is node %d",
			raftlog.ErrForeign, id.Replica, id.Shard, member.NodeID, member.Address, d.NodeID)
	}
	return nil
}

// hasPeers reports whether any registration in log shows a cluster of several servers.
func hasPeers(log *raftlog.Log) bool {
	return slices.ContainsFunc(log.ListGroups(), func(id raftlog.GroupID) bool {
		stored, err := codec.Decode(log.OpenGroup(id).Metadata(), codec.ReadRegistration)
		return err == nil && (stored.IsRemoved || len(stored.Membership.Replicas) != 1)
	})
}
