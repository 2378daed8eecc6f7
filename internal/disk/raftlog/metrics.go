package raftlog

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
)

var (
	syncDuration = metrics.Server.NewHistogram(prometheus.HistogramOpts{
		Name:    "jorvik_raftlog_sync_duration_seconds",
		Help:    "Time to write and fsync one frame of the Raft log, or its END file.",
		Buckets: metrics.LatencyBuckets,
	})
	writtenBytes = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_raftlog_written_bytes_total",
		Help: "Bytes written to the Raft log, with padding.",
	})
	readBytes = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_raftlog_read_bytes_total",
		Help: "Bytes read from the Raft log for entries that were not cached.",
	})
	writeErrors = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_raftlog_write_errors_total",
		Help: "Rounds of the Raft log whose write or fsync failed.",
	})
	damagedRanges = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_raftlog_damaged_ranges_total",
		Help: "Corrupt, unreadable or missing ranges of the Raft log that the start of the server skipped.",
	})
	retainedBytes = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_raftlog_retained_bytes",
		Help: "Size of the Raft log segments that a restart would replay.",
	})

	pathWriteRetry      = coverage.NewPath("raftlog_write_retry")
	pathReplayCacheRead = coverage.NewPath("raftlog_replay_cache_read")
	pathDiskRead        = coverage.NewPath("raftlog_disk_read")
	pathRelocation      = coverage.NewPath("raftlog_relocation")
)
