package write

import (
	"errors"
	"sync"
)

const (
	// MaxCancellationCost is rules.EstimateTransitionCost of the largest order.
	MaxCancellationCost = 200 << 10
	// A batch has reserved twice usualCancellationCost for each order in progress. The larger ones share the second half.
	usualCancellationCost = 24 << 10
)

// errPostponed ends an order's step without a result. The order starts again once a large one has finished.
var errPostponed = errors.New("the batch has no memory for this order yet")

// largeCancellations bounds the transactions of a batch in bytes. It is safe for concurrent use.
type largeCancellations struct {
	mutex sync.Mutex
	// freeCost is negative by at most MaxCancellationCost.
	freeCost int64
	// costByIndex has the orders that are charged.
	costByIndex map[int]int64
	postponed   []postponedOrder
}

type postponedOrder struct {
	index int
	cost  int64
}

// admit charges the order at index until release, or returns errPostponed.
func (l *largeCancellations) admit(index int, cost int64) error {
	if cost <= usualCancellationCost {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isCharged := l.costByIndex[index]; isCharged {
		return nil
	}
	if l.freeCost <= 0 {
		l.postponed = append(l.postponed, postponedOrder{index, cost})
		return errPostponed
	}
	l.charge(index, cost)
	return nil
}

func (l *largeCancellations) charge(index int, cost int64) {
	if l.costByIndex == nil {
		l.costByIndex = map[int]int64{}
	}
	l.freeCost, l.costByIndex[index] = l.freeCost-cost, cost
}

// release follows the result of any order. It returns the postponed orders that are now charged, and must start again.
func (l *largeCancellations) release(index int) (resumedIndexes []int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.freeCost += l.costByIndex[index]
	delete(l.costByIndex, index)
	for ; len(l.postponed) > 0 && l.freeCost > 0; l.postponed = l.postponed[1:] {
		l.charge(l.postponed[0].index, l.postponed[0].cost)
		resumedIndexes = append(resumedIndexes, l.postponed[0].index)
	}
	return resumedIndexes
}
