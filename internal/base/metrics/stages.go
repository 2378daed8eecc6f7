package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// LatencyBuckets has two buckets per doubling, from 125 µs to 6 s.
var LatencyBuckets = newLatencyBuckets()

func newLatencyBuckets() (bounds []float64) {
	for microseconds := 125.0; microseconds < 5e6; microseconds *= 2 {
		bounds = append(bounds, microseconds/1e6, 1.5*microseconds/1e6)
	}
	return bounds
}

// NewStageHistogram returns the histogram of one stage of a write.
func NewStageHistogram(role promauto.Factory, name, help string) prometheus.Histogram {
	return role.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: LatencyBuckets})
}

// sampleInterval is prime, so that it selects each key of an order equally often.
const sampleInterval = 127

// Sampler selects the commands whose stages are timed. It belongs to one loop.
type Sampler struct{ skipCount int }

// Sample returns true for the first of every sampleInterval calls.
func (s *Sampler) Sample() bool {
	if s.skipCount > 0 {
		s.skipCount--
		return false
	}
	s.skipCount = sampleInterval - 1
	return true
}
