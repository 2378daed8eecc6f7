package router

import (
	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var pathShed = coverage.NewPath("router_request_shed")

// AllowShedding brings a queued request's StatusTimeout forward to when its shard has been without a leader
// for longer than a failover. Requests whose weights add up to flow.MaxOutageWeight wait all the same.
func (r *Router) AllowShedding(id kv.RequestID, weight int) {
	r.requests.find(id).sheddingWeight = int32(weight)
}

// shouldShed takes the weight that may still wait in this scan of the requests, and reduces it if open does.
func (r *Router) shouldShed(open *request, freeWeight *int32) bool {
	if open.sheddingWeight == 0 {
		return false
	}
	if target := r.findShard(open.position); target == nil || !target.window.IsInOutage(r.now, open.sentAt) {
		return false
	}
	if open.sheddingWeight > *freeWeight {
		pathShed.Record()
		return true
	}
	*freeWeight -= open.sheddingWeight
	return false
}
