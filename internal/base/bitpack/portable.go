package bitpack

import (
	"encoding/binary"
	"math/bits"
)

// bitMoves gathers the variable bits of a word at its low end in six steps. Step i
// moves the bits in bitMoves[i] down by 2^i.
type bitMoves [6]uint64

func newBitMoves(variableBits uint64) (moves bitMoves) {
	for rank := 0; variableBits != 0; rank, variableBits = rank+1, variableBits&(variableBits-1) {
		index := bits.TrailingZeros64(variableBits)
		for step, distance := 0, index-rank; step < len(moves); step++ {
			if distance>>step&1 != 0 {
				moves[step] |= 1 << index
				index -= 1 << step
			}
		}
	}
	return moves
}

func moveDown(word, moved uint64, distance uint) uint64 { return word&^moved | word&moved>>distance }

func moveUp(word, moved uint64, distance uint) uint64 { return word&^moved | word<<distance&moved }

func (t *Template) packPortably(packed []byte, record *Record) {
	var carry uint64
	for index := range t.windows {
		next, moves := &t.windows[index], &t.moves[index]
		word := record.getWord(next.recordOffset) & next.variableBits
		word = moveDown(moveDown(moveDown(word, moves[0], 1), moves[1], 2), moves[2], 4)
		word = moveDown(moveDown(moveDown(word, moves[3], 8), moves[4], 16), moves[5], 32)
		word = word<<(next.packedShift%8) | carry
		binary.LittleEndian.PutUint64(packed[next.packedOffset:], word)
		carry = word >> (next.carryShift % 64)
	}
}

func (t *Template) unpackPortably(record *Record, packed []byte) {
	for index := range t.windows {
		next, moves := &t.windows[index], &t.moves[index]
		word := binary.LittleEndian.Uint64(packed[next.packedOffset:]) >> (next.packedShift % 8)
		word = moveUp(moveUp(moveUp(word, moves[5], 32), moves[4], 16), moves[3], 8)
		word = moveUp(moveUp(moveUp(word, moves[2], 4), moves[1], 2), moves[0], 1)
		binary.LittleEndian.PutUint64(record[next.recordOffset:], word&next.variableBits|next.pattern)
	}
}

func (m *Matcher) matchPortably(record *Record) int {
	for index, vectors := 0, m.vectors; len(vectors) > 0; index, vectors = index+1, vectors[m.vectorCount:] {
		var difference uint64
		for vectorIndex := range m.vectorCount {
			vector, offset := &vectors[vectorIndex], uint8(vectorIndex*vectorSize)
			difference |= record.getWord(offset)&vector.mask[0] ^ vector.pattern[0]
			difference |= record.getWord(offset+wordSize)&vector.mask[1] ^ vector.pattern[1]
			difference |= record.getWord(offset+2*wordSize)&vector.mask[2] ^ vector.pattern[2]
			difference |= record.getWord(offset+3*wordSize)&vector.mask[3] ^ vector.pattern[3]
		}
		if difference == 0 {
			return index
		}
	}
	return -1
}
