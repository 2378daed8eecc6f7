package traffic

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// firstLateBuckets has, for each of budget.LateLatencies, the first bucket with only latencies above it.
var firstLateBuckets = func() (buckets [len(budget.LateLatencies)]int) {
	for index, latency := range budget.LateLatencies {
		buckets[index] = 1 + slices.IndexFunc(latencyBounds[:], func(bound float64) bool { return bound >= latency.Seconds() })
	}
	return buckets
}()

// CountAnswers returns what the caller of the tally's orders must record.
func (t *Tally) CountAnswers() (counts budget.AnswerCounts) {
	for _, count := range t.counts.results {
		counts.Answered += int(count)
	}
	lateCount, end := 0, len(t.counts.latencies)
	for index, start := range slices.Backward(firstLateBuckets[:]) {
		for _, count := range t.counts.latencies[start:end] {
			lateCount += int(count)
		}
		counts.Late[index], end = lateCount, start
	}
	counts.Refused = int(t.counts.results[resultRefused])
	counts.Answered -= counts.Refused
	return counts
}
