package tso

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
)

var (
	pathRecordForRecovery = coverage.NewPath("batch_recorded_for_recovery")
	pathBatchExpired      = coverage.NewPath("batch_expired_before_request")

	batchRecordCount = metrics.Server.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_oracle_batch_records", Help: "Batch timestamps that are kept for the recovery of orders. Zero except on the metadata leader.",
	})
	refusedBatches = metrics.Server.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_oracle_refused_batches_total", Help: "Batches that got no timestamp because the records were at their limit. Their orders commit more slowly.",
	})
)

// batchLog is a leadership's view of the records, which includes its proposals.
type batchLog struct {
	// proposed holds the records that may not have applied.
	proposed          map[keyspace.Timestamp]keyspace.Timestamp
	proposedExpiredID keyspace.Timestamp
}

// assignBatchTimestamps proposes one entry with the records that round lacks, and returns their
// IDs and the answer to each query. The answers hold once a later Group.Confirm has completed.
func (o *Oracle) assignBatchTimestamps(round []queuedRequest) (newIDs, answers []keyspace.Timestamp) {
	records, log := o.config.Records, &o.batches
	for _, queued := range round {
		for _, query := range queued.batches {
			_, isProposed := log.proposed[query.id]
			switch {
			case query.id <= log.proposedExpiredID || isProposed || records.find(query.id) != 0:
			case !query.isRecovery && records.size >= o.config.MaxRecordBytes:
				refusedBatches.Inc()
			default:
				log.proposed[query.id], newIDs = 0, append(newIDs, query.id)
				if query.isRecovery {
					pathRecordForRecovery.Record()
				}
			}
		}
	}
	if len(newIDs) > 0 {
		firstTS := o.allocate(uint64(len(newIDs)))
		for i, id := range newIDs {
			log.proposed[id] = firstTS + keyspace.Timestamp(i)
		}
		o.config.Group.Propose(encodeRecordsEntry(firstTS, newIDs))
	}
	for _, queued := range round {
		for _, query := range queued.batches {
			answers = append(answers, o.findBatchTimestamp(query.id))
		}
	}
	return newIDs, answers
}

func (o *Oracle) findBatchTimestamp(id keyspace.Timestamp) keyspace.Timestamp {
	if id <= o.batches.proposedExpiredID {
		pathBatchExpired.Record()
		return 0
	}
	if batchTS, isProposed := o.batches.proposed[id]; isProposed {
		return batchTS
	}
	return o.config.Records.find(id)
}

// ExpireBatches drops the records at or below upTo, whose fast attempts must be closed (S25).
func (o *Oracle) ExpireBatches(upTo keyspace.Timestamp) {
	if upTo > o.batches.proposedExpiredID {
		o.batches.proposedExpiredID = upTo
		o.config.Group.Propose(encodeExpiryEntry(upTo))
	}
}
