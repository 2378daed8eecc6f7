package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// Summary describes the orders that were scheduled in some or all seconds of a run.
type Summary struct {
	Window             string  `json:"window,omitempty"`
	CommittedPerSecond float64 `json:"committed_per_second"`
	AnsweredPerSecond  float64 `json:"answered_per_second"` // Includes rejections.
	Counts             Counts  `json:"counts"`

	Orders Percentiles `json:"orders"` // Refused, retried and unsent orders are misses.
	// WithoutUnknown leaves out the orders whose first send had an unknown result.
	WithoutUnknown Percentiles            `json:"orders_without_unknown"`
	Retried        Percentiles            `json:"retried_orders"`
	Operations     map[string]Percentiles `json:"operations"`

	WorstSecond       int         `json:"worst_second"` // By p99.
	WorstSecondOrders Percentiles `json:"worst_second_orders"`
	// FewestCommits is the lowest number of commits acknowledged within one whole second.
	FewestCommits int64 `json:"fewest_commits_in_a_second"`

	Limits     []Limit `json:"limits"`
	SalePassed bool    `json:"sale_passed"` // Every limit holds.
}

// Window is a set of seconds, written as half-open ranges such as "0-100,103-200".
type Window struct {
	text   string
	ranges [][2]int
}

// ParseWindow parses the text form of a Window.
func ParseWindow(text string) (Window, error) {
	window := Window{text: text}
	for part := range strings.SplitSeq(text, ",") {
		startText, endText, _ := strings.Cut(part, "-")
		start, startErr := strconv.Atoi(startText)
		end, endErr := strconv.Atoi(endText)
		if startErr != nil || endErr != nil || start >= end {
			return Window{}, fmt.Errorf("window range %q is not START-END in whole seconds, with START below END", part)
		}
		window.ranges = append(window.ranges, [2]int{start, end})
	}
	return window, nil
}

func (w Window) contains(second int) bool {
	return slices.ContainsFunc(w.ranges, func(bounds [2]int) bool { return bounds[0] <= second && second < bounds[1] })
}

// AddWindow appends the summary of window to r.Windows.
func (r *Report) AddWindow(window Window) {
	summary := r.summarizeSeconds(window.contains)
	summary.Window = window.text
	r.Windows = append(r.Windows, summary)
}

func (r *Report) summarize() {
	for _, second := range r.Seconds {
		second.Orders = second.Latency.summarize(second.Counts.Scheduled)
	}
	r.Summary = r.summarizeSeconds(func(int) bool { return true })
}

func (r *Report) summarizeSeconds(isIncluded func(second int) bool) Summary {
	summary := Summary{Operations: map[string]Percentiles{}, FewestCommits: -1}
	scheduledSeconds := newSchedule(r.Run.Spec.Phases).duration.Seconds()
	var total Second
	var seconds float64
	var included []*Second
	for index, second := range r.Seconds {
		if !isIncluded(index) {
			continue
		}
		total.merge(second)
		included = append(included, second)
		seconds += max(0, min(1, r.ElapsedSeconds-float64(index)))
		if second.Orders.P99 > summary.WorstSecondOrders.P99 {
			summary.WorstSecond, summary.WorstSecondOrders = index, second.Orders
		}
		if float64(index+1) <= scheduledSeconds && (summary.FewestCommits < 0 || second.CommitsAnswered < summary.FewestCommits) {
			summary.FewestCommits = second.CommitsAnswered
		}
	}
	summary.FewestCommits = max(summary.FewestCommits, 0)
	if seconds > 0 {
		summary.CommittedPerSecond = float64(total.CommitsAnswered) / seconds
		summary.AnsweredPerSecond = float64(total.Latency.getCount()+total.RetriedLatency.getCount()) / seconds
	}
	summary.Counts = total.Counts
	summary.Orders = total.Latency.summarize(total.Counts.Scheduled)
	summary.WithoutUnknown = total.Latency.summarize(total.Counts.Scheduled - total.Counts.RetriedUnknown)
	summary.Retried = total.RetriedLatency.summarize(total.Counts.RetriedUnknown + total.Counts.RetriedRefused)
	for name, calls := range total.Operations {
		summary.Operations[name] = calls.summarize()
	}
	summary.Limits = r.checkLimits(included)
	summary.SalePassed = hasPassed(summary.Limits)
	return summary
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "workload\t%s, %s interface, %.1f s, prefix %s, next first order %d\n",
		r.Run.Spec.Name, r.Run.Interface, r.ElapsedSeconds, r.Run.Prefix, r.NextFirstOrder)
	r.writeTotals(table)
	for _, message := range r.Violations {
		fmt.Fprintf(table, "violation\t%s\n", message)
	}
	switch {
	case r.ViolationCount > 0:
		fmt.Fprintf(table, "answers\tFAIL: %d violations\n", r.ViolationCount)
	case r.IsComplete():
		fmt.Fprintln(table, "answers\tall correct; stock and balances reconcile")
	default:
		fmt.Fprintf(table, "answers\tall correct; merge the reports of all %d workers to reconcile stock\n", r.Run.WorkerCount)
	}
	r.writeLimits(table, &r.Summary)
	for _, window := range r.Windows {
		fmt.Fprintf(table, "\nseconds\t%s\n", window.Window)
		window.writeRows(table)
		r.writeLimits(table, &window)
	}
	for index, storm := range r.Storms {
		var rows strings.Builder
		fmt.Fprintf(&rows, "workload\t%s, %.1f s from second %.1f\n", storm.Run.Spec.Name, storm.ElapsedSeconds, storm.StartTime.Sub(r.StartTime).Seconds())
		storm.writeTotals(&rows)
		fmt.Fprintln(table)
		for row := range strings.Lines(rows.String()) {
			fmt.Fprintf(table, "storm %d %s", index+1, row)
		}
	}
	return table.Flush()
}

