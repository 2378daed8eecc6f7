package mvcc

import (
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	slotsPerPage = 64
	// maxSparePages bounds the memory that a table keeps after a burst.
	maxSparePages  = 256
	maxArenaSize   = 16 << 10
	indexHintCount = 256
)

// slotTable holds a shard's locks by slot, in pages of consecutive slots. A batch's locks are
// therefore adjacent in memory, and the address of one follows from its slot without a cache miss.
type slotTable[T any] struct {
	// pages ascend by slot. emptyCount of them have no lock and no memory. They stay until they
	// are the majority, so that the others seldom change their indexes.
	pages      []slotPage[T]
	emptyCount int
	// indexHints has, by the low bits of a page's number, the index where such a page was last found.
	indexHints [indexHintCount]uint32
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

// allocate returns size bytes with arbitrary contents. If the arena must grow, earlier results keep its former memory.
func (a *pageArena) allocate(size int) []byte {
	if len(*a)+size > cap(*a) {
		*a = make([]byte, 0, max(size, min(max(2*cap(*a), slotsPerPage*size), maxArenaSize)))
	}
	*a = (*a)[:len(*a)+size]
	return (*a)[len(*a)-size:]
}

func getSlotBit(slot kv.LockSlot) uint64 { return 1 << (slot % slotsPerPage) }

// findPage returns the page of slot, or nil.
func (t *slotTable[T]) findPage(slot kv.LockSlot) *slotPage[T] {
	index := uint(t.indexHints[slot/slotsPerPage%indexHintCount])
	if index < uint(len(t.pages)) && t.pages[index].firstSlot^slot < slotsPerPage {
		return &t.pages[index]
	}
	page, _ := t.searchPage(slot)
	return page
}

// searchPage is findPage without a hint. It also returns the index where the page is or belongs.
func (t *slotTable[T]) searchPage(slot kv.LockSlot) (page *slotPage[T], index int) {
	firstSlot, index := slot-slot%slotsPerPage, len(t.pages)
	if index > 0 && t.pages[index-1].firstSlot >= firstSlot {
		index = sort.Search(index, func(i int) bool { return t.pages[i].firstSlot >= firstSlot })
	}
	t.indexHints[slot/slotsPerPage%indexHintCount] = uint32(index)
	if index == len(t.pages) || t.pages[index].firstSlot != firstSlot {
		return nil, index
	}
	return &t.pages[index], index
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
		_, index := t.searchPage(slot)
		t.pages = slices.Insert(t.pages, index, slotPage[T]{firstSlot: slot - slot%slotsPerPage})
		page = &t.pages[index]
		t.emptyCount++
	}
	if page.usedMask == 0 {
		page.memory = t.takePageMemory()
		t.emptyCount--
	}
	if page.usedMask&getSlotBit(slot) != 0 {
		panic(fmt.Sprintf("lock slot %d is already in use", slot))
	}
	page.usedMask |= getSlotBit(slot)
	return &page.memory.elements[slot%slotsPerPage], &page.memory.arena
}

func (t *slotTable[T]) takePageMemory() (memory *pageMemory[T]) {
	last := len(t.sparePages) - 1
	if last < 0 {
		return new(pageMemory[T])
	}
	memory, t.sparePages = t.sparePages[last], t.sparePages[:last]
	prefetch.Object(memory)
	memory.arena = memory.arena[:0]
	return memory
}

// remove empties slot, and returns its element, which is valid until the next add.
func (t *slotTable[T]) remove(slot kv.LockSlot) *T {
	page := t.findPage(slot)
	if page == nil || page.usedMask&getSlotBit(slot) == 0 {
		panic(fmt.Sprintf("lock slot %d is empty", slot))
	}
	memory := page.memory
	if page.usedMask &^= getSlotBit(slot); page.usedMask == 0 {
		t.releasePage(page)
	}
	return &memory.elements[slot%slotsPerPage]
}

func (t *slotTable[T]) releasePage(page *slotPage[T]) {
	if len(t.sparePages) < maxSparePages {
		t.sparePages = append(t.sparePages, page.memory)
	}
	page.memory = nil
	if t.emptyCount++; 2*t.emptyCount > len(t.pages) {
		t.pages, t.emptyCount = slices.DeleteFunc(t.pages, func(page slotPage[T]) bool { return page.usedMask == 0 }), 0
		for index, kept := range t.pages {
			t.indexHints[kept.firstSlot/slotsPerPage%indexHintCount] = uint32(index)
		}
	}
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
