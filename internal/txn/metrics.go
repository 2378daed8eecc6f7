package txn

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/metrics"
)

var startWaits = metrics.Gateway.NewCounter(prometheus.CounterOpts{Name: "jorvik_gateway_start_waits_total", Help: "x"})
var fallbacks = metrics.Gateway.NewCounter(prometheus.CounterOpts{Name: "jorvik_gateway_fallbacks_total", Help: "x"})
