package continuous

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/base/metrics"
)

func newCounter(name, help string) prometheus.Counter {
	return metrics.Server.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

var (
	lagGauge = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_backup_lag_seconds",
		Help: "Age of the latest time that the continuous backup can restore. Zero unless one runs and this server leads the metadata group.",
	})
	failureCount  = newCounter("jorvik_backup_failures_total", "Steps of the continuous backup that failed, and are retried.")
	writtenBytes  = newCounter("jorvik_backup_written_bytes_total", "Bytes of the objects that this server has written to a continuous backup.")
	restoredBytes = newCounter("jorvik_backup_restored_bytes_total", "Bytes of the keys and values that this server has restored from a continuous backup.")
)
