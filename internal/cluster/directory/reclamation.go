package directory

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// reclamation is a shard's range after an accepted loss of release 09c3f79, and the term of the entry that committed it.
// The loss may have undone splits of that range. Their children have a lower term, and every later child has at least Term.
//
// No leader proposes one any more (S32). A stored one must still apply as it did, or a replica that
// replays its entry would list other shards than a replica whose checkpoint includes it.
type reclamation struct {
	Range keyspace.Range
	Term  uint64
}

func (r reclamation) excludes(record Record) bool {
	return record.ID != keyspace.MetaShardID && record.Term < r.Term && r.Range.Contains(record.Range.Start)
}

// isAbandoned reports whether a stored reclamation excludes reported.
func (d *Directory) isAbandoned(reported Record) bool {
	return slices.ContainsFunc(d.Shards, func(known Record) bool { return known.Reclaimed.excludes(reported) })
}

// unlistAbandonedChildren deletes the other shards that parent.Reclaimed excludes.
func (d *Directory) unlistAbandonedChildren(parent Record) {
	d.Shards = slices.DeleteFunc(d.Shards, func(known Record) bool { return known.ID != parent.ID && parent.Reclaimed.excludes(known) })
}
