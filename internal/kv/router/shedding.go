package router

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var pathShed = coverage.NewPath("router_request_shed")

// SheddingGroup is shared by the requests of one call, and is identified by its address.
type SheddingGroup struct {
	// Weight counts once, however many of the requests wait. With zero, they are never shed.
	Weight int
}

// sheddingBudget is the state of one scan of the requests.
type sheddingBudget struct {
	freeWeight    int
	waitingGroups []*SheddingGroup
}

// AllowShedding brings a queued request's StatusTimeout forward to when its shard has been without a leader
// for longer than a failover. Groups whose weights add up to flow.MaxOutageWeight wait all the same.
func (r *Router) AllowShedding(id kv.RequestID, group *SheddingGroup) {
	r.requests.find(id).sheddingGroup = group
}

// shouldShed charges the group of open to budget if it waits through an outage.
func (r *Router) shouldShed(open *request, budget *sheddingBudget) bool {
	group := open.sheddingGroup
	if group == nil || group.Weight == 0 {
		return false
	}
	if target := r.findShard(open.position); target == nil || !target.window.IsInOutage(r.now, open.getSentAt()) {
		return false
	}
	if slices.Contains(budget.waitingGroups, group) {
		return false
	}
	if group.Weight > budget.freeWeight {
		pathShed.Record()
		return true
	}
	budget.freeWeight -= group.Weight
	budget.waitingGroups = append(budget.waitingGroups, group)
	return false
}
