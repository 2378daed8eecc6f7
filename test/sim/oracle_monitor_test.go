package sim

import (
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/txn"
)

// oracleMonitor fails a run as soon as a gateway receives a timestamp twice, or
// one that is not above all those received before it was requested (S12).
type oracleMonitor struct {
	*simulation
	highest keyspace.Timestamp
	issued  map[keyspace.Timestamp]bool
}

type monitoredOracle struct {
	txn.Oracle
	monitor *oracleMonitor
}

func (o monitoredOracle) GetTimestamps(count int, done func(keyspace.Timestamp, error)) {
	floor := o.monitor.highest
	o.Oracle.GetTimestamps(count, func(first keyspace.Timestamp, err error) {
		if err == nil {
			o.monitor.checkTimestamps(first, count, floor)
		}
		done(first, err)
	})
}

func (m *oracleMonitor) checkTimestamps(first keyspace.Timestamp, count int, floor keyspace.Timestamp) {
	if first <= floor {
		m.failf("oracle: issued %d for a request made after %d was issued", first, floor)
	}
	for timestamp := first; timestamp < first+keyspace.Timestamp(count); timestamp++ {
		if m.issued[timestamp] {
			m.failf("oracle: issued %d twice", timestamp)
		}
		m.issued[timestamp] = true
		m.highest = max(m.highest, timestamp)
	}
}
