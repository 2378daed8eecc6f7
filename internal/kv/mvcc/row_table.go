package mvcc

import (
	"bytes"
	"math/bits"

	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

const minRowSlotCount = 4 * ringPageSize

// rowTable holds the rows that are pinned or have an unapplied write. The others stay until the
// ring reuses them, so a row costs nothing when it is released, and a hot key is seldom loaded.
type rowTable struct {
	rows ring[Row]
	// slots is an open-addressing index of a key's hash (high half) and its row's ringIndex plus one.
	slots       []uint64
	pinnedCount int
	// appliedEntryCount is the number of the leader's entries that State has applied, and
	// unappliedWriteCount the number of writes in its later entries.
	appliedEntryCount   uint64
	unappliedWriteCount int
}

func newRowTable() rowTable { return rowTable{slots: make([]uint64, minRowSlotCount)} }

func getRowSlot(hash uint64, index ringIndex) uint64 { return hash<<32 | uint64(index+1) }

func (t *rowTable) getMask() uint32 { return uint32(len(t.slots) - 1) }

func (t *rowTable) prefetchSlot(hash uint64) { prefetch.Object(&t.slots[uint32(hash)&t.getMask()]) }

// findCandidate returns the first row from probe on that has the low half of hash, or nil, and the probe after it.
func (t *rowTable) findCandidate(hash uint64, probe uint32) (row *Row, nextProbe uint32) {
	for mask := t.getMask(); t.slots[probe&mask] != 0; probe++ {
		if slot := t.slots[probe&mask]; uint32(slot>>32) == uint32(hash) {
			return t.rows.get(ringIndex(slot) - 1), probe + 1
		}
	}
	return nil, 0
}

// find returns the row of key, or nil.
func (t *rowTable) find(key []byte, hash uint64) *Row {
	row, probe := t.findCandidate(hash, uint32(hash))
	for row != nil && !bytes.Equal(row.key, key) {
		row, probe = t.findCandidate(hash, probe)
	}
	return row
}

// add returns a new row, which aliases key.
func (t *rowTable) add(key []byte, hash uint64) *Row {
	if t.rows.isPageExhausted() {
		t.rows.advance(t.pinnedCount+t.unappliedWriteCount, t.reclaimRows)
		t.reserveSlots()
	}
	index, row := t.rows.allocate()
	*row = Row{}
	row.key, row.hash = key, hash
	t.insertSlot(getRowSlot(hash, index))
	return row
}

func (t *rowTable) insertSlot(slot uint64) {
	probe, mask := uint32(slot>>32), t.getMask()
	for t.slots[probe&mask] != 0 {
		probe++
	}
	t.slots[probe&mask] = slot
}

// reserveSlots keeps the index at most half full.
func (t *rowTable) reserveSlots() {
	if len(t.slots) >= 2*ringPageSize*len(t.rows.pages) {
		return
	}
	former := t.slots
	t.slots = make([]uint64, 2*len(former))
	for _, slot := range former {
		if slot != 0 {
			t.insertSlot(slot)
		}
	}
}

// reclaimRows removes the rows of a page that State can give again.
func (t *rowTable) reclaimRows(first ringIndex, page *[ringPageSize]Row) (freeMask uint64) {
	prefetch.Object(page)
	for i := range page {
		if row := &page[i]; row.pinCount == 0 && row.lastEntryNumber <= t.appliedEntryCount {
			freeMask |= 1 << i
			t.prefetchSlot(row.hash)
		}
	}
	for rest := freeMask; rest != 0; rest &= rest - 1 {
		offset := bits.TrailingZeros64(rest) % ringPageSize
		t.removeSlot(getRowSlot(page[offset].hash, first+ringIndex(offset)))
	}
	return freeMask
}

// removeSlot closes the gap by moving later slots back, so that the index needs no tombstones.
func (t *rowTable) removeSlot(removed uint64) {
	gap, mask := uint32(removed>>32), t.getMask()
	for t.slots[gap&mask] != removed {
		gap++
	}
	for probe := gap + 1; t.slots[probe&mask] != 0; probe++ {
		if slot := t.slots[probe&mask]; (probe-uint32(slot>>32))&mask >= (probe-gap)&mask {
			t.slots[gap&mask], gap = slot, probe
		}
	}
	t.slots[gap&mask] = 0
}
