package history

import (
	"slices"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// availability is a committed SetAvailability. Its zero value is an item's first state.
type availability struct {
	*jorvikv1.SetAvailabilityRequest
	timestamp uint64
}

func (a availability) isEarly(now time.Time) bool {
	return a.GetOpensAt() != nil && now.Before(a.OpensAt.AsTime())
}

func (a availability) isLate(now time.Time) bool {
	return a.GetClosesAt() != nil && !now.Before(a.ClosesAt.AsTime())
}

func (e *entity) getAvailability(timestamp uint64) (latest availability) {
	for _, each := range e.availabilities {
		if latest.timestamp < each.timestamp && each.timestamp <= timestamp {
			latest = each
		}
	}
	return latest
}

// wasOffSale reports whether the item was paused or outside its window at some snapshot of interval.
func (e *entity) wasOffSale(interval window) bool {
	later := slices.DeleteFunc(slices.Clone(e.availabilities), func(each availability) bool {
		return each.timestamp <= interval.first || each.timestamp > interval.last
	})
	return slices.ContainsFunc(append(later, e.getAvailability(interval.first)), func(each availability) bool {
		first, last := keyspace.Timestamp(max(each.timestamp, interval.first)), keyspace.Timestamp(interval.last)
		return each.GetPaused() || each.isEarly(first.Time()) || each.isLate(last.Time())
	})
}

// checkAvailability allows a commit after closes_at, since the order may have been sent before it.
func (c *checker) checkAvailability(o *order) {
	for _, line := range o.record.GetLines() {
		state := c.getEntity(entityKey{kindItem, line.ItemId}).getAvailability(o.record.CommitTs)
		if state.GetPaused() || state.isEarly(keyspace.Timestamp(o.record.CommitTs).Time()) || state.isLate(keyspace.Timestamp(state.timestamp).Time()) {
			c.report(OnSale, "{%v} committed under {%v}, which committed at %d", o.record, state.SetAvailabilityRequest, state.timestamp)
		}
	}
}
