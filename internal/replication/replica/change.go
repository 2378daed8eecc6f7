package replica

import (
	"errors"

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
	// Replace promotes the learner on NodeID in place of the voter on ReplacedNodeID (S41). The descriptor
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

// The errors of ApplyChange. After ErrNotLeader or ErrTimeout the change may
// still take effect.
var (
	// ErrNotLeader also answers a request to demote, remove or replace the leader, which
	// first transfers its leadership: repeat the request on the next leader.
	ErrNotLeader = errors.New("this node does not lead the shard")
	// ErrStaleEpoch reports that the descriptor has changed, possibly by this change.
	ErrStaleEpoch = errors.New("the shard's epoch differs from the change's")
	// ErrChangeInProgress reports another unfinished change of the shard.
	ErrChangeInProgress = errors.New("another change of the shard is in progress")
	// ErrNotCaughtUp reports a target that is unreachable or lags, or a change
	// that would leave the shard without a live quorum.
	ErrNotCaughtUp = errors.New("the members that the change needs are not caught up")
	// ErrInvalidChange reports a change that does not fit the descriptor.
	ErrInvalidChange = errors.New("invalid change")
	// ErrTimeout reports that Config.ChangeTimeout passed.
	ErrTimeout = errors.New("the change timed out")
)
