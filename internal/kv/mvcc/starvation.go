package mvcc

import (
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// A decrement is out of bounds only if no locked increment could cover it, so increments that
// always overlap would keep it waiting. New ones therefore wait until it has an answer.

var pathIncrementHeld = coverage.NewPath("increment_behind_starved_decrement")

// IsStarved reports whether waiter is a decrement that locked increments may keep from failing. A placement's
// decrement of stock is not, because kv.StatusReserved ends its wait.
func (r *Row) IsStarved(waiter *kv.Command) bool {
	return r.reserve.increments > 0 && waiter.Kind == kv.Add && waiter.Delta < 0 && !waiter.MayExhaust
}

func (r *Row) isBehindStarvedDecrement(request *kv.Lock) bool {
	return r.HoldsIncrements && request.IsIncrement()
}
