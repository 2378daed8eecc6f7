package replica

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// AppendDescriptor appends the binary form of descriptor.
func AppendDescriptor(buffer []byte, descriptor keyspace.Descriptor) []byte {
	buffer = appendUvarints(buffer, uint64(descriptor.ID), uint64(descriptor.Range.Start), uint64(descriptor.Range.End),
		descriptor.Epoch, uint64(descriptor.NextReplicaID))
	return appendList(buffer, descriptor.Replicas, appendMember)
}

// ReadDescriptor reads a field written by AppendDescriptor.
func ReadDescriptor(reader *wire.Reader) keyspace.Descriptor {
	return keyspace.Descriptor{
		ID:            keyspace.ShardID(reader.Uvarint()),
		Range:         readRange(reader),
		Epoch:         reader.Uvarint(),
		NextReplicaID: keyspace.ReplicaID(reader.Uvarint()),
		Replicas:      readList(reader, readMember),
	}
}

func readRange(reader *wire.Reader) keyspace.Range {
	return keyspace.Range{Start: keyspace.Position(reader.Uvarint()), End: keyspace.Position(reader.Uvarint())}
}

func appendMember(buffer []byte, member keyspace.Replica) []byte {
	buffer = wire.AppendUint64(wire.AppendUvarint(buffer, member.ID), member.NodeID)
	return wire.AppendBool(wire.AppendBytes(buffer, string(member.Address)), member.IsLearner)
}

func readMember(reader *wire.Reader) keyspace.Replica {
	return keyspace.Replica{
		ID:        keyspace.ReplicaID(reader.Uvarint()),
		NodeID:    keyspace.NodeID(reader.Uint64()),
		Address:   keyspace.Address(reader.Bytes()),
		IsLearner: reader.Byte() != 0,
	}
}
