package bench

import (
	"fmt"
	"io"
	"math"
	"slices"
	"time"
)

// The limits of a sale that operationLimits does not have.
const (
	worstSecondLimitMs   = 250
	retryLimitMs         = 500
	expiryLimitMs        = 2000
	minIdealSharePercent = 99
	// With this many expected abandoned orders, the lack of any shows that no gateway abandons them.
	minExpectedAbandonedCount = 100
)

// operationLimits has the limit of each operation's p99.
var operationLimits = []struct {
	name    string
	limitMs float64
}{{"stock_read", 100}, {"list", 100}, {"cached_read", 20}, {"capture", 100}, {"cancel", 250}, {"feed", 500}}

// Limit is one condition of a sale.
type Limit struct {
	Name      string   `json:"name"`
	Actual    *float64 `json:"actual"` // Nil for a percentile that falls among the misses.
	Limit     float64  `json:"limit"`
	IsMinimum bool     `json:"is_minimum,omitempty"`
	Passed    bool     `json:"passed"`
}

func newMaximum(name string, actual, limit float64) Limit {
	if math.IsInf(actual, 1) {
		return Limit{Name: name, Limit: limit}
	}
	return Limit{Name: name, Actual: &actual, Limit: limit, Passed: actual <= limit}
}

func newMinimum(name string, actual, limit float64) Limit {
	return Limit{Name: name, Actual: &actual, Limit: limit, IsMinimum: true, Passed: actual >= limit}
}

// summarizeUnabandoned leaves out unknown orders up to abandonedFraction of all. The other ones are misses.
func (s *Second) summarizeUnabandoned(abandonedFraction float64) Percentiles {
	abandonedCount := min(s.Counts.RetriedUnknown, int64(math.Ceil(abandonedFraction*float64(s.Counts.Scheduled))))
	return s.Latency.summarize(s.Counts.Scheduled - abandonedCount)
}

// checkLimits returns the limits that apply to seconds. A percentile must hold both for all of them
// and for those within the schedule, since later calls find an idle store.
func (r *Report) checkLimits(seconds []*Second) []Limit {
	duration, abandonedFraction := newSchedule(r.Run.Spec.Phases).duration, r.Run.Spec.AbandonedFraction
	var total, scheduled Second
	var worstSecond Milliseconds
	for _, second := range seconds {
		if total.merge(second); time.Duration(second.Index)*time.Second < duration {
			scheduled.merge(second)
		}
		worstSecond = max(worstSecond, second.summarizeUnabandoned(abandonedFraction).P99)
	}
	refusedCount := total.Counts.Refused + total.Counts.RetriedRefused
	for _, calls := range total.Operations {
		refusedCount += calls.Refused
	}
	limits := []Limit{
		newMaximum("wrong_answers", float64(r.ViolationCount), 0),
		newMaximum("refused", float64(refusedCount), 0),
		newMaximum("orders_p99_ms", float64(total.summarizeUnabandoned(abandonedFraction).P99), float64(LatencyLimit.Milliseconds())),
		newMaximum("worst_second_p99_ms", float64(worstSecond), worstSecondLimitMs),
	}
	for _, each := range operationLimits {
		if all, busy := total.getOperation(each.name), scheduled.getOperation(each.name); all.Count > 0 {
			limits = append(limits, newMaximum(each.name+"_p99_ms", float64(max(all.summarize().P99, busy.summarize().P99)), each.limitMs))
		}
	}
	if expiries := total.getOperation("expiry"); expiries.Count > 0 {
		limits = append(limits, newMaximum("expiry_max_ms", float64(expiries.summarize().Max), expiryLimitMs))
	}
	if retriedCount := total.Counts.RetriedUnknown + total.Counts.RetriedRefused; total.Counts.RetriedUnknown > 0 {
		limits = append(limits, newMaximum("abandoned_retry_p99_ms", float64(total.RetriedLatency.summarize(retriedCount).P99), retryLimitMs))
	} else if abandonedFraction*float64(total.Counts.Scheduled) >= minExpectedAbandonedCount {
		limits = append(limits, newMinimum("abandoned_orders", 0, 1))
	}
	if r.Sales != nil && r.Sales.Ideal != nil {
		limits = append(limits, newMinimum("share_of_ideal_percent", 100*r.Sales.Ideal.Share, minIdealSharePercent))
	}
	return limits
}

func hasPassed(limits []Limit) bool {
	return !slices.ContainsFunc(limits, func(limit Limit) bool { return !limit.Passed })
}

func formatVerdict(isPassed bool) string {
	if isPassed {
		return "PASS"
	}
	return "FAIL"
}

// writeLimits writes the limits of a workload that has payments, which makes it a sale.
func (r *Report) writeLimits(table io.Writer, s *Summary) {
	if !r.Run.Spec.hasPayments() {
		return
	}
	for _, limit := range s.Limits {
		actual, relation := "miss", "at most"
		if limit.Actual != nil {
			actual = fmt.Sprintf("%.10g", math.Round(*limit.Actual*100)/100)
		}
		if limit.IsMinimum {
			relation = "at least"
		}
		fmt.Fprintf(table, "limit\t%s %s is %s, %s %g\n", formatVerdict(limit.Passed), limit.Name, actual, relation, limit.Limit)
	}
	fmt.Fprintf(table, "sale\t%s\n", formatVerdict(s.SalePassed))
}
