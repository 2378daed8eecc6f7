package security

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/jorvik-market/jorvik/internal/metrics"
)

var certificateExpiry = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "jorvik_certificate_expiry_timestamp_seconds",
	Help: "Unix time at which the loaded node certificate expires, or 0 without TLS.",
})

var tokenReloadErrors = metrics.Gateway.NewCounter(prometheus.CounterOpts{
	Name: "jorvik_token_reload_errors_total",
	Help: "Reloads of the token file that failed, and left the previous tokens valid.",
})
