package meta

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// allocateShardID returns an ID that no shard has had, given the leader's term.
//
// A recovery that lost commits of the metadata group may have set NextShardID back. The
// servers' reports show most of the forgotten IDs, but not those of silent servers or of
// splits that are still in a log. Such a recovery raises the term by recovery.UnseenTermCount (S27),
// so an ID that is at least the term's multiple of that skips those too.
func (l *leader) allocateShardID(term uint64) keyspace.ShardID {
	id := max(l.executor.nextShardID, keyspace.ShardID(term-term%keyspace.UnseenTermCount))
	for i := range l.state.Shards {
		id = max(id, l.state.Shards[i].ID+1)
	}
	for _, s := range l.sessions {
		for _, hosted := range s.report.Replicas {
			id = max(id, hosted.ShardID+1)
		}
	}
	l.executor.nextShardID = id + 1
	return id
}
