package budget

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/base/metrics"
)

var refusedConnections = metrics.Gateway.NewCounter(prometheus.CounterOpts{
	Name: "jorvik_gateway_refused_connections_total",
	Help: "Connections that served only health checks because the gateway was at its limit of connections or memory.",
})

var refusedCalls = metrics.Gateway.NewCounter(prometheus.CounterOpts{
	Name: "jorvik_gateway_refused_calls_total",
	Help: "Calls and streams refused because the gateway was at its limit of either, or of memory.",
})

var floodRefusals = metrics.Gateway.NewCounter(prometheus.CounterOpts{
	Name: "jorvik_gateway_flood_refusals_total",
	Help: "Orders refused because their caller overloaded the cluster, and delayed the orders of other callers.",
})

var evictedConnections = metrics.Gateway.NewCounter(prometheus.CounterOpts{
	Name: "jorvik_gateway_evicted_connections_total",
	Help: "Connections closed because their clients had stalled while other requests needed their memory.",
})

var evictedAnonymousConnections = metrics.Gateway.NewCounter(prometheus.CounterOpts{
	Name: "jorvik_gateway_evicted_anonymous_connections_total",
	Help: "Connections that had presented no valid token, and were closed because such connections exceeded their memory.",
})

var reservedBytes = metrics.Gateway.NewGauge(prometheus.GaugeOpts{
	Name: "jorvik_gateway_reserved_bytes",
	Help: "Memory reserved for connections, requests and replies. The limit is half of the memory budget.",
})

var calls = metrics.Gateway.NewCounterVec(prometheus.CounterOpts{
	Name: "jorvik_gateway_calls_total",
	Help: "Ended calls and gRPC streams, by the name of their valid token, which is empty without tokens, and by gRPC code.",
}, []string{"token", "method", "code"})
