package snapshot

import "github.com/jorvik-market/jorvik/internal/base/wire"

// TransferID orders the transfers of a group: by the sender's term, then by attempt.
type TransferID struct {
	Term, Attempt uint64
}

// IsAfter reports whether t has started later than other.
func (t TransferID) IsAfter(other TransferID) bool {
	return t.Term > other.Term || t.Term == other.Term && t.Attempt > other.Attempt
}

func appendTransferID(buffer []byte, t TransferID) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(buffer, t.Term), t.Attempt)
}

func readTransferID(reader *wire.Reader) TransferID {
	return TransferID{reader.Uvarint(), reader.Uvarint()}
}

// Boundary says what a chunk ends.
type Boundary uint8

// The boundaries of a chunk.
const (
	EndsNothing Boundary = iota
	// EndsRound ends any round but the last.
	EndsRound
	EndsTransfer
)

// Chunk is one piece of an exported store.
type Chunk struct {
	Transfer TransferID
	// Index is the applied index of the exported checkpoint.
	Index    uint64
	Sequence uint64
	Boundary Boundary
	Data     []byte
}

// AppendChunk appends the encoding of c.
func AppendChunk(buffer []byte, c Chunk) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(appendTransferID(buffer, c.Transfer), c.Index), c.Sequence)
	return append(append(buffer, byte(c.Boundary)), c.Data...)
}

// ReadChunk returns a chunk whose Data aliases the input.
func ReadChunk(reader *wire.Reader) Chunk {
	c := Chunk{readTransferID(reader), reader.Uvarint(), reader.Uvarint(), Boundary(reader.Byte()), reader.Rest()}
	if c.Boundary > EndsTransfer {
		reader.Fail()
	}
	return c
}

// Ack reports the number of chunks written, or that the receiver has given up.
type Ack struct {
	Transfer   TransferID
	ChunkCount uint64
	IsAborted  bool
	// Progress is the result of storage.Importer.Restart if the last chunk written has ended a round.
	Progress []byte
}

// AppendAck appends the encoding of a.
func AppendAck(buffer []byte, a Ack) []byte {
	buffer = wire.AppendUvarint(appendTransferID(buffer, a.Transfer), a.ChunkCount)
	return append(wire.AppendBool(buffer, a.IsAborted), a.Progress...)
}

// ReadAck returns an acknowledgement whose Progress aliases the input.
func ReadAck(reader *wire.Reader) Ack {
	return Ack{readTransferID(reader), reader.Uvarint(), reader.Byte() != 0, reader.Rest()}
}
