package security

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var certificateExpiry = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "jorvik_certificate_expiry_timestamp_seconds",
	Help: "Unix time at which the loaded node certificate, or a CA certificate of its chain, expires, or 0 without TLS.",
})

var tokenReloadErrors = promauto.NewCounter(prometheus.CounterOpts{
	Name: "jorvik_token_reload_errors_total",
	Help: "Reloads that found the token file unreadable, or with an invalid line.",
})

var certificateReloadErrors = promauto.NewCounter(prometheus.CounterOpts{
	Name: "jorvik_certificate_reload_errors_total",
	Help: "SIGHUP signals after which the certificate directory was invalid, so that the previous certificates stayed in use.",
})
