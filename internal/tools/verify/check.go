package verify

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

const maxExampleCount = 5

// promises lists the checkers. docs/guarantees.md states each promise under the same name.
var promises = []struct {
	name  string
	check func(*analysis, *Result)
}{
	{"durability", checkDurability},
	{"no_overselling", checkBounds},
	{"single_redemption", checkCoupons},
	{"snapshot_reads", checkSnapshots},
	{"real_time_order", checkRealTime},
	{"one_outcome", checkOneOutcome},
	{"linearizable_orders", checkLinearizability},
	{"true_rejections", checkRejections},
	{"resolution", checkResolution},
	{"documented_replies", checkReplies},
	{"change_feed", checkFeed},
	{"hold_expiry", checkExpiry},
	{"held_changes", checkHeldChanges},
	{"corrections", checkCorrections},
}

// analysis is the input of every checker.
type analysis struct {
	*replay
	calls []*Call
	clock *logicalClock
}

// Result is the verdict on one promise.
type Result struct {
	Promise        string   `json:"promise"`
	CheckedCount   int      `json:"checked"` // A promise with nothing to check is not kept.
	ViolationCount int      `json:"violations"`
	Examples       []string `json:"examples,omitempty"`
	// IsUnsupported excuses a feature that the cluster refused, because it had a gateway of version 1.
	IsUnsupported bool `json:"unsupported,omitempty"`
}

// expect counts one check, and a violation unless condition holds.
func (r *Result) expect(condition bool, format string, args ...any) {
	if r.CheckedCount++; condition {
		return
	}
	if r.ViolationCount++; len(r.Examples) < maxExampleCount {
		r.Examples = append(r.Examples, fmt.Sprintf(format, args...))
	}
}

// Report is the verdict on a history.
type Report struct {
	Passed   bool           `json:"passed"`
	Promises []Result       `json:"promises"`
	Replies  map[string]int `json:"replies"`  // By method and code.
	Outcomes map[string]int `json:"outcomes"` // Of orders.
	// LongestCommitGap is the longest interval without an acknowledged commit.
	LongestCommitGap time.Duration `json:"longest_commit_gap_ns"`
	Stalls           []Stall       `json:"stalls"`
}

// Check runs every checker.
func Check(h *History) *Report {
	x := newIndex(h.Calls)
	a := &analysis{replay: newReplay(h.Catalog, x), calls: h.Calls, clock: newLogicalClock(h.Calls, x)}
	a.addRevocations(h.Calls, a.clock)
	report := &Report{Passed: true, Replies: map[string]int{}, Outcomes: map[string]int{}, Stalls: listStalls(h.Calls)}
	for _, promise := range promises {
		result := Result{Promise: promise.name}
		promise.check(a, &result)
		report.Promises = append(report.Promises, result)
		report.Passed = report.Passed && result.ViolationCount == 0 && (result.CheckedCount > 0 || result.IsUnsupported)
	}
	var previousCommit time.Duration
	for _, call := range h.Calls {
		report.Replies[call.getMethod()+" "+call.Code.String()]++
		if request, ok := call.Request.(*jorvikv1.PlaceOrderRequest); ok && call.getOutcome().GetCommitTs() != 0 && x.ordersByID[request.OrderId].answer == call {
			report.LongestCommitGap, previousCommit = max(report.LongestCommitGap, call.End-previousCommit), call.End
		}
	}
	for _, order := range x.orders {
		report.Outcomes[describeOutcome(order.getOutcome())]++
	}
	return report
}

func describeOutcome(outcome *jorvikv1.Outcome) string {
	if reason := outcome.GetRejectReason(); reason != jorvikv1.RejectReason_REJECT_REASON_UNSPECIFIED {
		return strings.ToLower(strings.TrimPrefix(reason.String(), "REJECT_REASON_"))
	}
	return strings.ToLower(strings.TrimPrefix(outcome.GetStatus().String(), "OUTCOME_STATUS_"))
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "replies\t%s\noutcomes\t%s\n", formatCounts(r.Replies), formatCounts(r.Outcomes))
	fmt.Fprintf(table, "longest commit gap\t%v\n", r.LongestCommitGap.Round(time.Millisecond))
	for _, stall := range r.Stalls {
		fmt.Fprintf(table, "stall\t%.2f s, from %.1f s\n", stall.Duration.Seconds(), stall.Start.Seconds())
	}
	for _, result := range r.Promises {
		switch {
		case result.ViolationCount > 0:
			fmt.Fprintf(table, "%s\tVIOLATED in %d of %d checks\n", result.Promise, result.ViolationCount, result.CheckedCount)
		case result.IsUnsupported:
			fmt.Fprintf(table, "%s\tnot checked: the cluster's upgrade has not finished\n", result.Promise)
		case result.CheckedCount == 0:
			fmt.Fprintf(table, "%s\tNOT CHECKED: too little traffic\n", result.Promise)
		default:
			fmt.Fprintf(table, "%s\tkept in %d checks\n", result.Promise, result.CheckedCount)
		}
		for _, example := range result.Examples {
			fmt.Fprintf(table, "\t  %s\n", example)
		}
	}
	return table.Flush()
}

func formatCounts(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(parts, ", ")
}

func (c *Call) String() string {
	reply := fmt.Sprintf("{%v}", c.Response)
	if c.Code != codes.OK {
		reply = fmt.Sprintf("%s %q", c.Code, c.Message)
	}
	return fmt.Sprintf("[%v, %v] gateway %d %s{%.300v} -> %.300s", c.Start, c.End, c.Gateway, c.getMethod(), c.Request, reply)
}
