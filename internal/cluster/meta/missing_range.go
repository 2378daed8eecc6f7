package meta

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// missingRangeHeartbeats is how many heartbeat intervals a range may be unlisted before it counts as missing.
// In an ordinary split the child's range is unlisted from the parent's report until the child's.
const missingRangeHeartbeats = 10

// listUnlistedRanges returns the parts of the tables that no shard in the directory has.
func (s *state) listUnlistedRanges() (unlisted []keyspace.Range) {
	var ranges []keyspace.Range
	for i := range s.Shards {
		if s.Shards[i].ID != keyspace.MetaShardID {
			ranges = append(ranges, s.Shards[i].Range)
		}
	}
	slices.SortFunc(ranges, func(a, b keyspace.Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, spec := range s.Tables {
		unlisted = append(unlisted, spec.Table.Range().ListGaps(ranges)...)
	}
	return unlisted
}

// observeUnlistedRanges runs at each tick.
func (l *leader) observeUnlistedRanges() {
	unlistedSince := map[keyspace.Range]time.Duration{}
	for _, keys := range l.state.listUnlistedRanges() {
		unlistedSince[keys] = cmp.Or(l.unlistedSince[keys], l.runtime.Now())
	}
	l.unlistedSince = unlistedSince
}

// listMissingRanges returns the sorted ranges that were unlisted at the last tick, and for missingRangeHeartbeats before it.
func (l *leader) listMissingRanges() (missing []keyspace.Range) {
	for keys, since := range l.unlistedSince {
		if l.lastTickAt-max(since, l.observingSince) >= missingRangeHeartbeats*l.config.HeartbeatInterval {
			missing = append(missing, keys)
		}
	}
	slices.SortFunc(missing, func(a, b keyspace.Range) int { return cmp.Compare(a.Start, b.Start) })
	return missing
}
