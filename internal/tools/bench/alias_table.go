package bench

import (
	"math"
	"math/bits"
)

// aliasTable draws an index with given weights from one random number and one cache line (Walker's alias method).
type aliasTable []aliasSlot

// aliasSlot gives its own index with the probability threshold / 2^32, and otherwise alias.
type aliasSlot struct{ threshold, alias uint32 }

func newAliasTable(weights []float64) aliasTable {
	var total float64
	for _, weight := range weights {
		total += weight
	}
	table, shares := make(aliasTable, len(weights)), make([]float64, len(weights))
	var small, large []uint32
	classify := func(index uint32) {
		if shares[index] < 1 {
			small = append(small, index)
		} else {
			large = append(large, index)
		}
	}
	for index, weight := range weights {
		table[index].alias, shares[index] = uint32(index), weight*float64(len(weights))/total
		classify(uint32(index))
	}
	for len(small) > 0 && len(large) > 0 {
		filled, donor := small[len(small)-1], large[len(large)-1]
		small, large = small[:len(small)-1], large[:len(large)-1]
		table[filled] = aliasSlot{threshold: uint32(shares[filled] * math.MaxUint32), alias: donor}
		shares[donor] -= 1 - shares[filled]
		classify(donor)
	}
	return table
}

func (t aliasTable) drawIndex(source *random) int {
	index, fraction := bits.Mul64(source.nextUint64(), uint64(len(t)))
	if slot := t[index]; uint32(fraction>>32) >= slot.threshold {
		return int(slot.alias)
	}
	return int(index)
}
