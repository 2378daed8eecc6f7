package snapshot

import (
	"bytes"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
)

// maxWindow is the most chunks that are sent and not yet written.
const maxWindow = flow.MaxTransferWindow

// Sender numbers the chunks of one transfer, and keeps them until they are acknowledged.
type Sender struct {
	id TransferID
	// unacknowledged holds the chunks from acknowledgedCount on. The last chunk of the transfer
	// is never acknowledged, so repeating it repeats the receiver's acknowledgement through Raft.
	unacknowledged    []sentChunk
	acknowledgedCount uint64
	window            flow.TransferWindow
	isRoundOpen       bool
	// isRoundDue holds from the acknowledgement of a round, which has progress, until the next one starts.
	isRoundDue bool
	progress   []byte
	// progressTime is that of the last new chunk or acknowledgement, and repeatTime that of the last repeated chunk.
	progressTime, repeatTime time.Duration
}

type sentChunk struct {
	Chunk
	sendTime time.Duration
}

// StartTransfer returns a Sender and its first chunk, which asks for the receiver's files.
// index is that of the present checkpoint.
func StartTransfer(now time.Duration, id TransferID, index uint64) (*Sender, Chunk) {
	s := &Sender{id: id}
	return s, s.AddChunk(now, index, EndsRound, nil)
}

// GetID returns the transfer's ID.
func (s *Sender) GetID() TransferID { return s.id }

// IsRoundDue reports that the receiver waits for the next round.
func (s *Sender) IsRoundDue() bool { return s.isRoundDue }

// StartRound returns the argument of storage.Store.ExportSegments for the round that is due.
func (s *Sender) StartRound(now time.Duration) (progress []byte) {
	progress, s.progress = s.progress, nil
	s.isRoundOpen, s.isRoundDue, s.progressTime = true, false, now
	return progress
}

// NeedsChunk reports that the round has more chunks, and that the window has room for one.
func (s *Sender) NeedsChunk() bool {
	return s.isRoundOpen && len(s.unacknowledged) < s.window.GetSize()
}

// AddChunk returns the next chunk, which the caller sends.
func (s *Sender) AddChunk(now time.Duration, index uint64, boundary Boundary, data []byte) Chunk {
	chunk := Chunk{s.id, index, s.acknowledgedCount + uint64(len(s.unacknowledged)), boundary, data}
	s.unacknowledged = append(s.unacknowledged, sentChunk{chunk, now})
	s.isRoundOpen, s.progressTime = boundary == EndsNothing, now
	return chunk
}

// RecordAck takes an acknowledgement of this transfer that is not aborted.
func (s *Sender) RecordAck(now time.Duration, ack Ack) {
	for len(s.unacknowledged) > 0 && s.acknowledgedCount < ack.ChunkCount && s.unacknowledged[0].Boundary != EndsTransfer {
		// The round trip of an empty chunk says nothing of the link's bandwidth.
		first := s.unacknowledged[0]
		if first.sendTime > s.repeatTime && len(first.Data) > 0 {
			s.window.RecordRoundTrip(now - first.sendTime)
		}
		if first.Boundary == EndsRound {
			s.isRoundDue, s.progress = true, bytes.Clone(ack.Progress)
		}
		s.unacknowledged[0], s.unacknowledged = sentChunk{}, s.unacknowledged[1:]
		s.acknowledgedCount, s.progressTime = s.acknowledgedCount+1, now
	}
}

// GetIdleTime returns the time since the transfer last made progress.
func (s *Sender) GetIdleTime(now time.Duration) time.Duration { return now - s.progressTime }

// TakeOverdueChunks returns the chunks to send again, if their acknowledgement has timed out.
func (s *Sender) TakeOverdueChunks(now time.Duration) (chunks []Chunk) {
	if len(s.unacknowledged) == 0 || now-max(s.progressTime, s.repeatTime) <= s.window.GetTimeout() {
		return nil
	}
	s.window.RecordTimeout()
	s.repeatTime = now
	for _, sent := range s.unacknowledged {
		chunks = append(chunks, sent.Chunk)
	}
	return chunks
}
