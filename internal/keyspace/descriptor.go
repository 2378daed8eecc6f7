package keyspace

// Address identifies a process on the cluster network. For a server it is the
// advertised HOST:PORT.
type Address string

// NodeID is the identity of one data directory. An empty disk gets a new one (S14).
type NodeID uint64

// ShardID identifies a Raft group. IDs are never reused.
type ShardID uint64

// MetaShardID is the metadata group, whose range is empty.
const MetaShardID ShardID = 1

// ReplicaID is a member's Raft ID within its shard. IDs are never reused.
type ReplicaID uint64

// Replica is one member of a shard's Raft group.
type Replica struct {
	ID        ReplicaID
	NodeID    NodeID
	Address   Address
	IsLearner bool
}

// Descriptor is a shard's range and membership. The shard's own Raft log is
// the authority; the directory holds a copy that may lag.
type Descriptor struct {
	ID    ShardID
	Range Range
	// Epoch increases with every split and membership change. A child starts
	// with the epoch that its parent has after the split, so of two overlapping
	// descriptors the one with the higher epoch is the newer.
	Epoch         uint64
	Replicas      []Replica
	NextReplicaID ReplicaID
}

// Route is a directory entry: a descriptor and its last reported leader.
type Route struct {
	Descriptor
	Leader Address
}
