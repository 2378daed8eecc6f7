package shard

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/base/metrics"
)

func newCounter(name, help string) prometheus.Counter {
	return metrics.Server.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

var (
	proposalCount     = newCounter("jorvik_shard_proposals_total", "Log entries proposed by shard leaders.")
	proposedBytes     = newCounter("jorvik_shard_proposed_bytes_total", "Bytes of log entries proposed by shard leaders.")
	loadedRows        = newCounter("jorvik_shard_loaded_rows_total", "Keys whose history a leader had to look up.")
	lockWaits         = newCounter("jorvik_shard_lock_waits_total", "Commands that waited for a lock.")
	droppedPrewrites  = newCounter("jorvik_shard_dropped_prewrites_total", "Prewrites dropped because the shard was backed up.")
	malformedRequests = newCounter("jorvik_shard_malformed_requests_total", "Shard requests that could not be decoded, or had a field outside its limits.")

	roundDuration = metrics.NewStageHistogram(metrics.Server, "jorvik_shard_round_duration_seconds",
		"Time from a proposal or ReadIndex to the release of its replies.")
	roundWait = metrics.NewStageHistogram(metrics.Server, "jorvik_shard_round_wait_seconds",
		"Time from the receipt of a sample of the prewrites to the start of their round.")
	residentBytes = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_shard_resident_bytes",
		Help: "Memory of the balances, stock counters and unredeemed coupons that are resident.",
	})
	lockGauge = metrics.Server.NewGauge(prometheus.GaugeOpts{Name: "jorvik_shard_locks", Help: "Locks on the shards that this node leads."})
)
