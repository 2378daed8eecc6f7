package replica

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/wire"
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
		Range:         keyspace.Range{Start: keyspace.Position(reader.Uvarint()), End: keyspace.Position(reader.Uvarint())},
		Epoch:         reader.Uvarint(),
		NextReplicaID: keyspace.ReplicaID(reader.Uvarint()),
		Replicas:      readList(reader, readMember),
	}
}

func appendMember(buffer []byte, member keyspace.Replica) []byte {
	buffer = wire.AppendUint64(wire.AppendUvarint(buffer, member.ID), member.NodeID)
	return appendBool(wire.AppendBytes(buffer, string(member.Address)), member.IsLearner)
}

func readMember(reader *wire.Reader) keyspace.Replica {
	return keyspace.Replica{
		ID:        keyspace.ReplicaID(reader.Uvarint()),
		NodeID:    keyspace.NodeID(reader.Uint64()),
		Address:   keyspace.Address(reader.Bytes()),
		IsLearner: reader.Byte() != 0,
	}
}

func findMember(descriptor keyspace.Descriptor, matches func(keyspace.Replica) bool) (keyspace.Replica, bool) {
	if index := slices.IndexFunc(descriptor.Replicas, matches); index >= 0 {
		return descriptor.Replicas[index], true
	}
	return keyspace.Replica{}, false
}

func findMemberByID(descriptor keyspace.Descriptor, id keyspace.ReplicaID) (keyspace.Replica, bool) {
	return findMember(descriptor, func(member keyspace.Replica) bool { return member.ID == id })
}

func findMemberByNode(descriptor keyspace.Descriptor, node keyspace.NodeID) (keyspace.Replica, bool) {
	return findMember(descriptor, func(member keyspace.Replica) bool { return member.NodeID == node })
}

// hasRemoved reports whether descriptor is newer than the removal of replica id.
func hasRemoved(descriptor keyspace.Descriptor, id keyspace.ReplicaID) bool {
	_, isMember := findMemberByID(descriptor, id)
	return !isMember && id < descriptor.NextReplicaID
}

func listVoters(descriptor keyspace.Descriptor) []keyspace.Replica {
	return slices.DeleteFunc(slices.Clone(descriptor.Replicas), func(member keyspace.Replica) bool { return member.IsLearner })
}

// hasQuorum reports whether a majority of the descriptor's voters satisfy isCounted.
func hasQuorum(descriptor keyspace.Descriptor, isCounted func(keyspace.Replica) bool) bool {
	margin := 0
	for _, member := range descriptor.Replicas {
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
