package traffic

import (
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
)

var (
	ordersDescription = prometheus.NewDesc("jorvik_gateway_orders_total",
		"Answers to order placements, including repeated ones, by outcome.", []string{"outcome"}, nil)
	rejectionsDescription = prometheus.NewDesc("jorvik_gateway_rejections_total",
		"Answers to order placements with the outcome rejected, by reason.", []string{"reason"}, nil)
	latencyDescription = prometheus.NewDesc("jorvik_gateway_order_duration_seconds",
		"Time from the receipt of an order to its answer. Refused and invalid orders are not counted.", nil, nil)
)

// orderMetrics exports the totals of the process's closed traffic samples, so
// the order path updates no collector.
var orderMetrics = new(orderCollector)

func init() { metrics.GatewayRegistry.MustRegister(orderMetrics) }

type orderCollector struct {
	mutex  sync.Mutex
	totals answerCounts
}

func (c *orderCollector) addCounts(counts *answerCounts) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for kind, count := range counts.results {
		c.totals.results[kind] += count
	}
	for reason, count := range counts.rejections {
		c.totals.rejections[reason] += count
	}
	for bucket, count := range counts.latencies {
		c.totals.latencies[bucket] += count
	}
	c.totals.latencySeconds += counts.latencySeconds
}

func (c *orderCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- ordersDescription
	descriptions <- rejectionsDescription
	descriptions <- latencyDescription
}

func (c *orderCollector) Collect(samples chan<- prometheus.Metric) {
	c.mutex.Lock()
	totals := c.totals
	c.mutex.Unlock()
	for kind, count := range totals.results {
		samples <- prometheus.MustNewConstMetric(ordersDescription, prometheus.CounterValue, float64(count), resultKindNames[kind])
	}
	for reason, name := range jorvikv1.RejectReason_name {
		if reason != 0 {
			label := strings.ToLower(strings.TrimPrefix(name, "REJECT_REASON_"))
			samples <- prometheus.MustNewConstMetric(rejectionsDescription, prometheus.CounterValue, float64(totals.rejections[reason]), label)
		}
	}
	buckets := make(map[float64]uint64, len(latencyBounds))
	var cumulativeCount uint64
	for bucket, bound := range latencyBounds {
		cumulativeCount += totals.latencies[bucket]
		buckets[bound] = cumulativeCount
	}
	samples <- prometheus.MustNewConstHistogram(latencyDescription, totals.countLatencies(), totals.latencySeconds, buckets)
}
