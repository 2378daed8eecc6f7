package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

func appendRejoinResponse(buffer []byte, response recovery.RejoinResponse) []byte {
	buffer = codec.AppendUvarints(buffer, response.Sequence, response.Term)
	buffer = codec.AppendEntryID(codec.AppendEntryID(codec.AppendEntryID(buffer, response.LastEntry), response.Commit), response.MatchEntry)
	return codec.AppendList(codec.AppendMembership(buffer, response.Membership), response.Pending, codec.AppendDescriptor)
}

func readRejoinResponse(reader *wire.Reader) recovery.RejoinResponse {
	return recovery.RejoinResponse{
		Sequence: reader.Uvarint(), Term: reader.Uvarint(),
		LastEntry: codec.ReadEntryID(reader), Commit: codec.ReadEntryID(reader), MatchEntry: codec.ReadEntryID(reader),
		Membership: codec.ReadMembership(reader), Pending: codec.ReadList(reader, codec.ReadDescriptor),
	}
}

// logChunk is a part of the log of the damaged replica that has been stopped with token.
type logChunk struct {
	token, firstIndex uint64
	entries           []*raftpb.Entry
}

func appendLogChunk(buffer []byte, chunk logChunk) []byte {
	return appendEntries(codec.AppendUvarints(buffer, chunk.token, chunk.firstIndex), chunk.entries)
}

func readLogChunk(reader *wire.Reader) logChunk {
	chunk := logChunk{token: reader.Uvarint(), firstIndex: reader.Uvarint()}
	chunk.entries = readEntries(reader, chunk.firstIndex)
	return chunk
}
