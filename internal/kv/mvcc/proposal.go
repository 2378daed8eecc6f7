package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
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

// ApplyProposal applies the deferred proposals and then proposal, of any format. It returns the size of its entry.
func (s *State) ApplyProposal(proposal []byte) (entrySize int) {
	s.ApplyDeferred()
	compressed, isCurrent := bytes.CutPrefix(proposal, proposalPrefix)
	entrySize, err := s2.DecodedLen(compressed)
	entry := bufferpool.Get(entrySize)
	defer bufferpool.Put(entry)
	if err == nil {
		_, err = s2.Decode(entry, compressed)
	}
	if err != nil {
		panic(fmt.Sprintf("proposal of %d bytes for range %v: %v", len(proposal), s.keys, err))
	}
	if isCurrent {
		s.Apply(entry)
	} else {
		s.finishEntry(s.applyVersion3(entry))
	}
	return entrySize
}

// DeferProposal is ApplyProposal for a follower, whose state nothing reads. It applies many proposals together,
// so that most locks commit while they are still in the CPU cache. ApplyDeferred must precede any read.
func (s *State) DeferProposal(proposal []byte) {
	if len(s.deferred)+len(proposal) >= maxDeferredSize {
		s.ApplyProposal(proposal)
	} else {
		s.deferred = wire.AppendBytes(bufferpool.Grow(s.deferred, binary.MaxVarintLen32+len(proposal)), proposal)
	}
}

// ApplyDeferred applies what DeferProposal has not.
func (s *State) ApplyDeferred() {
	if len(s.deferred) == 0 {
		return
	}
	deferred := s.deferred
	s.deferred = nil
	for reader := wire.NewReader(deferred); reader.Len() > 0; {
		s.ApplyProposal(reader.Bytes())
	}
	s.deferred = deferred[:0]
}
