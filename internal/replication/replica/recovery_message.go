package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

func appendRejoinResponse(buffer []byte, response recovery.RejoinResponse) []byte {
	buffer = appendUvarints(buffer, response.Sequence, response.Term)
	buffer = appendEntryID(appendEntryID(appendEntryID(buffer, response.LastEntry), response.Commit), response.MatchEntry)
	return appendList(appendMembership(buffer, response.Membership), response.Pending, AppendDescriptor)
}

func readRejoinResponse(reader *wire.Reader) recovery.RejoinResponse {
	return recovery.RejoinResponse{
		Sequence: reader.Uvarint(), Term: reader.Uvarint(),
		LastEntry: readEntryID(reader), Commit: readEntryID(reader), MatchEntry: readEntryID(reader),
		Membership: readMembership(reader), Pending: readList(reader, ReadDescriptor),
	}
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
