package replica

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/recovery"
	"github.com/jorvik-market/jorvik/internal/wire"
)

// formatVersion is the first byte of every stored record.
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
	return membership{Descriptor: ReadDescriptor(reader), Entry: readEntryID(reader), NamedProcess: incarnation(reader.Uint64())}
}

// stateRecord is a store's state record. It is the same on every member, so a
// snapshot carries it unchanged.
type stateRecord struct {
	applied      entryID
	membership   membership
	machineState []byte
}

func (s stateRecord) encode() []byte {
	buffer := append(make([]byte, 0, 256+len(s.machineState)), formatVersion)
	return append(appendMembership(appendEntryID(buffer, s.applied), s.membership), s.machineState...)
}

func readStateRecord(reader *wire.Reader) stateRecord {
	readFormatVersion(reader)
	return stateRecord{readEntryID(reader), readMembership(reader), reader.Rest()}
}

// registration is a replica's metadata in the Raft log. It is durable before
// the store exists, and stays as the tombstone after the store is deleted.
type registration struct {
	isRemoved bool
	// membership is the one that created or removed the replica.
	membership membership
}

func (r registration) encode() []byte {
	return appendMembership(appendBool([]byte{formatVersion}, r.isRemoved), r.membership)
}

func readRegistration(reader *wire.Reader) registration {
	readFormatVersion(reader)
	return registration{reader.Byte() != 0, readMembership(reader)}
}

func encodeAddresses(addresses []keyspace.Address) []byte {
	return appendList([]byte{formatVersion}, addresses, func(buffer []byte, address keyspace.Address) []byte {
		return wire.AppendBytes(buffer, string(address))
	})
}

func readAddresses(reader *wire.Reader) []keyspace.Address {
	readFormatVersion(reader)
	return readList(reader, func(reader *wire.Reader) keyspace.Address { return keyspace.Address(reader.Bytes()) })
}

type commandKind uint8

const (
	commandChangeMembers commandKind = iota
	// commandCheckpoint precedes a split, which then has little left to write.
	commandCheckpoint
	commandSplit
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

func decodeCommand(entry *raftpb.Entry) (command, *raftpb.ConfChange, error) {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return command{}, nil, err
	}
	decoded, err := decode(change.GetContext(), readCommand)
	decoded.membership.Entry = getEntryID(entry)
	return decoded, change, err
}

func getEntryID(entry *raftpb.Entry) entryID {
	return entryID{Index: entry.GetIndex(), Term: entry.GetTerm()}
}
