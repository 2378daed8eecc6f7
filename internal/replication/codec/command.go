package codec

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

type commandKind uint8

const (
	CommandChangeMembers commandKind = iota
	// CommandCheckpoint precedes a split, which then has little left to write.
	CommandCheckpoint
	CommandSplit
	// CommandForceMembers is written by a survivor, not proposed by a leader (S27).
	CommandForceMembers
)

// Command is a log entry of this package. It is the Context of a ConfChange, so
// the machine's entries need no prefix and Raft admits one command at a time.
type Command struct {
	Kind commandKind
	// Membership is the group's after the command, without its entry.
	Membership recovery.Membership
	Child      keyspace.Descriptor
}

func (c Command) Encode() []byte {
	return AppendDescriptor(AppendMembership([]byte{FormatVersion, byte(c.Kind)}, c.Membership), c.Child)
}

func ReadCommand(reader *wire.Reader) Command {
	readFormatVersion(reader)
	return Command{commandKind(reader.Byte()), ReadMembership(reader), ReadDescriptor(reader)}
}

func NewConfChange(c Command, changeType raftpb.ConfChangeType, member keyspace.ReplicaID) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: &changeType, NodeId: new(uint64(member)), Context: c.Encode()}
}

// NewJointEntry enters the joint configuration of c's replacement.
func NewJointEntry(c Command) *raftpb.ConfChangeV2 {
	replacement := c.Membership.Replacement
	return &raftpb.ConfChangeV2{
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Context: c.Encode(),
		Changes: []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(replacement.IncomingID))},
			{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(replacement.OutgoingID))},
		},
	}
}

// NewJointExit leaves a joint configuration, which removes its outgoing voter.
func NewJointExit(c Command) *raftpb.ConfChangeV2 { return &raftpb.ConfChangeV2{Context: c.Encode()} }

func DecodeCommand(entry *raftpb.Entry) (Command, *raftpb.ConfChangeV2, error) {
	var encoded interface {
		proto.Message
		raftpb.ConfChangeI
	} = &raftpb.ConfChange{}
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		encoded = &raftpb.ConfChangeV2{}
	}
	if err := proto.Unmarshal(entry.GetData(), encoded); err != nil {
		return Command{}, nil, err
	}
	change := encoded.AsV2()
	decoded, err := Decode(change.GetContext(), ReadCommand)
	decoded.Membership.Entry = GetEntryID(entry)
	return decoded, change, err
}

func GetEntryID(entry *raftpb.Entry) raftlog.EntryID {
	return raftlog.EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()}
}
