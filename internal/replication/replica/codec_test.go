package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/peer"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/snapshot"
)

func TestDescriptorKeepsItsReplacement(t *testing.T) {
	descriptor := keyspace.Descriptor{ID: 2, Epoch: 3, NextReplicaID: 6, Replacement: keyspace.Replacement{IncomingID: 4, OutgoingID: 2}}
	for id := range keyspace.ReplicaID(5) {
		descriptor.Replicas = append(descriptor.Replicas, keyspace.Replica{ID: id + 1, Address: "a", IsLearner: id == 4})
	}
	decoded, err := codec.Decode(codec.AppendDescriptor(nil, descriptor), codec.ReadDescriptor)
	require.NoError(t, err)
	require.Equal(t, descriptor, decoded)
	state := newConfState(decoded)
	require.Equal(t, [][]uint64{{1, 3, 4}, {1, 2, 3}, {5}}, [][]uint64{state.Voters, state.VotersOutgoing, state.Learners})

	descriptor.Replacement.OutgoingID = 9
	_, err = codec.Decode(codec.AppendDescriptor(nil, descriptor), codec.ReadDescriptor)
	require.Error(t, err, "the descriptor has an incoming voter and no outgoing one")
}

func newAppendMessage() *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(0)), To: new(uint64(0)), Reject: new(true), Context: []byte("context"),
		Term: new(uint64(7)), LogTerm: new(uint64(6)), Index: new(uint64(300)), Commit: new(uint64(299)), RejectHint: new(uint64(5)),
		Entries: []*raftpb.Entry{
			{Type: raftpb.EntryNormal.Enum(), Term: new(uint64(6)), Index: new(uint64(301)), Data: []byte("first")},
			{Type: raftpb.EntryConfChange.Enum(), Term: new(uint64(7)), Index: new(uint64(302)), Data: []byte("last")},
		},
	}
}

func encodeRaftMessage(r route, message *raftpb.Message) []byte {
	return slices.Concat(new(raftEncoder).encode(r, message)...)
}

func TestRaftMessageRoundTripAliasesInput(t *testing.T) {
	expected, expectedRoute := newAppendMessage(), route{shard: 9, from: 1, to: 2}
	encoded := encodeRaftMessage(expectedRoute, expected)
	e, err := codec.Decode(encoded, readEnvelope)
	require.NoError(t, err)
	require.Equal(t, expectedRoute, e.route)
	actual, err := codec.Decode(e.body, readRaftMessage)
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, &actual.Message), "%v", &actual.Message)
	require.Same(t, &encoded[len(encoded)-len("last")], &actual.Entries[1].Data[0])
}

func TestLocalRaftMessagesAreRefused(t *testing.T) {
	for _, messageType := range []raftpb.MessageType{raftpb.MsgHup, raftpb.MsgProp, raftpb.MsgSnap, raftpb.MsgStorageApplyResp} {
		message := newAppendMessage()
		message.Type = &messageType
		e, _ := codec.Decode(encodeRaftMessage(route{}, message), readEnvelope)
		_, err := codec.Decode(e.body, readRaftMessage)
		require.ErrorIs(t, err, wire.ErrMalformed, messageType)
	}
}

// requireRoundTrip checks that whatever data decodes to survives encoding.
func requireRoundTrip[T any](t *testing.T, data []byte, read func(*wire.Reader) T, encode func(T) []byte) {
	expected, err := codec.Decode(data, read)
	if err == nil {
		actual, err := codec.Decode(encode(expected), read)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func toEncoder[T any](appendValue func([]byte, T) []byte) func(T) []byte {
	return func(value T) []byte { return appendValue(nil, value) }
}

func FuzzDecoders(f *testing.F) {
	descriptor := keyspace.Descriptor{ID: 2, Range: keyspace.Range{Start: 1, End: 9}, Epoch: 3, NextReplicaID: 5,
		Replicas: []keyspace.Replica{{ID: 4, NodeID: 77, Address: "node:1", IsLearner: true}}}
	m := membership{Descriptor: descriptor, Entry: entryID{Index: 10, Term: 2}, NamedProcess: 99}
	f.Add(encodeRaftMessage(route{}, newAppendMessage())[peer.HeaderSize+4:])
	f.Add(appendClaim(nil, leaderClaim{route{1, 2, 3}, 4, 5, 6}))
	f.Add(appendRejoinResponse(nil, recovery.RejoinResponse{Sequence: 1, Term: 2, LastEntry: m.Entry, Commit: m.Entry, Membership: m, Pending: []keyspace.Descriptor{descriptor}}))
	f.Add(appendLogChunk(nil, recovery.LogChunk{Token: 1, FirstIndex: 2, Entries: newAppendMessage().Entries}))
	f.Add(snapshot.AppendChunk(nil, snapshot.Chunk{Index: 3, Sequence: 4, Boundary: snapshot.EndsTransfer, Data: []byte("data")}))
	f.Add(snapshot.AppendAck(nil, snapshot.Ack{Transfer: snapshot.TransferID{Term: 1, Attempt: 2}, IsAborted: true, Progress: []byte("progress")}))
	for _, history := range []recovery.History{{}, {Log: recovery.Log{Start: entryID{Index: 1, Term: 1}, TermEnds: []entryID{m.Entry}}, IsTrimmed: true}} {
		f.Add(codec.StateRecord{Applied: m.Entry, Membership: m, MachineState: []byte("state"), History: history}.Encode())
		f.Add(codec.Registration{
			IsRemoved: true, IsCorrupt: true, MayBeRemoved: true, ForcedEpoch: 9, DeclaredNodes: []keyspace.NodeID{5, 1 << 63},
			Parent: 7, Membership: m, History: history,
		}.Encode())
	}
	f.Add(codec.Command{Kind: codec.CommandSplit, Membership: m, Child: descriptor}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = codec.Decode(data, readEnvelope)
		requireRoundTrip(t, data, readRaftMessage, func(m *raftMessage) []byte {
			return encodeRaftMessage(route{}, &m.Message)[peer.HeaderSize+4:]
		})
		requireRoundTrip(t, data, readClaims, func(claims []leaderClaim) (payload []byte) {
			for _, claim := range claims {
				payload = appendClaim(payload, claim)
			}
			return payload
		})
		requireRoundTrip(t, data, readHistoryMetadata, toEncoder(appendHistoryMetadata))
		requireRoundTrip(t, data, readRejoinResponse, toEncoder(appendRejoinResponse))
		requireRoundTrip(t, data, readLogChunk, toEncoder(appendLogChunk))
		requireRoundTrip(t, data, snapshot.ReadChunk, toEncoder(snapshot.AppendChunk))
		requireRoundTrip(t, data, snapshot.ReadAck, toEncoder(snapshot.AppendAck))
		requireRoundTrip(t, data, codec.ReadStateRecord, codec.StateRecord.Encode)
		requireRoundTrip(t, data, codec.ReadRegistration, codec.Registration.Encode)
		requireRoundTrip(t, data, codec.ReadCommand, codec.Command.Encode)
	})
}