func (r *Report) writeTotals(table io.Writer) {
	r.Summary.writeRows(table)
	if r.Sales != nil && r.Sales.UnsoldUnits != nil {
		fmt.Fprintf(table, "unsold\t%d units at the end, of items that rejected an order in the last second\n", *r.Sales.UnsoldUnits)
	}
	if r.Sales != nil && r.Sales.Ideal != nil {
		ideal := r.Sales.Ideal
		fmt.Fprintf(table, "ideal store\t%d orders; of %d sold-out items it sells %d units, and this run sold %d (%.2f%%)\n",
			ideal.Committed, ideal.SoldOutItems, ideal.IdealUnits, ideal.ActualUnits, 100*ideal.Share)
	}
	for _, code := range slices.Sorted(maps.Keys(r.ErrorExamples)) {
		fmt.Fprintf(table, "first %s\t%q\n", code, r.ErrorExamples[code])
	}
}

// WriteSeconds writes one row for each second.
func (r *Report) WriteSeconds(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "second\tscheduled\tcommits\trefused\tunknown\tp50\tp99\tmax\t")
	for _, s := range r.Seconds {
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\t%v\t%v\t%v\t\n", s.Index, s.Counts.Scheduled, s.CommitsAnswered,
			s.Counts.Refused+s.Counts.RetriedRefused, s.Counts.RetriedUnknown, s.Orders.P50, s.Orders.P99, s.Orders.Max)
	}
	return table.Flush()
}

func (s *Summary) writeRows(table io.Writer) {
	c := s.Counts
	fmt.Fprintf(table, "committed\t%.0f orders/s (%.0f/s answered; fewest commits in a second %d)\n", s.CommittedPerSecond, s.AnsweredPerSecond, s.FewestCommits)
	fmt.Fprintf(table, "latency\t%v\n", s.Orders)
	fmt.Fprintf(table, "worst second\t%d: %v\n", s.WorstSecond, s.WorstSecondOrders)
	fmt.Fprintf(table, "outcomes\t%d committed, %d sold out, %d coupon redeemed, %d over limit, %d otherwise rejected, %d aborted\n",
		c.Committed, c.SoldOut, c.CouponRedeemed, c.LimitExceeded, c.OtherRejected, c.Aborted)
	if c.StockReserved > 0 {
		fmt.Fprintf(table, "stock reserved\t%d further rejections\n", c.StockReserved)
	}
	fmt.Fprintf(table, "misses\t%d refused, %d unknown, %d unsent, %d late, of %d scheduled\n",
		c.Refused+c.RetriedRefused, c.RetriedUnknown, c.Unsent, s.Orders.Answered-s.Orders.WithinLimit, c.Scheduled)
	if s.Retried.Count > 0 {
		fmt.Fprintf(table, "retried orders\t%d: %v\n", s.Retried.Count, s.Retried)
		fmt.Fprintf(table, "without unknown\t%d: %v\n", s.WithoutUnknown.Count, s.WithoutUnknown)
	}
	for _, name := range slices.Sorted(maps.Keys(s.Operations)) {
		calls := s.Operations[name]
		fmt.Fprintf(table, "%s\t%d calls, %d failed: %v\n", strings.ReplaceAll(name, "_", " "), calls.Count, calls.Count-calls.Answered, calls)
	}
	fmt.Fprintf(table, "p99 <= %d ms\t%s (%.3f%% within the limit)\n", LatencyLimit.Milliseconds(),
		formatVerdict(s.Orders.Passed), 100*float64(s.Orders.WithinLimit)/float64(max(c.Scheduled, 1)))
}

func (p Percentiles) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, slowest answer %v", p.P50, p.P99, p.P999, p.Max)
}
