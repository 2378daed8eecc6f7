package replica

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// formatVersion is the first byte of a state record and of a command.
const formatVersion = 1

func readFormatVersion(reader *wire.Reader) {
	if reader.Byte() != formatVersion {
		reader.Fail()
	}
}

type membership = recovery.Membership

func appendMembership(buffer []byte, m membership) []byte {
	return wire.AppendUint64(appendEntryID(AppendDescriptor(buffer, m.Descriptor), m.Entry), m.NamedProcess)
}

func readMembership(reader *wire.Reader) membership {
	return membership{Descriptor: ReadDescriptor(reader), Entry: readEntryID(reader), NamedProcess: recovery.ProcessID(reader.Uint64())}
}

// stateRecord is a store's state record. It is the same on every member, so a
// snapshot carries it unchanged.
type stateRecord struct {
	applied      entryID
	membership   membership
	machineState []byte
	// history ends at applied. It is zero in a record of formatVersion.
	history recovery.History
}

// historyVersion starts a state record or a registration that has a history. The record of the earlier version follows that.
const historyVersion = 3

func appendHistoryPrefix(buffer []byte, history recovery.History) []byte {
	if history.GetLast().Index == 0 {
		return buffer
	}
	return appendHistory(append(buffer, historyVersion), history)
}

// readHistoryPrefix also returns the version of the record that follows.
func readHistoryPrefix(reader *wire.Reader) (history recovery.History, version byte) {
	if version = reader.Byte(); version != historyVersion {
		return history, version
	}
	if history = readHistory(reader); history.GetLast().Index == 0 {
		reader.Fail()
	}
	return history, reader.Byte()
}

func (s stateRecord) getHistory() recovery.History {
	if s.history.GetLast() != s.applied {
		return recovery.History{Log: recovery.Log{Start: s.applied}}
	}
	return s.history
}

func (s stateRecord) encode() []byte {
	buffer := append(appendHistoryPrefix(make([]byte, 0, 256+len(s.machineState)), s.history), formatVersion)
	return append(appendMembership(appendEntryID(buffer, s.applied), s.membership), s.machineState...)
}

func readStateRecord(reader *wire.Reader) stateRecord {
	history, version := readHistoryPrefix(reader)
	if version != formatVersion {
		reader.Fail()
	}
	return stateRecord{readEntryID(reader), readMembership(reader), reader.Rest(), history}
}

// registration is a replica's metadata in the Raft log. It is durable before
// the store exists, and stays as the tombstone after the store is deleted.
type registration struct {
	isRemoved bool
	// isCorrupt means that the replica runs again only as the survivor of a recovery, and that its files outlast its removal.
	isCorrupt bool
	// mayBeRemoved is recovery.ReplicaReport.MayBeRemoved.
	mayBeRemoved bool
	// forcedEpoch is that of the last membership that the replica has forced, or zero. No earlier one removes it.
	forcedEpoch uint64
	// declaredNodes is recovery.ReplicaReport.DeclaredNodes. It is replaced, never modified.
	declaredNodes []keyspace.NodeID
	// parent is the shard whose split created the replica, or zero.
	parent keyspace.ShardID
	// membership is the one that created or removed the replica.
	membership membership
	// history, in a tombstone, has committed membership.
	history recovery.History
}

// registrationVersion adds isCorrupt, parent and a list of ranges, which only release 838b2c3 fills, to
// formatVersion. No peer reads a registration.
const registrationVersion = 2

// The bits of a registration's flags. Release 838b2c3 writes only the first.
const (
	flagCorrupt = 1 << iota
	flagMayBeRemoved
	// flagHasDeclaredNodes announces a list of node IDs after the membership.
	flagHasDeclaredNodes
	// flagHasForcedEpoch announces forcedEpoch after that list.
	flagHasForcedEpoch
)

