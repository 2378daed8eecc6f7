package traffic

import (
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"

	"github.com/jorvik-market/jorvik/internal/base/metrics"
)

// TransitionCounter counts the answers to captures or to cancellations, for each order.
type TransitionCounter struct{ succeeded, failed, refused, unknown prometheus.Counter }

// The counters of the two calls and their batches.
var (
	Captures      = newTransitionCounter("jorvik_gateway_captures_total", "captures")
	Cancellations = newTransitionCounter("jorvik_gateway_cancellations_total", "cancellations")
)

func newTransitionCounter(name, noun string) *TransitionCounter {
	counters := metrics.Gateway.NewCounterVec(prometheus.CounterOpts{
		Name: name, Help: "Answers to " + noun + ", including repeated ones and each order of a batch, by outcome.",
	}, []string{"outcome"})
	return &TransitionCounter{
		succeeded: counters.WithLabelValues("succeeded"), failed: counters.WithLabelValues("failed"),
		refused: counters.WithLabelValues("refused"), unknown: counters.WithLabelValues("unknown"),
	}
}

// AddAnswers counts orderCount answers with code. It ignores those to callers without a sufficient token.
func (c *TransitionCounter) AddAnswers(code codes.Code, orderCount int) {
	switch count := float64(orderCount); code {
	case codes.Unauthenticated, codes.PermissionDenied:
	case codes.OK:
		c.succeeded.Add(count)
	case codes.NotFound, codes.FailedPrecondition, codes.InvalidArgument:
		c.failed.Add(count)
	case codes.ResourceExhausted:
		c.refused.Add(count)
	default:
		c.unknown.Add(count)
	}
}
