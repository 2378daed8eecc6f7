package mvcc

import "github.com/jorvik-market/jorvik/internal/kv"

// reservation sums a counter's escrow locks in each direction. The sums are
// unsigned because a counter can be further than MaxInt64 from its bound.
type reservation struct {
	decrements, increments uint64
	// lowerBound and upperBound are the tightest bounds of the locks granted
	// since the sum of their direction was last zero.
	lowerBound, upperBound int64
}

func (r *reservation) add(mutation *kv.Mutation) {
	switch {
	case mutation.Delta < 0:
		r.lowerBound = r.tightenLower(mutation.Bound)
		r.decrements -= uint64(mutation.Delta)
	case mutation.Delta > 0:
		r.upperBound = r.tightenUpper(mutation.Bound)
		r.increments += uint64(mutation.Delta)
	}
}

func (r *reservation) remove(delta int64) {
	if delta < 0 {
		r.decrements += uint64(delta)
	} else {
		r.increments -= uint64(delta)
	}
}

// getBound returns the tightest bound in the direction of delta, which must be reserved.
func (r *reservation) getBound(delta int64) int64 {
	if delta < 0 {
		return r.lowerBound
	}
	return r.upperBound
}

func (r *reservation) tightenLower(bound int64) int64 {
	if r.decrements == 0 {
		return bound
	}
	return max(bound, r.lowerBound)
}

func (r *reservation) tightenUpper(bound int64) int64 {
	if r.increments == 0 {
		return bound
	}
	return min(bound, r.upperBound)
}

// check applies the escrow table to a counter whose committed value is value.
// The mutation is grantable if it fits however the locks settle, and feasible if
// it fits for some way in which they settle.
func (r *reservation) check(value int64, mutation *kv.Mutation) (isGrantable, isFeasible bool) {
	// Granted locks keep both ends within int64, so the wrapping sums are exact.
	lowest, highest := value-int64(r.decrements), value+int64(r.increments)
	switch {
	case mutation.Delta < 0:
		amount := -uint64(mutation.Delta)
		return hasDistance(r.tightenLower(mutation.Bound), lowest, amount), hasDistance(mutation.Bound, highest, amount)
	case mutation.Delta > 0:
		amount := uint64(mutation.Delta)
		return hasDistance(highest, r.tightenUpper(mutation.Bound), amount), hasDistance(lowest, mutation.Bound, amount)
	}
	return true, true
}

// hasDistance reports whether high - low >= distance, without overflow.
func hasDistance(low, high int64, distance uint64) bool {
	return low <= high && uint64(high)-uint64(low) >= distance
}
