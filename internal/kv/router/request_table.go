package router

import (
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	// slotBits is the part of a RequestID that indexes the table. The rest counts the
	// uses of the slot, so a late reply matches nothing.
	slotBits = 24
	// blockSize is the number of adjacent slots that a shard takes at a time.
	blockSize = 32
)

// requestTable finds requests by ID without hashing. A shard's requests take consecutive slots, so its replies
// read the table sequentially. A pointer into it is valid until the next add.
type requestTable struct {
	slots      []request
	blocks     []blockCounts
	freeBlocks []uint32
	openCount  int
}

// blockCounts counts the slots of a block that are open, and those whose request has ended. It is free once all have.
type blockCounts struct{ openCount, endedCount uint8 }

// slotCursor is the unused part of the block that a shard fills.
type slotCursor struct {
	next, end uint32
	// reservedEnd, unless zero, is the end of the block that the shard fills next.
	reservedEnd uint32
}

func (t *requestTable) getCount() int { return t.openCount }

func (t *requestTable) add(cursor *slotCursor) *request {
	if cursor.next == cursor.end {
		t.advanceCursor(cursor)
	}
	added := &t.slots[cursor.next]
	const distance = 4
	if ahead := cursor.next + distance; ahead < cursor.end {
		prefetch.Object(&t.slots[ahead])
	} else {
		prefetch.Object(&t.slots[cursor.reservedEnd-blockSize+ahead-cursor.end])
	}
	t.blocks[cursor.next/blockSize].openCount++
	cursor.next++
	t.openCount++
	added.id = (added.id + 1<<slotBits) &^ kv.WaitNotice
	return added
}

// advanceCursor reserves one block ahead, so that its first slots can be prefetched.
func (t *requestTable) advanceCursor(cursor *slotCursor) {
	if cursor.end = cursor.reservedEnd; cursor.end == 0 {
		cursor.end = t.takeBlock()
	}
	cursor.next, cursor.reservedEnd = cursor.end-blockSize, t.takeBlock()
}

// takeBlock returns the end of a free block.
func (t *requestTable) takeBlock() (end uint32) {
	if len(t.freeBlocks) == 0 {
		t.freeBlocks, t.blocks = append(t.freeBlocks, uint32(len(t.blocks))), append(t.blocks, blockCounts{})
		for range blockSize {
			t.slots = append(t.slots, request{id: kv.RequestID(len(t.slots))})
		}
	}
	last := len(t.freeBlocks) - 1
	block := t.freeBlocks[last]
	t.freeBlocks, t.blocks[block].endedCount = t.freeBlocks[:last], 0
	return (block + 1) * blockSize
}

func (t *requestTable) find(id kv.RequestID) *request {
	if slot := int(id % (1 << slotBits)); slot < len(t.slots) && t.slots[slot].id == id && t.slots[slot].handler != nil {
		return &t.slots[slot]
	}
	return nil
}

func (t *requestTable) remove(removed *request) {
	id := removed.id
	*removed = request{}
	removed.id = id
	t.openCount--
	block := uint32(id%(1<<slotBits)) / blockSize
	counts := &t.blocks[block]
	counts.openCount--
	if counts.endedCount++; counts.endedCount == blockSize {
		t.freeBlocks = append(t.freeBlocks, block)
	}
}

// visitOpen yields the open requests. The loop's body may add and remove requests.
func (t *requestTable) visitOpen(yield func(*request) bool) {
	for block := range len(t.blocks) {
		for slot := block * blockSize; slot < (block+1)*blockSize && t.blocks[block].openCount > 0; slot++ {
			if t.slots[slot].handler != nil && !yield(&t.slots[slot]) {
				return
			}
		}
	}
}

func (t *requestTable) prefetchSlot(id kv.RequestID) {
	if slot := int(id % (1 << slotBits)); slot < len(t.slots) {
		prefetch.Object(&t.slots[slot])
	}
}
