package verify

import (
	"cmp"
	"slices"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

const stallThreshold = 200 * time.Millisecond

// Stall is an interval that is covered by orders which each waited at least stallThreshold. Unlike a
// gap between commits, it also shows the outage of a single shard.
type Stall struct {
	Start    time.Duration `json:"start_ns"` // From the start of the recording.
	Duration time.Duration `json:"duration_ns"`
}

func listStalls(calls []*Call) (stalls []Stall) {
	slowCalls := slices.DeleteFunc(slices.Clone(calls), func(call *Call) bool {
		_, isOrder := call.Request.(*jorvikv1.PlaceOrderRequest)
		return !isOrder || call.End-call.Start < stallThreshold
	})
	slices.SortFunc(slowCalls, func(a, b *Call) int { return cmp.Compare(a.Start, b.Start) })
	for _, call := range slowCalls {
		if last := len(stalls) - 1; last >= 0 && call.Start <= stalls[last].Start+stalls[last].Duration {
			stalls[last].Duration = max(stalls[last].Duration, call.End-stalls[last].Start)
		} else {
			stalls = append(stalls, Stall{call.Start, call.End - call.Start})
		}
	}
	return stalls
}
