// Package reconfig describes the steps by which placement changes a shard, and which a replica carries out.
package reconfig

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// ChangeKind selects what a Change does.
type ChangeKind uint8

// The kinds of change. To move a replica: AddLearner, then Replace. To
// rebuild a lost one: Remove, AddLearner, then Promote.
const (
	// AddLearner adds a learner on NodeID at Address. That node must be running,
	// and no member may have the same NodeID or Address.
	AddLearner ChangeKind = iota + 1
	// Promote makes the learner on NodeID a voter once it has caught up.
	Promote
	// Demote makes the voter on NodeID a learner. At least two voters must remain.
	Demote
	// Remove removes the member on NodeID, which then deletes its data.
	Remove
	// TransferLeadership makes the voter on NodeID the leader. It keeps the epoch.
	TransferLeadership
	// Split moves the positions from SplitPosition on to the new shard ChildID,
	// which has the same members.
	Split
	// Replace promotes the learner on NodeID in place of the voter on ReplacedNodeID (S39). The descriptor
	// that it returns lists both as voters. The leader then removes the replaced one by itself.
	Replace
)

// Change is one step of placement. It takes effect only at Epoch, so repeating
// it is safe.
type Change struct {
	Kind    ChangeKind
	ShardID keyspace.ShardID
	Epoch   uint64

	NodeID  keyspace.NodeID
	Address keyspace.Address

	ReplacedNodeID keyspace.NodeID

	SplitPosition keyspace.Position
	ChildID       keyspace.ShardID
}
