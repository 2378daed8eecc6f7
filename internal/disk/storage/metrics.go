package storage

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/base/metrics"
)

var (
	writtenBytes = metrics.Server.NewCounterVec(prometheus.CounterOpts{
		Name: "jorvik_storage_written_bytes_total", Help: "Bytes written to segment files.",
	}, []string{"reason"})
	checkpointBytes = writtenBytes.WithLabelValues("checkpoint")
	mergeBytes      = writtenBytes.WithLabelValues("merge")
	importBytes     = writtenBytes.WithLabelValues("import")

	lookupReads = metrics.Server.NewCounterVec(prometheus.CounterOpts{
		Name: "jorvik_storage_lookup_reads_total",
		Help: "File reads by lookups. Index reads are misses of the index page cache, partition reads fill the block cache, and list reads are for one shopper's orders.",
	}, []string{"kind"})
	blockReads     = lookupReads.WithLabelValues("block")
	indexReads     = lookupReads.WithLabelValues("index")
	partitionReads = lookupReads.WithLabelValues("partition")
	positionReads  = lookupReads.WithLabelValues("list")

	runCount = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_storage_runs", Help: "Sorted runs in all open stores. They grow in number during a peak, and are merged afterwards.",
	})
	keyIndexBytes = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_storage_key_index_bytes", Help: "Bytes of the key indexes of all open stores.",
	})
	keyIndexEvictedBytes = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_storage_key_index_evicted_bytes_total", Help: "Bytes evicted from key indexes for lack of memory.",
	})
	cachedPageBytes = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_storage_index_cache_bytes", Help: "Bytes of cached index pages.",
	})
	cachedBlockBytes = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_storage_block_cache_bytes", Help: "Bytes of cached blocks.",
	})
	writeStalls = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_storage_write_stalls_total", Help: "Checkpoints that waited for a merge.",
	})
	mergeFailures = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_storage_merge_failures_total", Help: "Merges that ended with an I/O error or found corruption.",
	})
)
