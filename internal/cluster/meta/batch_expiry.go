package meta

import "github.com/jorvik-market/jorvik/internal/base/keyspace"

// batchExpiry drops the oracle's batch records (S25).
type batchExpiry struct {
	// agedTS was issued one Config.BatchRetention before the next round, or is zero.
	agedTS    keyspace.Timestamp
	isClosing bool
}

func (l *leader) expireBatches() {
	e := &l.batchExpiry
	upTo := e.agedTS
	e.agedTS = l.oracle.Issue()
	if upTo == 0 || e.isClosing || l.batchRecords.Count() == 0 || l.config.CloseFastAttempts == nil {
		return
	}
	e.isClosing = true
	groupLoop := l.group.Loop()
	// Like any timestamp, upTo leaves only once a bound above it has committed.
	l.group.Confirm(func() {
		l.config.CloseFastAttempts(upTo, func(err error) {
			groupLoop.Post(l.whileLeading(func() {
				e.isClosing = false
				if err != nil {
					l.logger.Warn("cannot drop batch records; the next round repeats it", "record_count", l.batchRecords.Count(), "error", err)
					return
				}
				l.oracle.ExpireBatches(upTo)
			}))
		})
	})
}
