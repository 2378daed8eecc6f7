package process

import (
	"cmp"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/base/runbook"
)

// uncodedCondition is the label of a message without a code.
const uncodedCondition runbook.Code = "OTHER"

// Health is a process's view of itself and of its cluster. As a prometheus.Collector it exports every code of the runbook that applies.
type Health struct {
	// Role is "server" or "gateway".
	Role   string
	Checks []Check
	// ListWarnings, unless nil, returns the messages of conditions that leave the process ready. It may block for a second.
	ListWarnings func() []string
}

var (
	readyDescription = prometheus.NewDesc("jorvik_ready", "1 while /readyz answers 200, and otherwise 0.", []string{"role"}, nil)

	conditionsDescription = prometheus.NewDesc("jorvik_conditions",
		"Messages of /readyz and of jorvik status with this code of the runbook. The metadata leader reports those of the cluster.", []string{"code"}, nil)
)

// Describe implements prometheus.Collector.
func (Health) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- readyDescription
	descriptions <- conditionsDescription
}

// Collect implements prometheus.Collector.
func (h Health) Collect(metrics chan<- prometheus.Metric) {
	var messages []string
	isReady := 1.0
	for _, check := range h.Checks {
		if err := check.Run(); err != nil {
			messages, isReady = append(messages, err.Error()), 0
		}
	}
	metrics <- prometheus.MustNewConstMetric(readyDescription, prometheus.GaugeValue, isReady, h.Role)
	if h.ListWarnings != nil {
		messages = append(messages, h.ListWarnings()...)
	}
	counts := map[runbook.Code]float64{}
	for _, message := range messages {
		code, _ := runbook.CutCode(message)
		counts[cmp.Or(code, uncodedCondition)]++
	}
	for code, count := range counts {
		metrics <- prometheus.MustNewConstMetric(conditionsDescription, prometheus.GaugeValue, count, string(code))
	}
}

// CacheWarnings returns a ListWarnings whose callers share one call of list for each warningsLifetime, so that scrapes add no load.
func CacheWarnings(list func() []string) func() []string {
	const warningsLifetime = 4 * time.Second
	var mutex sync.Mutex
	var warnings []string
	var listedAt time.Time
	return func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(listedAt) > warningsLifetime {
			warnings, listedAt = list(), time.Now()
		}
		return warnings
	}
}
