package mvcc

import "time"

// A stock counter is selling while its placements' locks mostly commit (S34). A counter with few sales, or
// whose locks roll back, keeps its orders waiting, because its locked units may well stay unsold.
// journal/stock-reserved.md compares other definitions.
const (
	// A commit adds commitScore, and a rollback subtracts 1.
	commitScore   = 4
	sellingScore  = 8 * commitScore
	maxSalesScore = 2 * sellingScore
	// salesTimeout without a commit resets the score.
	salesTimeout = 10 * time.Second
	// A record at maxSalesScore ignores further commits for the rest of a salesPeriod, which spares them the map.
	salesPeriod         = 100 * time.Millisecond
	maxSalesRecordCount = 1 << 16
)

func getSalesPeriod(now time.Duration) uint32 { return uint32(now/salesPeriod) + 1 }

type salesRecord struct {
	score       int
	committedAt time.Duration
}

func (r salesRecord) getScore(now time.Duration) int {
	if now-r.committedAt > salesTimeout {
		return 0
	}
	return r.score
}

// recentSales holds one leader's records by row hash. They only choose between
// a wait and a true failure, so a collision or a lost record is harmless.
type recentSales map[uint64]salesRecord

func (s recentSales) isSelling(row *Row, now time.Duration) bool {
	return s[row.hash].getScore(now) >= sellingScore
}

func (s recentSales) addCommit(lock *Lock, now time.Duration) {
	if !lock.isStockDecrement || lock.row.maxScorePeriod == getSalesPeriod(now) {
		return
	}
	record, isKnown := s[lock.row.hash]
	if !isKnown && len(s) >= maxSalesRecordCount {
		clear(s)
	}
	record = salesRecord{score: min(record.getScore(now)+commitScore, maxSalesScore), committedAt: now}
	if s[lock.row.hash] = record; record.score == maxSalesScore {
		lock.row.maxScorePeriod = getSalesPeriod(now)
	}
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
