package process

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
)

var (
	buildInfo = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "jorvik_build_info",
		Help: "Always 1. The labels give the role and version of the process.",
	}, []string{"role", "version"})
	memoryBudget = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_memory_budget_bytes",
		Help: "The value of --memory.",
	})
	droppedLogLines = promauto.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_dropped_log_lines_total",
		Help: "Log lines that were lost because standard error was blocked or failed.",
	})
	rarePaths = prometheus.NewDesc("jorvik_rare_path_total", "Executions of a rare code path, such as a recovery step.", []string{"path"}, nil)
)

func init() {
	prometheus.MustRegister(prometheus.CollectorFunc(func(samples chan<- prometheus.Metric) {
		for name, count := range coverage.GetCounts() {
			samples <- prometheus.MustNewConstMetric(rarePaths, prometheus.CounterValue, float64(count), name)
		}
	}))
}
