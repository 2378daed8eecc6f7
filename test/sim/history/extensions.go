package history

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// extension is one that some record has shown. The history may lack one without an answer, if a later one replaced it.
type extension struct {
	commitTS  uint64
	expiresAt time.Time
	// call is the first to end with it.
	call *Call
}

// collectExtension keeps o.extensions sorted by commit_ts.
func (c *checker) collectExtension(o *order, call *Call, record *jorvikv1.Order) {
	shown := extension{record.ExtensionCommitTs, record.ExpiresAt.AsTime(), call}
	index, isKnown := slices.BinarySearchFunc(o.extensions, shown, func(a, b extension) int { return cmp.Compare(a.commitTS, b.commitTS) })
	switch {
	case !isKnown:
		o.extensions = slices.Insert(o.extensions, index, shown)
	case !o.extensions[index].expiresAt.Equal(shown.expiresAt):
		c.report(OneOutcome, "order %q: %v contradicts %v", o.id, call, o.extensions[index].call)
	case call.End < o.extensions[index].call.End:
		o.extensions[index] = shown
	}
}

// collectExtensionCommits requires that each extension was requested, and moved a deadline that had not passed to a later time.
func (c *checker) collectExtensionCommits(o *order) {
	previous := o.record.ExpiresAt.AsTime()
	for _, each := range o.extensions {
		requestInstant, deadline := never, previous
		for _, call := range o.calls {
			request, isExtension := call.Request.(*jorvikv1.ExtendHoldRequest)
			switch requested := request.GetExpiresAt().AsTime(); {
			case !isExtension || call.hasCode(codes.ResourceExhausted):
			case requested.Equal(each.expiresAt):
				requestInstant = min(requestInstant, call.Start)
			case call.isInconclusive() && requested.After(deadline) && requested.Before(each.expiresAt):
				deadline = requested
			}
		}
		if requestInstant > each.call.End {
			c.report(RequestedEffect, "order %q was extended before any call requested that: %v", o.id, each.call)
		}
		wasHeld := o.getRecordAt(each.commitTS-1).GetState() == stateHeld && o.getRecordAt(each.commitTS).GetState() == stateHeld
		if !wasHeld || !each.expiresAt.After(previous) || !keyspace.Timestamp(each.commitTS).Time().Before(deadline) {
			c.report(HoldDeadline, "the extension at %d of {%v} follows the deadline %v, in %v", each.commitTS, o.record, deadline, each.call)
		}
		c.timeline.addObservation(each.call, each.commitTS)
		c.timeline.addIssue(each.call, requestInstant, each.commitTS)
		previous = each.expiresAt
	}
}

// addExtensionUpTo gives record the last extension of a snapshot.
func (o *order) addExtensionUpTo(record *jorvikv1.Order, timestamp uint64) {
	for _, each := range o.extensions {
		if each.commitTS <= timestamp {
			record.OriginalExpiresAt, record.ExpiresAt = o.record.ExpiresAt, timestamppb.New(each.expiresAt)
			record.ExtensionCommitTs = each.commitTS
		}
	}
}

// isExtensionAnswerValid checks what checkAnsweredOrder does not.
func (c *checker) isExtensionAnswerValid(o *order, call *Call, request *jorvikv1.ExtendHoldRequest) bool {
	switch {
	case call.hasCode(codes.NotFound):
		return o.record == nil || call.Start < o.outcomeCall.End
	case call.hasCode(codes.FailedPrecondition):
		last := o.getRecordAt(c.timeline.findCeiling(call.End))
		return last != nil && (last.State != stateHeld || last.ExpiresAt == nil || c.mayHaveTimedOut(o, call))
	case call.Err != nil:
		return false
	default:
		record := call.Response.(*jorvikv1.ExtendHoldResponse).GetOrder()
		return record.State == stateHeld && !record.ExpiresAt.AsTime().Before(request.ExpiresAt.AsTime())
	}
}
