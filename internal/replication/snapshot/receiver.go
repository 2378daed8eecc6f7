package snapshot

// Receiver puts the chunks of one transfer in order.
type Receiver struct {
	id TransferID
	// early holds the chunks that have arrived before chunk number queuedCount.
	early                     map[uint64]Chunk
	queuedCount, writtenCount uint64
	// progress is Ack.Progress.
	progress []byte
}

// NewReceiver returns the Receiver of a transfer whose first chunk has arrived.
func NewReceiver(id TransferID) *Receiver { return &Receiver{id: id, early: map[uint64]Chunk{}} }

// GetID returns the transfer's ID.
func (r *Receiver) GetID() TransferID { return r.id }

// AcceptChunk returns the chunks that can now be written, in order. If isRepeated, the caller sends BuildAck.
func (r *Receiver) AcceptChunk(chunk Chunk) (writable []Chunk, isRepeated bool) {
	if chunk.Sequence < r.queuedCount {
		return nil, true
	}
	if chunk.Sequence < r.writtenCount+maxWindow {
		r.early[chunk.Sequence] = chunk
	}
	for next, exists := r.early[r.queuedCount]; exists; next, exists = r.early[r.queuedCount] {
		delete(r.early, r.queuedCount)
		writable, r.queuedCount = append(writable, next), r.queuedCount+1
	}
	return writable, false
}

// RecordWrite takes the write of the next chunk. progress is nil unless that has ended a round.
func (r *Receiver) RecordWrite(progress []byte) {
	r.writtenCount, r.progress = r.writtenCount+1, progress
}

// BuildAck returns the acknowledgement of the chunks that have been written.
func (r *Receiver) BuildAck() Ack {
	return Ack{Transfer: r.id, ChunkCount: r.writtenCount, Progress: r.progress}
}
