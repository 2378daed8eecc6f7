package keyspace

import "slices"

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
	// Replacement is zero unless the group is in a joint configuration.
	Replacement Replacement `json:",omitzero"`
}

// Replacement names two voters, of which one is taking the other's place. They share one vote, which needs both (S39).
type Replacement struct {
	IncomingID, OutgoingID ReplicaID
}

// IsInProgress reports whether r names any voters.
func (r Replacement) IsInProgress() bool { return r != Replacement{} }

// Route is a directory entry: a descriptor and its last reported leader.
type Route struct {
	Descriptor
	Leader Address
}

func (d Descriptor) findMember(matches func(Replica) bool) (Replica, bool) {
	if index := slices.IndexFunc(d.Replicas, matches); index >= 0 {
		return d.Replicas[index], true
	}
	return Replica{}, false
}

// FindMember returns the member with the given ID.
func (d Descriptor) FindMember(id ReplicaID) (Replica, bool) {
	return d.findMember(func(member Replica) bool { return member.ID == id })
}

// FindMemberOnNode returns the member on the given node.
func (d Descriptor) FindMemberOnNode(node NodeID) (Replica, bool) {
	return d.findMember(func(member Replica) bool { return member.NodeID == node })
}

// HasVoter reports whether replica id is a voter.
func (d Descriptor) HasVoter(id ReplicaID) bool {
	member, isMember := d.FindMember(id)
	return isMember && !member.IsLearner
}

// HasRemoved reports whether the descriptor is newer than the removal of replica id.
func (d Descriptor) HasRemoved(id ReplicaID) bool {
	_, isMember := d.FindMember(id)
	return !isMember && id < d.NextReplicaID
}

// ListVoters returns the members that are not learners.
func (d Descriptor) ListVoters() []Replica {
	return slices.DeleteFunc(slices.Clone(d.Replicas), func(member Replica) bool { return member.IsLearner })
}

// HasQuorum reports whether a majority of the voters satisfy isCounted. During a replacement that must
// hold both without the incoming voter and without the outgoing one.
func (d Descriptor) HasQuorum(isCounted func(Replica) bool) bool {
	if r := d.Replacement; r.IsInProgress() {
		return hasMajority(d.ListVotersExcept(r.IncomingID), isCounted) && hasMajority(d.ListVotersExcept(r.OutgoingID), isCounted)
	}
	return hasMajority(d.Replicas, isCounted)
}

// ListVotersExcept returns the voters other than replica id.
func (d Descriptor) ListVotersExcept(id ReplicaID) []Replica {
	return slices.DeleteFunc(d.ListVoters(), func(voter Replica) bool { return voter.ID == id })
}

// hasMajority reports whether a majority of the voters among members satisfy isCounted.
func hasMajority(members []Replica, isCounted func(Replica) bool) bool {
	margin := 0
	for _, member := range members {
		switch {
		case member.IsLearner:
		case isCounted(member):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

// ListAddresses returns the address of each member.
func ListAddresses(members []Replica) []Address {
	addresses := make([]Address, len(members))
	for i, member := range members {
		addresses[i] = member.Address
	}
	return addresses
}