func (r registration) encode() []byte {
	var flags byte
	if r.isCorrupt {
		flags |= flagCorrupt
	}
	if r.mayBeRemoved {
		flags |= flagMayBeRemoved
	}
	if len(r.declaredNodes) > 0 {
		flags |= flagHasDeclaredNodes
	}
	if r.forcedEpoch != 0 {
		flags |= flagHasForcedEpoch
	}
	buffer := append(wire.AppendBool(append(appendHistoryPrefix(nil, r.history), registrationVersion), r.isRemoved), flags)
	buffer = appendMembership(appendUvarints(buffer, uint64(r.parent), 0), r.membership)
	if flags&flagHasDeclaredNodes != 0 {
		buffer = appendList(buffer, r.declaredNodes, wire.AppendUint64[keyspace.NodeID])
	}
	if flags&flagHasForcedEpoch != 0 {
		buffer = wire.AppendUvarint(buffer, r.forcedEpoch)
	}
	return buffer
}

func readRegistration(reader *wire.Reader) registration {
	history, version := readHistoryPrefix(reader)
	record := registration{isRemoved: reader.Byte() != 0, history: history}
	var flags byte
	if version == registrationVersion {
		flags = reader.Byte()
		record.isCorrupt, record.mayBeRemoved, record.parent = flags&flagCorrupt != 0, flags&flagMayBeRemoved != 0, keyspace.ShardID(reader.Uvarint())
		readList(reader, readHeldRange)
	} else if version != formatVersion {
		reader.Fail()
	}
	record.membership = readMembership(reader)
	if flags&flagHasDeclaredNodes != 0 {
		record.declaredNodes = readList(reader, readNodeID)
	}
	if flags&flagHasForcedEpoch != 0 {
		record.forcedEpoch = reader.Uvarint()
	}
	return record
}

func readNodeID(reader *wire.Reader) keyspace.NodeID { return keyspace.NodeID(reader.Uint64()) }

func readHeldRange(reader *wire.Reader) recovery.HeldRange {
	return recovery.HeldRange{Range: readRange(reader), Replica: keyspace.ReplicaID(reader.Uvarint())}
}

type commandKind uint8

const (
	commandChangeMembers commandKind = iota
	// commandCheckpoint precedes a split, which then has little left to write.
	commandCheckpoint
	commandSplit
	// commandForceMembers is written by a survivor, not proposed by a leader (S27).
	commandForceMembers
)

// command is a log entry of this package. It is the Context of a ConfChange, so
// the machine's entries need no prefix and Raft admits one command at a time.
type command struct {
	kind commandKind
	// membership is the group's after the command, without its entry.
	membership membership
	child      keyspace.Descriptor
}

func (c command) encode() []byte {
	return AppendDescriptor(appendMembership([]byte{formatVersion, byte(c.kind)}, c.membership), c.child)
}

func readCommand(reader *wire.Reader) command {
	readFormatVersion(reader)
	return command{commandKind(reader.Byte()), readMembership(reader), ReadDescriptor(reader)}
}

func newConfChange(c command, changeType raftpb.ConfChangeType, member keyspace.ReplicaID) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: &changeType, NodeId: new(uint64(member)), Context: c.encode()}
}

// newJointEntry enters the joint configuration of c's replacement.
func newJointEntry(c command) *raftpb.ConfChangeV2 {
	replacement := c.membership.Replacement
	return &raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Context: c.encode(),
		Changes: []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(replacement.IncomingID))},
			{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(replacement.OutgoingID))},
		},
	}
}

// newJointExit leaves a joint configuration, which removes its outgoing voter.
func newJointExit(c command) *raftpb.ConfChangeV2 { return &raftpb.ConfChangeV2{Context: c.encode()} }

func decodeCommand(entry *raftpb.Entry) (command, *raftpb.ConfChangeV2, error) {
	var encoded interface {
		proto.Message
		raftpb.ConfChangeI
	} = &raftpb.ConfChange{}
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		encoded = &raftpb.ConfChangeV2{}
	}
	if err := proto.Unmarshal(entry.GetData(), encoded); err != nil {
		return command{}, nil, err
	}
	change := encoded.AsV2()
	decoded, err := decode(change.GetContext(), readCommand)
	decoded.membership.Entry = getEntryID(entry)
	return decoded, change, err
}

func getEntryID(entry *raftpb.Entry) entryID {
	return entryID{Index: entry.GetIndex(), Term: entry.GetTerm()}
}
