package codec

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// Registration is a replica's metadata in the Raft log. It is durable before
// the store exists, and stays as the tombstone after the store is deleted.
type Registration struct {
	IsRemoved bool
	// IsCorrupt means that the replica runs again only as the survivor of a recovery, and that its files outlast its removal.
	IsCorrupt bool
	// MayBeRemoved is recovery.ReplicaReport.MayBeRemoved.
	MayBeRemoved bool
	// ForcedEpoch is that of the last membership that the replica has forced, or zero. No earlier one removes it.
	ForcedEpoch uint64
	// DeclaredNodes is recovery.ReplicaReport.DeclaredNodes. It is replaced, never modified.
	DeclaredNodes []keyspace.NodeID
	// ClientCommits is recovery.ReplicaReport.ClientCommits. It is replaced, never modified.
	ClientCommits []recovery.EntryID
	// Parent is the shard whose split created the replica, or zero.
	Parent keyspace.ShardID
	// Membership is the one that created or removed the replica.
	Membership recovery.Membership
	// History, in a tombstone, has committed membership.
	History recovery.History
}

// registrationVersion adds IsCorrupt, parent and a list of ranges, which only release 838b2c3 fills, to
// FormatVersion. No peer reads a registration.
const registrationVersion = 2

// The bits of a registration's flags. Release 838b2c3 writes only the first.
const (
	flagCorrupt = 1 << iota
	flagMayBeRemoved
	// flagHasDeclaredNodes announces a list of node IDs after the membership.
	flagHasDeclaredNodes
	// flagHasForcedEpoch announces ForcedEpoch after that list.
	flagHasForcedEpoch
	// flagHasClientCommits announces a list of entries after that epoch.
	flagHasClientCommits
)

func (r Registration) Encode() []byte {
	var flags byte
	if r.IsCorrupt {
		flags |= flagCorrupt
	}
	if r.MayBeRemoved {
		flags |= flagMayBeRemoved
	}
	if len(r.DeclaredNodes) > 0 {
		flags |= flagHasDeclaredNodes
	}
	if r.ForcedEpoch != 0 {
		flags |= flagHasForcedEpoch
	}
	if len(r.ClientCommits) > 0 {
		flags |= flagHasClientCommits
	}
	buffer := append(wire.AppendBool(append(appendHistoryPrefix(nil, r.History), registrationVersion), r.IsRemoved), flags)
	buffer = AppendMembership(AppendUvarints(buffer, uint64(r.Parent), 0), r.Membership)
	if flags&flagHasDeclaredNodes != 0 {
		buffer = AppendList(buffer, r.DeclaredNodes, wire.AppendUint64[keyspace.NodeID])
	}
	if flags&flagHasForcedEpoch != 0 {
		buffer = wire.AppendUvarint(buffer, r.ForcedEpoch)
	}
	if flags&flagHasClientCommits != 0 {
		buffer = AppendList(buffer, r.ClientCommits, AppendEntryID)
	}
	return buffer
}

func ReadRegistration(reader *wire.Reader) Registration {
	history, version := readHistoryPrefix(reader)
	record := Registration{IsRemoved: reader.Byte() != 0, History: history}
	var flags byte
	if version == registrationVersion {
		flags = reader.Byte()
		record.IsCorrupt, record.MayBeRemoved, record.Parent = flags&flagCorrupt != 0, flags&flagMayBeRemoved != 0, keyspace.ShardID(reader.Uvarint())
		ReadList(reader, readHeldRange)
	} else if version != FormatVersion {
		reader.Fail()
	}
	record.Membership = ReadMembership(reader)
	if flags&flagHasDeclaredNodes != 0 {
		record.DeclaredNodes = ReadList(reader, readNodeID)
	}
	if flags&flagHasForcedEpoch != 0 {
		record.ForcedEpoch = reader.Uvarint()
	}
	if flags&flagHasClientCommits != 0 {
		record.ClientCommits = ReadList(reader, ReadEntryID)
	}
	return record
}

func readNodeID(reader *wire.Reader) keyspace.NodeID { return keyspace.NodeID(reader.Uint64()) }

func readHeldRange(reader *wire.Reader) recovery.HeldRange {
	return recovery.HeldRange{Range: readRange(reader), Replica: keyspace.ReplicaID(reader.Uvarint())}
}
