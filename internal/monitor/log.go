package monitor

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/health"
	"github.com/jorvik-market/jorvik/internal/metrics"
)

var (
	pathRelayedRequest = coverage.NewPath("monitor_request_relayed")
	pathDegraded       = coverage.NewPath("monitor_server_degraded")

	suspectCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_suspect_servers", Help: "Servers that answer this process much later than the others, or not at all.",
	})
	forwardedMessages = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_relayed_messages_total", Help: "Messages passed on between two processes whose own link is slow or broken.",
	})
	degradations = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_degradations_total", Help: "Times that gateways or peers have found this server degraded.",
	})
)

func (m *Monitor) logSuspects(former, current []health.Suspect) {
	suspectCount.Set(float64(len(current)))
	for _, suspect := range current {
		if !slices.Contains(former, suspect) {
			m.config.Logger.Warn("a server answers late or not at all", "server", suspect.Address, "relay", suspect.Relay)
		}
	}
	for _, suspect := range former {
		if !m.IsSuspect(suspect.Address) {
			m.config.Logger.Info("a server is no longer suspect", "server", suspect.Address)
		}
	}
}

func (m *Monitor) logVerdicts(former, current health.View) {
	switch wasDegraded, isDegraded := former.IsDegraded(m.LocalAddress()), current.IsDegraded(m.LocalAddress()); {
	case isDegraded && !wasDegraded:
		pathDegraded.Record()
		degradations.Inc()
		m.config.Logger.Warn("this server answers later than the others; handing over leadership", "disk_delay", m.server.GetDiskDelay())
	case wasDegraded && !isDegraded:
		m.config.Logger.Info("this server is no longer degraded")
	}
}
