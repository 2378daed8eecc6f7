package replica

import (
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

func appendLogChunk(buffer []byte, chunk recovery.LogChunk) []byte {
	return appendEntries(codec.AppendUvarints(buffer, chunk.Token, chunk.FirstIndex), chunk.Entries)
}

func readLogChunk(reader *wire.Reader) recovery.LogChunk {
	chunk := recovery.LogChunk{Token: reader.Uvarint(), FirstIndex: reader.Uvarint()}
	chunk.Entries = readEntries(reader, chunk.FirstIndex)
	return chunk
}
