package codec

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// memberRole is the last byte of a descriptor's member. Releases up to 09c3f79 write only the first two.
type memberRole byte

const (
	roleVoter memberRole = iota
	roleLearner
	roleIncomingVoter
	roleOutgoingVoter
)

// AppendDescriptor appends the binary form of descriptor.
func AppendDescriptor(buffer []byte, descriptor keyspace.Descriptor) []byte {
	buffer = AppendUvarints(buffer, uint64(descriptor.ID), uint64(descriptor.Range.Start), uint64(descriptor.Range.End),
		descriptor.Epoch, uint64(descriptor.NextReplicaID))
	return AppendList(buffer, descriptor.Replicas, func(buffer []byte, member keyspace.Replica) []byte {
		return appendMember(descriptor.Replacement, buffer, member)
	})
}

// ReadDescriptor reads a field written by AppendDescriptor.
func ReadDescriptor(reader *wire.Reader) keyspace.Descriptor {
	descriptor := keyspace.Descriptor{
		ID:            keyspace.ShardID(reader.Uvarint()),
		Range:         readRange(reader),
		Epoch:         reader.Uvarint(),
		NextReplicaID: keyspace.ReplicaID(reader.Uvarint()),
	}
	var replacement keyspace.Replacement
	descriptor.Replicas = ReadList(reader, func(reader *wire.Reader) keyspace.Replica { return readMember(&replacement, reader) })
	if (replacement.IncomingID == 0) != (replacement.OutgoingID == 0) {
		reader.Fail()
	}
	descriptor.Replacement = replacement
	return descriptor
}

func readRange(reader *wire.Reader) keyspace.Range {
	return keyspace.Range{Start: keyspace.Position(reader.Uvarint()), End: keyspace.Position(reader.Uvarint())}
}

func appendMember(replacement keyspace.Replacement, buffer []byte, member keyspace.Replica) []byte {
	role := roleVoter
	switch {
	case member.IsLearner:
		role = roleLearner
	case !replacement.IsInProgress():
	case member.ID == replacement.IncomingID:
		role = roleIncomingVoter
	case member.ID == replacement.OutgoingID:
		role = roleOutgoingVoter
	}
	buffer = wire.AppendUint64(wire.AppendUvarint(buffer, member.ID), member.NodeID)
	return append(wire.AppendBytes(buffer, string(member.Address)), byte(role))
}

// readMember also records the member in replacement if it is the incoming or the outgoing voter.
func readMember(replacement *keyspace.Replacement, reader *wire.Reader) keyspace.Replica {
	member := keyspace.Replica{
		ID:      keyspace.ReplicaID(reader.Uvarint()),
		NodeID:  keyspace.NodeID(reader.Uint64()),
		Address: keyspace.Address(reader.Bytes()),
	}
	switch memberRole(reader.Byte()) {
	case roleVoter:
	case roleLearner:
		member.IsLearner = true
	case roleIncomingVoter:
		replacement.IncomingID = member.ID
	case roleOutgoingVoter:
		replacement.OutgoingID = member.ID
	default:
		reader.Fail()
	}
	return member
}
