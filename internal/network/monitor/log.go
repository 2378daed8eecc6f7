package monitor

import (
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/network/health"
)

var (
	pathRelayedRequest = coverage.NewPath("monitor_request_relayed")
	pathDegraded       = coverage.NewPath("monitor_server_degraded")

	relayedLinks = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "jorvik_relayed_link", Help: "One for each server that this process reaches through another.",
	}, []string{"server"})
	isDegradedGauge = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_degraded", Help: "One while gateways or peers find this server much slower than the others.",
	})
	cpuStallSeconds = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_cpu_stall_seconds", Help: "Recurring longest wait for a CPU that this server's own work does not explain.",
	})
	stolenCPURatio = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_stolen_cpu_ratio", Help: "Part of the machine's cores that its host has recently withheld. A large cluster leads where it is low.",
	})
	forwardedMessages = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_relayed_messages_total", Help: "Messages passed on between two processes whose own link is slow or broken.",
	})
	degradations = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_degradations_total", Help: "Times that gateways or peers have found this server degraded.",
	})
)

func init() { resetRelayedLinks() }

// resetRelayedLinks leaves one series without a server, so that the metric always exists.
func resetRelayedLinks() {
	relayedLinks.Reset()
	relayedLinks.WithLabelValues("").Set(0)
}

func (m *Monitor) logSuspects(former, current []health.Suspect) {
	if slices.Equal(former, current) {
		return
	}
	resetRelayedLinks()
	for _, suspect := range current {
		if suspect.Relay != "" {
			relayedLinks.WithLabelValues(strings.ToValidUTF8(string(suspect.Address), "\ufffd")).Set(1) // Any other label panics.
		}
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

func (m *Monitor) logDegradations(former, current health.View) {
	switch wasDegraded, isDegraded := former.IsDegraded(m.LocalAddress()), current.IsDegraded(m.LocalAddress()); {
	case isDegraded && !wasDegraded:
		pathDegraded.Record()
		degradations.Inc()
		isDegradedGauge.Set(1)
		m.config.Logger.Warn("this server answers later than the others; handing over leadership",
			"disk_delay", m.server.GetDiskDelay(), "cpu_stall", m.GetCPUState().Stall)
	case wasDegraded && !isDegraded:
		isDegradedGauge.Set(0)
		m.config.Logger.Info("this server is no longer degraded")
	}
}
