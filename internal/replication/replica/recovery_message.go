package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// acceptsCommitFlag is a bit of the encoded sequence. Release 71cff9e refuses a
// request with a further field, but echoes any sequence.
const acceptsCommitFlag = 1 << 62

// rejoinRequest asks a peer for its Raft state (S15). The sequence orders the responses.
type rejoinRequest struct {
	sequence uint64
	// acceptsCommit asks for kindRejoinResponse.
	acceptsCommit bool
}

func appendRejoinRequest(buffer []byte, request rejoinRequest) []byte {
	if request.acceptsCommit {
		request.sequence |= acceptsCommitFlag
	}
	return wire.AppendUvarint(buffer, request.sequence)
}

func readRejoinRequest(reader *wire.Reader) rejoinRequest {
	encoded := reader.Uvarint()
	return rejoinRequest{encoded &^ acceptsCommitFlag, encoded&acceptsCommitFlag != 0}
}

func appendRejoinResponseV1(buffer []byte, response recovery.RejoinResponse) []byte {
	buffer = appendEntryID(appendEntryID(appendUvarints(buffer, response.Sequence, response.Term), response.LastEntry), response.MatchEntry)
	return appendList(appendMembership(buffer, response.Membership), response.Pending, AppendDescriptor)
}

func readRejoinResponseV1(reader *wire.Reader) recovery.RejoinResponse {
	return recovery.RejoinResponse{
		Sequence: readRejoinRequest(reader).sequence, Term: reader.Uvarint(), LastEntry: readEntryID(reader), MatchEntry: readEntryID(reader),
		Membership: readMembership(reader), Pending: readList(reader, ReadDescriptor),
	}
}

func appendRejoinResponse(buffer []byte, response recovery.RejoinResponse) []byte {
	return appendEntryID(appendRejoinResponseV1(buffer, response), response.Commit)
}

func readRejoinResponse(reader *wire.Reader) recovery.RejoinResponse {
	response := readRejoinResponseV1(reader)
	response.Commit = readEntryID(reader)
	return response
}

// logChunk is a part of the log of the damaged replica that has been stopped with token.
type logChunk struct {
	token, firstIndex uint64
	entries           []*raftpb.Entry
}

func appendLogChunk(buffer []byte, chunk logChunk) []byte {
	return appendEntries(appendUvarints(buffer, chunk.token, chunk.firstIndex), chunk.entries)
}

func readLogChunk(reader *wire.Reader) logChunk {
	chunk := logChunk{token: reader.Uvarint(), firstIndex: reader.Uvarint()}
	chunk.entries = readEntries(reader, chunk.firstIndex)
	return chunk
}
