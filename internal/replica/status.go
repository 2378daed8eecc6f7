package replica

import "github.com/jorvik-market/jorvik/internal/keyspace"

// Status describes one local replica. Its slices are immutable.
type Status struct {
	// Descriptor is the applied descriptor. Only its ID is set until a new
	// replica has received its first snapshot.
	Descriptor keyspace.Descriptor
	ReplicaID  keyspace.ReplicaID
	// Leader is empty if unknown.
	Leader   keyspace.Address
	IsLeader bool
	Term     uint64

	CommitIndex, AppliedIndex uint64
	// SizeBytes is the store's size on disk plus the write buffer.
	SizeBytes int64
	// ProposalCount and ProposalBytes count the proposals that this process has
	// applied, on any leader. The difference of two samples gives the load.
	ProposalCount, ProposalBytes uint64

	// AwaitedVoters have yet to answer this replica's rejoin handshake (S15).
	AwaitedVoters []keyspace.Replica
	// Followers lists the other members, on a leader only.
	Followers []FollowerStatus
}

// FollowerStatus is a leader's view of another member.
type FollowerStatus struct {
	keyspace.Replica
	// LagEntries is the number of committed entries that it has not acknowledged.
	LagEntries uint64
	// IsLive reports that its node sends heartbeats and has a healthy disk.
	IsLive bool
	// IsCaughtUp reports that it can be promoted, or take over leadership.
	IsCaughtUp bool
	// IsLost reports that it will never return: its data was corrupt, its address
	// has a new node identity, or it was declared lost. Placement must remove it.
	IsLost bool
}
