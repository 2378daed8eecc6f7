package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/jorvik-market/jorvik/internal/base/bufferpool"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// maxDeferredSize is the size of the proposals that a follower applies together, which takes about a millisecond.
const maxDeferredSize = 128 << 10

// proposalPrefix starts a proposal of format 4. Those of earlier formats start with their size, which is not zero.
var proposalPrefix = []byte{0, 4}

// EncodeProposal returns the Raft proposal of an entry, in the memory of buffer. Compression shortens
// what every replica receives and logs (journal/disk-bandwidth.md).
func EncodeProposal(buffer, entry []byte) []byte {
	buffer = slices.Grow(append(buffer[:0], proposalPrefix...), s2.MaxEncodedLen(len(entry)))
	return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], entry))]
}

// applyProposal takes a proposal of any format.
func (s *State) applyProposal(proposal []byte) error {
	compressed, isCurrent := bytes.CutPrefix(proposal, proposalPrefix)
	entrySize, err := s2.DecodedLen(compressed)
	if err != nil {
		return err
	}
	entry := bufferpool.Get(entrySize)
	defer bufferpool.Put(entry)
	if _, err := s2.Decode(entry, compressed); err != nil {
		return err
	}
	if isCurrent {
		return s.applyEntry(entry)
	}
	return s.applyVersion3(entry)
}

// DeferProposal is for a follower, whose state nothing reads. It applies many proposals together, so that
// most locks commit while they are still in the CPU cache. ApplyDeferred must precede any read.
func (s *State) DeferProposal(proposal []byte) {
	s.deferred = wire.AppendBytes(bufferpool.Grow(s.deferred, binary.MaxVarintLen32+len(proposal)), proposal)
	if len(s.deferred) >= maxDeferredSize {
		s.ApplyDeferred()
	}
}

// ApplyDeferred applies what DeferProposal has not.
func (s *State) ApplyDeferred() {
	for reader := wire.NewReader(s.deferred); reader.Len() > 0; {
		s.finishEntry(s.applyProposal(reader.Bytes()))
	}
	s.deferred = s.deferred[:0]
	s.flushQueued()
}
