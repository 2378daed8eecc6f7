package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// oracleMonitor fails a run as soon as a gateway receives a timestamp twice, or
// one that is not above all those received before it was requested (S12).
type oracleMonitor struct {
	*simulation
	highest keyspace.Timestamp
	// issued is sorted.
	issued []timestampRange
	// jumpedHosts have had a wrong clock.
	jumpedHosts map[keyspace.Address]bool
}

type timestampRange struct{ first, last keyspace.Timestamp }

type monitoredOracle struct {
	txn.Oracle
	monitor *oracleMonitor
}

func (o monitoredOracle) GetTimestamps(count int, done func(keyspace.Timestamp, error)) {
	floor := o.monitor.highest
	o.Oracle.GetTimestamps(count, func(first keyspace.Timestamp, err error) {
		if err == nil {
			o.monitor.checkTimestamps(first, count, floor)
			o.monitor.checkPhysicalTime(first.Time())
		}
		done(first, err)
	})
}

func (m *oracleMonitor) checkTimestamps(first keyspace.Timestamp, count int, floor keyspace.Timestamp) {
	if first <= floor {
		m.failf("oracle: issued %d for a request made after %d was issued", first, floor)
	}
	added := timestampRange{first, first + keyspace.Timestamp(count) - 1}
	index, _ := slices.BinarySearchFunc(m.issued, first, func(r timestampRange, first keyspace.Timestamp) int { return cmp.Compare(r.last, first) })
	if index < len(m.issued) && m.issued[index].first <= added.last {
		m.failf("oracle: issued %v, which overlaps %v", added, m.issued[index])
	}
	m.issued, m.highest = slices.Insert(m.issued, index, added), max(m.highest, added.last)
}

// checkPhysicalTime fails if a failover or one wrong clock has advanced the timestamps, which would expire holds early.
func (m *oracleMonitor) checkPhysicalTime(physicalTime time.Time) {
	// The requests of one round may use up the counters of a few milliseconds.
	maxLead := 2 * time.Millisecond
	if len(m.jumpedHosts) > 0 {
		// A new oracle may then skip its wait for the bound, which each of a series of failovers raises by 10 ms.
		maxLead = 300 * time.Millisecond
	}
	if len(m.jumpedHosts) > 1 || len(m.jumpedHosts) == 1 && m.scenario.serverCount < 3 {
		return
	}
	if lead := physicalTime.Sub(m.GetTrueTime()); lead > maxLead {
		m.failf("oracle: issued a timestamp that is %v ahead of real time; the wrong clocks are %v", lead, m.jumpedHosts)
	}
}
