package mvcc

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	slotsPerPage = 64
	// maxSparePages bounds the memory that a table keeps after a burst.
	maxSparePages = 256
	maxArenaSize  = 16 << 10
)

// slotTable holds a shard's locks by slot, in pages of consecutive slots. A batch's locks are
// therefore adjacent in memory, and the address of one follows from its slot without a cache miss.
type slotTable[T any] struct {
	// pages holds those with a lock, by ascending slot.
	pages []slotPage[T]
	// lastIndex is the page that was used last.
	lastIndex  int
	sparePages []*pageMemory[T]
}

type slotPage[T any] struct {
	firstSlot kv.LockSlot
	usedMask  uint64
	memory    *pageMemory[T]
}

type pageMemory[T any] struct {
	arena    pageArena
	_        [32]byte // With the allocator's header, this aligns the elements with the cache lines.
	elements [slotsPerPage]T
	// tags lets a search skip elements without reading them.
	tags [slotsPerPage]uint32
}

// pageArena holds bytes of a page's elements. It is emptied when the page is reused.
type pageArena []byte

// clone returns a copy of data. If the arena must grow, the earlier copies keep its former memory.
func (a *pageArena) clone(data []byte) []byte {
	if len(*a)+len(data) > cap(*a) {
		*a = make([]byte, 0, max(len(data), min(max(2*cap(*a), slotsPerPage*len(data)), maxArenaSize)))
	}
	*a = append(*a, data...)
	return (*a)[len(*a)-len(data):]
}

func getSlotBit(slot kv.LockSlot) uint64 { return 1 << (slot % slotsPerPage) }

// findPage returns the page of slot, or nil. It sets lastIndex to where that page is or belongs.
func (t *slotTable[T]) findPage(slot kv.LockSlot) *slotPage[T] {
	firstSlot := slot - slot%slotsPerPage
	if t.lastIndex < len(t.pages) && t.pages[t.lastIndex].firstSlot == firstSlot {
		return &t.pages[t.lastIndex]
	}
	return t.searchPage(firstSlot)
}

func (t *slotTable[T]) searchPage(firstSlot kv.LockSlot) *slotPage[T] {
	// The newest pages are usually all present, which gives the index without a search.
	if last := len(t.pages) - 1; last >= 0 {
		t.lastIndex = last - int((t.pages[last].firstSlot-firstSlot)/slotsPerPage)
		if uint(t.lastIndex) <= uint(last) && t.pages[t.lastIndex].firstSlot == firstSlot {
			return &t.pages[t.lastIndex]
		}
	}
	var isFound bool
	t.lastIndex, isFound = slices.BinarySearchFunc(t.pages, firstSlot, func(page slotPage[T], slot kv.LockSlot) int {
		return cmp.Compare(page.firstSlot, slot)
	})
	if !isFound {
		return nil
	}
	return &t.pages[t.lastIndex]
}

// find returns the element in slot, or nil. It does not read the element.
func (t *slotTable[T]) find(slot kv.LockSlot) *T {
	if page := t.findPage(slot); page != nil && page.usedMask&getSlotBit(slot) != 0 {
		return &page.memory.elements[slot%slotsPerPage]
	}
	return nil
}

// add occupies slot, and returns its element, which has arbitrary contents.
func (t *slotTable[T]) add(slot kv.LockSlot) *T {
	element, _ := t.addWithArena(slot)
	return element
}

// addWithArena also returns memory that is valid as long as the element.
func (t *slotTable[T]) addWithArena(slot kv.LockSlot) (*T, *pageArena) {
	page := t.findPage(slot)
	if page == nil {
		added := slotPage[T]{firstSlot: slot - slot%slotsPerPage}
		if last := len(t.sparePages) - 1; last >= 0 {
			added.memory, t.sparePages = t.sparePages[last], t.sparePages[:last]
			prefetch.Object(added.memory)
			added.memory.arena = added.memory.arena[:0]
		} else {
			added.memory = new(pageMemory[T])
		}
		t.pages = slices.Insert(t.pages, t.lastIndex, added)
		page = &t.pages[t.lastIndex]
	}
	if page.usedMask&getSlotBit(slot) != 0 {
		panic(fmt.Sprintf("lock slot %d is already in use", slot))
	}
	page.usedMask |= getSlotBit(slot)
	return &page.memory.elements[slot%slotsPerPage], &page.memory.arena
}

// remove empties slot, and returns its element, which is valid until the next add.
func (t *slotTable[T]) remove(slot kv.LockSlot) *T {
	page := t.findPage(slot)
	if page == nil || page.usedMask&getSlotBit(slot) == 0 {
		panic(fmt.Sprintf("lock slot %d is empty", slot))
	}
	memory := page.memory
	if page.usedMask &^= getSlotBit(slot); page.usedMask == 0 {
		if t.pages = slices.Delete(t.pages, t.lastIndex, t.lastIndex+1); len(t.sparePages) < maxSparePages {
			t.sparePages = append(t.sparePages, memory)
		}
	}
	return &memory.elements[slot%slotsPerPage]
}

// dropSparePages releases the unused pages, whose former locks keep their messages in memory.
func (t *slotTable[T]) dropSparePages() { t.sparePages = nil }

// setTag must follow the add of slot.
func (t *slotTable[T]) setTag(slot kv.LockSlot, tag uint32) {
	t.findPage(slot).memory.tags[slot%slotsPerPage] = tag
}

// all returns the elements by ascending slot. The table must not change meanwhile.
func (t *slotTable[T]) all() iter.Seq2[kv.LockSlot, *T] { return t.selectByTag(0, math.MaxUint32) }

// selectByTag is all for the elements whose tags are from firstTag to lastTag.
func (t *slotTable[T]) selectByTag(firstTag, lastTag uint32) iter.Seq2[kv.LockSlot, *T] {
	return func(yield func(kv.LockSlot, *T) bool) {
		for _, page := range t.pages {
			for rest := page.usedMask; rest != 0; rest &= rest - 1 {
				offset := bits.TrailingZeros64(rest) % slotsPerPage
				if page.memory.tags[offset]-firstTag <= lastTag-firstTag && !yield(page.firstSlot+kv.LockSlot(offset), &page.memory.elements[offset]) {
					return
				}
			}
		}
	}
}
