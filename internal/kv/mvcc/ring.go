package mvcc

import "math/bits"

const ringPageSize = 64

// ring hands out elements in the order of their addresses, page after page, and then starts again with
// the oldest page. A batch's rows and locks are thus adjacent, and the CPU prefetches them by itself.
type ring[T any] struct {
	pages []*[ringPageSize]T
	// nextPages links the pages into a cycle.
	nextPages   []uint32
	currentPage uint32
	// freeMask has a bit for each element of the current page that may be handed out.
	freeMask uint64
}

// ringIndex identifies an element of a ring.
type ringIndex uint32

func (r *ring[T]) get(index ringIndex) *T { return &r.pages[index/ringPageSize][index%ringPageSize] }

func (r *ring[T]) isPageExhausted() bool { return r.freeMask == 0 }

// allocate returns an element of the current page, which must not be exhausted. It keeps its former contents.
func (r *ring[T]) allocate() (ringIndex, *T) {
	offset := uint32(bits.TrailingZeros64(r.freeMask)) % ringPageSize
	r.freeMask &= r.freeMask - 1
	return ringIndex(r.currentPage*ringPageSize + offset), &r.pages[r.currentPage][offset]
}

// advance moves to the next page that has a free element. reclaim returns the mask of a page's free elements,
// and usedCount bounds the others in the whole ring. The ring grows so that half of it is free.
func (r *ring[T]) advance(usedCount int, reclaim func(first ringIndex, page *[ringPageSize]T) (freeMask uint64)) {
	if len(r.pages)*ringPageSize <= 2*usedCount {
		added := uint32(len(r.pages))
		r.pages, r.nextPages = append(r.pages, new([ringPageSize]T)), append(r.nextPages, added)
		r.nextPages[added], r.nextPages[r.currentPage] = r.nextPages[r.currentPage], added
		r.currentPage, r.freeMask = added, 1<<ringPageSize-1
	}
	for r.freeMask == 0 {
		r.currentPage = r.nextPages[r.currentPage]
		r.freeMask = reclaim(ringIndex(r.currentPage*ringPageSize), r.pages[r.currentPage])
	}
}
