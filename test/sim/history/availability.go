package history

import (
	"cmp"
	"slices"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// availability is a committed SetAvailability, or the state that several have left. Its zero value is an item's first state.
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

// applyChange returns the state after change, which keeps the fields that it leaves out.
func (a availability) applyChange(change availability) availability {
	state := &jorvikv1.SetAvailabilityRequest{OpensAt: a.GetOpensAt(), ClosesAt: a.GetClosesAt(), Paused: new(a.GetPaused())}
	if change.OpensAt != nil || change.ClearOpensAt {
		state.OpensAt = change.OpensAt
	}
	if change.ClosesAt != nil || change.ClearClosesAt {
		state.ClosesAt = change.ClosesAt
	}
	state.Paused = cmp.Or(change.Paused, state.Paused)
	return availability{state, change.timestamp}
}

func (a availability) hasEmptyWindow() bool {
	return a.GetOpensAt() != nil && a.isLate(a.OpensAt.AsTime())
}

// listAvailabilities returns the item's states at the snapshots of interval, in their order.
func (e *entity) listAvailabilities(interval window) []availability {
	slices.SortFunc(e.availabilities, func(a, b availability) int { return cmp.Compare(a.timestamp, b.timestamp) })
	states := []availability{{}}
	for _, change := range e.availabilities {
		switch state := states[len(states)-1].applyChange(change); {
		case change.timestamp <= interval.first:
			states[0] = state
		case change.timestamp <= interval.last:
			states = append(states, state)
		}
	}
	return states
}

func (e *entity) getAvailability(timestamp uint64) availability {
	return e.listAvailabilities(window{first: timestamp, last: timestamp})[0]
}

// wasOffSale reports whether the item was paused or outside its window at some snapshot of interval.
func (e *entity) wasOffSale(interval window) bool {
	return slices.ContainsFunc(e.listAvailabilities(interval), func(each availability) bool {
		first, last := keyspace.Timestamp(max(each.timestamp, interval.first)), keyspace.Timestamp(interval.last)
		return each.GetPaused() || each.isEarly(first.Time()) || each.isLate(last.Time())
	})
}

// couldRefuse reports whether request would have left the item an empty window at some snapshot of interval.
func (e *entity) couldRefuse(request *jorvikv1.SetAvailabilityRequest, interval window) bool {
	return slices.ContainsFunc(e.listAvailabilities(interval), func(each availability) bool {
		return each.applyChange(availability{SetAvailabilityRequest: request}).hasEmptyWindow()
	})
}

// checkAvailability allows a commit after closes_at, since the order may have been sent before it.
func (c *checker) checkAvailability(o *order) {
	if o.record == nil {
		return
	}
	if state := c.getEntity(entityKey{kindAccount, o.record.ShopperId}).getAvailability(o.record.CommitTs); state.GetPaused() {
		c.report(OnSale, "{%v} committed under the block that committed at %d", o.record, state.timestamp)
	}
	for _, line := range o.record.GetLines() {
		state := c.getEntity(entityKey{kindItem, line.ItemId}).getAvailability(o.record.CommitTs)
		if state.GetPaused() || state.isEarly(keyspace.Timestamp(o.record.CommitTs).Time()) || state.isLate(keyspace.Timestamp(state.timestamp).Time()) {
			c.report(OnSale, "{%v} committed under {%v}, which committed at %d", o.record, state.SetAvailabilityRequest, state.timestamp)
		}
	}
}
