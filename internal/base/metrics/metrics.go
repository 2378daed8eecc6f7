// Package metrics holds the Prometheus registries of the two roles. They share one
// binary, so a process would otherwise export the other role's metrics as zeros.
// A metric of both roles belongs in Prometheus's default registry.
package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The metrics that only one role exports.
var (
	ServerRegistry  = prometheus.NewRegistry()
	GatewayRegistry = prometheus.NewRegistry()
)

// Server and Gateway create metrics in the registry of their role.
var (
	Server  = promauto.With(ServerRegistry)
	Gateway = promauto.With(GatewayRegistry)
)
