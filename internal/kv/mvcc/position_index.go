package mvcc

import (
	"math/bits"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

// recordsPerPositionBucket trades the size of a positionIndex against the other positions' records that a scan visits.
const recordsPerPositionBucket = 4

// positionIndex links the records of a write buffer by sort key, so that the scan of one position, such as a
// shopper's holds, costs its result and not the whole buffer. Only such a scan brings it up to date.
type positionIndex struct {
	// heads has the newest record of each bucket of sort keys, and links the one before each record.
	heads, links []recordNumber
}

func (x *positionIndex) getHead(sortKey uint64) *recordNumber {
	return &x.heads[sortKey&uint64(len(x.heads)-1)]
}

// findPosition returns the chain of the records that may have position, which later records do not change.
func (b *writeBuffer) findPosition(position keyspace.Position) positionChain {
	x := &b.positions
	if len(x.heads)*recordsPerPositionBucket <= len(b.locators) {
		bucketCount := 1 << bits.Len(uint(cap(b.locators)/recordsPerPositionBucket))
		*x = positionIndex{heads: make([]recordNumber, bucketCount), links: make([]recordNumber, 0, cap(b.locators))}
	}
	for i := len(x.links); i < len(b.locators); i++ {
		if ahead := i + groupSize; ahead < len(b.locators) {
			prefetch.Object(x.getHead(b.locators[ahead].getSortKey()))
		}
		head := x.getHead(b.locators[i].getSortKey())
		x.links, *head = append(x.links, *head), recordNumber(i+1)
	}
	return positionChain{head: *x.getHead(computeSortKey(position)), links: x.links}
}

// positionChain is an immutable list of records, newest first.
type positionChain struct {
	head  recordNumber
	links []recordNumber
}

// selectLocators returns the locators of the chain's records, oldest first.
func (c positionChain) selectLocators(all []locator) (selected []locator) {
	for number := c.head; number != 0; number = c.links[number-1] {
		selected = append(selected, all[number-1])
	}
	slices.Reverse(selected)
	return selected
}
