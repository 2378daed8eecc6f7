package mvcc

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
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
// It is one set of attempts for the whole shard, so evicting a row forgets nothing. An attempt
// has all its locks before any commits, so its later prewrites on every key are duplicates.
type recentCommits struct {
	// floor is at least the commit_ts of every delta that is in no generation.
	floor       keyspace.Timestamp
	generations [2]commitGeneration
	rotatedAt   time.Duration
}

// commitGeneration is an open-addressing table.
type commitGeneration struct {
	slots       []commitSlot
	usedCount   int
	maxCommitTS keyspace.Timestamp
}

// commitSlot holds 64 consecutive start_ts, because a coordinator draws
// consecutive ones. It is empty if bitmap is zero.
type commitSlot struct{ entry, bitmap uint64 }

// getHomeSlot uses the high half of entry, since the low one barely depends on a timestamp's milliseconds.
func (g *commitGeneration) getHomeSlot(entry uint64) *commitSlot {
	return &g.slots[entry>>32&uint64(len(g.slots)-1)]
}

// findSlot returns the slot of entry, or the empty one where it belongs.
func (g *commitGeneration) findSlot(entry uint64) *commitSlot {
	for i := entry; ; i += 1 << 32 {
		if slot := g.getHomeSlot(i); slot.bitmap == 0 || slot.entry == entry {
			return slot
		}
	}
}

func (g *commitGeneration) setBits(entry, bits uint64) {
	if 2*g.usedCount >= len(g.slots) {
		g.grow()
	}
	slot := g.findSlot(entry)
	if slot.bitmap == 0 {
		g.usedCount++
	}
	slot.entry, slot.bitmap = entry, slot.bitmap|bits
}

func (g *commitGeneration) grow() {
	old := g.slots
	g.slots = make([]commitSlot, max(2*len(old), 16))
	for _, slot := range old {
		if slot.bitmap != 0 {
			*g.findSlot(slot.entry) = slot
		}
	}
}

func locateCommit(startTS keyspace.Timestamp) (entry, bit uint64) {
	return uint64(startTS/64) * oddMultiplier, 1 << (startTS % 64)
}

func (c *recentCommits) add(startTS, commitTS keyspace.Timestamp, now time.Duration) {
	current := &c.generations[0]
	if now-c.rotatedAt >= generationDuration || current.usedCount >= generationSize {
		expired := c.generations[1]
		clear(expired.slots)
		c.floor, c.rotatedAt = max(c.floor, expired.maxCommitTS), now
		c.generations = [2]commitGeneration{{slots: expired.slots}, *current}
	}
	current.setBits(locateCommit(startTS))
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
	entry, bit := locateCommit(startTS)
	for i := range c.generations {
		if generation := &c.generations[i]; startTS <= generation.maxCommitTS && generation.findSlot(entry).bitmap&bit != 0 {
			pathDuplicateCounter.Record()
			return true
		}
	}
	return false
}
