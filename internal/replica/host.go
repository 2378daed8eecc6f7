package replica

import (
	"errors"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// Host runs the replicas of one node. Its methods are safe for concurrent use
// and never block; each done callback runs on one of the Host's loops.
type Host struct{}

// Open blocks while it reads the Raft log, then starts every stored replica.
// It takes ChannelRaft, ChannelReplicaControl and ChannelSnapshot.
func Open(config Config) (*Host, error) {
	config.setDefaults()
	return nil, errors.ErrUnsupported
}

// Bootstrap durably creates this node's replica of a new, empty shard. Call it
// with the same descriptor on every member; the first of Replicas is the
// preferred leader. It does nothing if the node has or had that shard, and
// fails if no member has this NodeID.
func (h *Host) Bootstrap(descriptor keyspace.Descriptor, done func(error)) {}

// ApplyChange runs change on the shard's leader, which must be on this node.
// done receives the descriptor that this replica has applied, also with an error.
func (h *Host) ApplyChange(change Change, done func(keyspace.Descriptor, error)) {}

// ObserveDescriptor passes on a descriptor from the directory. A local replica
// that it has removed deletes itself, even if none of its former peers remain.
func (h *Host) ObserveDescriptor(descriptor keyspace.Descriptor) {}

// DeclareLost durably stops this node's replicas from waiting for the replicas
// that they now know at address (S15). It needs no quorum.
func (h *Host) DeclareLost(address keyspace.Address, done func(error)) {}

// TransferAllLeadership hands over every leadership and refuses new ones until
// the process exits. It calls done once none is left that a peer can take.
func (h *Host) TransferAllLeadership(done func()) {}

// GetReplicas returns the local replicas' status, sorted by shard ID. It is at
// most about one HeartbeatInterval old.
func (h *Host) GetReplicas() []Status { return nil }

// CheckReadiness returns nil if the disk is healthy and every replica has
// finished its rejoin handshake. Otherwise the error names what it waits for.
func (h *Host) CheckReadiness() error { return nil }

// Close stops the replicas, closes their stores and the Raft log, and calls done.
func (h *Host) Close(done func()) {}
