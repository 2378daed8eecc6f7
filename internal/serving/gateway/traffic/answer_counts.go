package traffic

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// firstLateBucket has only latencies above budget.LateOrderLatency.
var firstLateBucket = 1 + slices.IndexFunc(latencyBounds[:], func(bound float64) bool {
	return bound >= budget.LateOrderLatency.Seconds()
})

// CountAnswers returns what the caller of the tally's orders must record.
func (t *Tally) CountAnswers() (counts budget.AnswerCounts) {
	for _, count := range t.counts.results {
		counts.Answered += int(count)
	}
	for _, count := range t.counts.latencies[firstLateBucket:] {
		counts.Late += int(count)
	}
	counts.Refused = int(t.counts.results[resultRefused])
	counts.Answered -= counts.Refused
	return counts
}
