package mvcc

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

// A stock counter is selling while its placements' locks mostly commit (S34). A counter with few sales, or
// whose locks roll back, keeps its orders waiting, because its locked units may well stay unsold. The score does not
// decay with time: a sold-out item has no commit until its first holds expire, and then has all of its demand at once.
// journal/stock-reserved.md compares other definitions.
const (
	// A commit adds commitScore, and a rollback subtracts 1.
	commitScore   = 4
	sellingScore  = 8 * commitScore
	maxSalesScore = 2 * sellingScore
	// A new leader counts the sales of its predecessors' last inheritedSalesAge.
	inheritedSalesAge = 10 * time.Second
	// A record at maxSalesScore ignores further commits for the rest of a salesPeriod, which spares them the map.
	salesPeriod         = 100 * time.Millisecond
	maxSalesRecordCount = 1 << 16
)

func getSalesPeriod(now time.Duration) uint32 { return uint32(now/salesPeriod) + 1 }

type salesRecord struct {
	score int
	// hasInheritedSales is set once score includes the sales of earlier leaders.
	hasInheritedSales bool
}

// recentSales holds one leader's records by row hash. They only choose between
// a wait and a true failure, so a collision or a lost record is harmless.
type recentSales map[uint64]salesRecord

func (s recentSales) isSelling(row *Row) bool { return s[row.hash].score >= sellingScore }

func (s recentSales) addCommit(lock *Lock, now time.Duration) {
	if !lock.isStockDecrement || lock.row.maxScorePeriod == getSalesPeriod(now) {
		return
	}
	if s.addSales(lock.row.hash, 1) == maxSalesScore {
		lock.row.maxScorePeriod = getSalesPeriod(now)
	}
}

func (s recentSales) addSales(hash uint64, saleCount int) (score int) {
	record, isKnown := s[hash]
	if !isKnown && len(s) >= maxSalesRecordCount {
		clear(s)
	}
	record.score = min(record.score+saleCount*commitScore, maxSalesScore)
	s[hash] = record
	return record.score
}

func (s recentSales) addRollback(lock *Lock) {
	if !lock.isStockDecrement || lock.Failure != 0 {
		return
	}
	if record := s[lock.row.hash]; record.score > 0 {
		record.score--
		lock.row.maxScorePeriod = 0
		s[lock.row.hash] = record
	}
}

// isSelling reports whether row is selling for an attempt that began at startTS, which is zero for a check.
// In a leadership's first inheritedSalesAge, the sales that earlier leaders have left in the write buffers count too.
func (e *Evaluator) isSelling(row *Row, startTS keyspace.Timestamp, now time.Duration) bool {
	if now-e.startedAt <= inheritedSalesAge && !e.sales[row.hash].hasInheritedSales {
		oldestTS := keyspace.NewTimestamp(max(startTS, e.inheritedCommitTS).Time().Add(-inheritedSalesAge))
		e.sales.addSales(row.hash, e.state.countBufferedDecrements(row, oldestTS, e.inheritedCommitTS))
		record := e.sales[row.hash]
		record.hasInheritedSales = true
		e.sales[row.hash] = record
	}
	return e.sales.isSelling(row)
}

// countBufferedDecrements counts the negative deltas of row from oldestTS to newestTS, until they give maxSalesScore.
func (s *State) countBufferedDecrements(row *Row, oldestTS, newestTS keyspace.Timestamp) (count int) {
	s.visitInMemory(row.key, row.hash, func(cell storage.Cell) (needsMore bool, _ error) {
		counter, deltas := decodeCounter(cell.Value)
		for deltas.Len() > 0 {
			if change := counter.readDelta(&deltas); change.amount < 0 && oldestTS <= change.commitTS && change.commitTS <= newestTS {
				count++
			}
		}
		return counter.maxCommitTS >= oldestTS && count*commitScore < maxSalesScore, nil
	})
	return count
}
