package history

import (
	"slices"

	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// adjustment is every call with one request ID. They all have the same contents.
type adjustment struct {
	id              string
	key             entityKey
	delta           int64
	allowsShortfall bool
	// availability replaces key.id and delta for a SetAvailability or a SetAccountsBlocked.
	availability *jorvikv1.SetAvailabilityRequest
	// orderReturn does the same for a RefundOrder or a ReleaseOrder.
	orderReturn jorvikv1.ReturnRequest
	// sendInstant is the start of the first call that was not refused.
	sendInstant Instant
	// result is the first call to end with a final result.
	result *Call
}

func getAdjustmentCommitTS(call *Call) uint64 {
	if response, isCommitted := call.Response.(interface{ GetCommitTs() uint64 }); isCommitted {
		return response.GetCommitTs()
	}
	return 0
}

func (c *checker) collectAdjustment(call *Call, id string, key entityKey, delta int64) {
	if c.adjustments[id] == nil {
		c.adjustments[id] = &adjustment{id: id, key: key, delta: delta, sendInstant: never}
	}
	a := c.adjustments[id]
	if !call.hasCode(codes.ResourceExhausted) {
		a.sendInstant = min(a.sendInstant, call.Start)
	}
	if call.isInconclusive() {
		return
	}
	if !call.hasCode(codes.OK) && !call.hasCode(codes.FailedPrecondition) && !call.hasCode(codes.NotFound) {
		c.report(DocumentedError, "%v", call)
		return
	}
	if a.result != nil && (getAdjustmentCommitTS(call) != getAdjustmentCommitTS(a.result) ||
		call.hasCode(codes.NotFound) != a.result.hasCode(codes.NotFound)) {
		c.report(OneOutcome, "%v contradicts %v", call, a.result)
	}
	if a.result == nil || call.End < a.result.End {
		a.result = call
	}
}

func (c *checker) collectGateChange(call *Call, kind entityKind, request *jorvikv1.SetAvailabilityRequest) {
	c.collectAdjustment(call, request.RequestId, entityKey{kind: kind}, 0)
	c.adjustments[request.RequestId].availability = request
}

func (c *checker) collectAdjustmentCommit(a *adjustment) {
	if a.result == nil {
		c.report(CompleteHistory, "adjustment %q has no final result", a.id)
		return
	}
	if commitTS := getAdjustmentCommitTS(a.result); commitTS != 0 {
		c.timeline.addObservation(a.result, commitTS)
		c.timeline.addIssue(a.result, a.sendInstant, commitTS)
		if a.orderReturn != nil {
			c.collectReturnCommit(a, commitTS)
			return
		}
		for _, changed := range c.listAdjustedEntities(a) {
			changed.addChange(change{timestamp: commitTS, delta: a.delta, allowsShortfall: a.allowsShortfall}, a.result.End)
			if a.availability != nil {
				changed.availabilities = append(changed.availabilities, availability{a.availability, commitTS})
			}
		}
	}
}

func (c *checker) listAdjustedEntities(a *adjustment) (entities []*entity) {
	if a.availability == nil {
		return []*entity{c.getEntity(a.key)}
	}
	for _, itemID := range a.availability.ItemIds {
		entities = append(entities, c.getEntity(entityKey{a.key.kind, itemID}))
	}
	return entities
}

func (c *checker) checkAdjustmentRejection(a *adjustment) {
	if a.orderReturn != nil {
		c.checkReturnRejection(a)
		return
	}
	adjusted := c.listAdjustedEntities(a)
	interval := c.timeline.findWindow(a.sendInstant, a.result.End)
	lowest, _ := adjusted[0].getValueRange(interval)
	if a.allowsShortfall {
		lowest = adjusted[0].getLowestTotal(interval)
	}
	switch {
	case !a.result.hasCode(codes.FailedPrecondition):
	case a.availability != nil:
		if !slices.ContainsFunc(adjusted, func(each *entity) bool { return each.couldRefuse(a.availability, interval) }) {
			c.report(TrueRejection, "%v, but no item's window would have been empty in the snapshots %v", a.result, interval)
		}
	case lowest+a.delta >= 0 || a.delta >= 0:
		c.report(TrueRejection, "%v, but the value was at least %d in the snapshots %v", a.result, lowest, interval)
	}
	if a.result.hasCode(codes.NotFound) && !slices.ContainsFunc(adjusted, func(each *entity) bool { return each.knownInstant >= a.sendInstant }) {
		c.report(TrueRejection, "%v, but all that it names existed before it was sent", a.result)
	}
}
