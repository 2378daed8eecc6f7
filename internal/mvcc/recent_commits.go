package mvcc

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/keyspace"
)

const (
	// A generation of recentCommits ends at either limit. Attempts that began
	// before the previous generation must retry on a counter that changed since.
	generationDuration = time.Second
	generationSize     = 1 << 17
)

var (
	pathCounterFloor     = coverage.NewPath("s9_floor")
	pathDuplicateCounter = coverage.NewPath("s9_duplicate_prewrite")
)

// recentCommits stops a duplicated prewrite from applying a delta twice (S9).
// It is one set for the whole shard, so evicting a row forgets nothing. A hash
// collision costs a retry, never a second delta.
type recentCommits struct {
	// floor is at least the commit_ts of every delta that is in no generation.
	floor       keyspace.Timestamp
	generations [2]commitGeneration
	rotatedAt   time.Duration
}

type commitGeneration struct {
	// bitmaps holds 64 consecutive start_ts of one key per entry, because a
	// coordinator draws consecutive ones.
	bitmaps     map[uint64]uint64
	maxCommitTS keyspace.Timestamp
}

func locateCommit(row *Row, startTS keyspace.Timestamp) (entry, bit uint64) {
	return row.hash + uint64(startTS/64), 1 << (startTS % 64)
}

func (c *recentCommits) add(row *Row, startTS, commitTS keyspace.Timestamp, now time.Duration) {
	current := &c.generations[0]
	if now-c.rotatedAt >= generationDuration || len(current.bitmaps) >= generationSize {
		expired := c.generations[1]
		clear(expired.bitmaps)
		c.floor, c.rotatedAt = max(c.floor, expired.maxCommitTS), now
		c.generations = [2]commitGeneration{{bitmaps: expired.bitmaps}, *current}
	}
	if current.bitmaps == nil {
		current.bitmaps = map[uint64]uint64{}
	}
	entry, bit := locateCommit(row, startTS)
	current.bitmaps[entry] |= bit
	current.maxCommitTS = max(current.maxCommitTS, commitTS)
}

// mayContain reports whether the attempt startTS may have committed on row.
func (c *recentCommits) mayContain(row *Row, startTS keyspace.Timestamp) bool {
	if startTS > row.counter.maxCommitTS {
		return false
	}
	if startTS <= c.floor {
		pathCounterFloor.Record()
		return true
	}
	entry, bit := locateCommit(row, startTS)
	for i := range c.generations {
		if generation := &c.generations[i]; startTS <= generation.maxCommitTS && generation.bitmaps[entry]&bit != 0 {
			pathDuplicateCounter.Record()
			return true
		}
	}
	return false
}
