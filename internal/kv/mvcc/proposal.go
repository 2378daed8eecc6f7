package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/klauspost/compress/s2"

	"github.com/jorvik-market/jorvik/internal/base/bufferpool"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// maxDeferredSize is the size of the proposals that a follower applies together, which takes about a millisecond.
const maxDeferredSize = 128 << 10

// proposalPrefix starts a proposal of format 4. Those of earlier formats start with their size, which is not zero.
var proposalPrefix = []byte{0, 4}

// EncodeProposal returns the Raft proposal of an entry, in the memory of buffer. Compression shortens
// what every replica receives and logs (journal/disk-bandwidth.md). It may run on any goroutine.
func EncodeProposal(buffer []byte, entry *Entry) []byte {
	return appendPackedEntry(append(buffer[:0], proposalPrefix...), entry)
}

// applyProposal takes a proposal of any format.
func (s *State) applyProposal(proposal []byte) error {
	packed, isCurrent := bytes.CutPrefix(proposal, proposalPrefix)
	if !isCurrent {
		entry, err := s2.Decode(nil, proposal)
		if err != nil {
			return err
		}
		return s.applyVersion3(entry)
	}
	var unpacker entryUnpacker
	defer unpacker.close()
	if err := unpacker.open(packed); err != nil {
		return err
	}
	for unpacker.hasLock() {
		if err := unpacker.readLock(s.locks.addWithArena(unpacker.readSlot())); err != nil {
			return err
		}
	}
	return s.applyEffects(unpacker.effects)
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
