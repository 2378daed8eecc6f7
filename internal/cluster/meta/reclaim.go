package meta

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// reclamation is a shard's range after an accepted loss, and the term of the entry that committed it. The loss may
// have undone splits of that range, whose children can return and elect leaders. Every later child has at least Term.
type reclamation struct {
	Range keyspace.Range
	Term  uint64
}

func (r reclamation) excludes(record shardRecord) bool {
	return record.ID != keyspace.MetaShardID && record.Term < r.Term && r.Range.Contains(record.Range.Start)
}

// findReclamation returns the reclamation that led shows, or zero unless its descriptor may follow an accepted loss that the directory lacks.
func (s *state) findReclamation(led *leadershipReport) reclamation {
	var listedTerm uint64
	if known := s.findShard(led.Descriptor.ID); known != nil {
		listedTerm = known.Term
	}
	// The survivor may have missed elections, so its forced term is less than UnseenTermCount above the listed one.
	if led.Descriptor.ID == keyspace.MetaShardID || led.DescriptorTerm < listedTerm+recovery.UnseenTermCount/2 {
		return reclamation{}
	}
	return reclamation{led.Descriptor.Range, led.DescriptorTerm}
}

// isGivenUp reports whether the leader of reported belongs to a history that an accepted loss has replaced.
func (s *state) isGivenUp(reported shardRecord) bool {
	return slices.ContainsFunc(s.Shards, func(known shardRecord) bool { return known.Reclaimed.excludes(reported) })
}

// hasOtherOwner reports whether reported is not listed, and must wait until a listed shard reports that it has split off those keys.
// An ordinary child precedes its parent's report, unless that parent may follow an accepted loss, which may also have raised the child's term.
func (s *state) hasOtherOwner(reported keyspace.Descriptor) bool {
	return s.findShard(reported.ID) == nil && slices.ContainsFunc(s.Shards, func(known shardRecord) bool {
		return known.Range.Contains(reported.Range.Start) && (known.Range.Start == reported.Range.Start || known.Term >= recovery.UnseenTermCount)
	})
}

// findUnlistedChild returns the record of led.Child, if led is the first report of its split. One command lists both. Otherwise
// the child's keys would have no shard until its leader reports, and a given-up child with an accepted loss of its own could get them.
func (s *state) findUnlistedChild(from keyspace.Address, led *leadershipReport) (record shardRecord, isFound bool) {
	parent, child := s.findShard(led.Descriptor.ID), led.Child
	if parent == nil || child == nil || !parent.Range.Contains(child.Descriptor.Range.Start) {
		return record, false
	}
	record = shardRecord{Route: keyspace.Route{Descriptor: child.Descriptor, Leader: from}, Term: child.Term, Reclaimed: s.findReclamation(child)}
	hasListedChild := slices.ContainsFunc(s.Shards, func(known shardRecord) bool {
		return known.ID != parent.ID && known.Range.Overlaps(record.Range)
	})
	return record, !hasListedChild && s.mayFollow(child.Descriptor)
}

// getReclaimedTerm returns the highest term of a reclamation, or zero.
func (s *state) getReclaimedTerm() (term uint64) {
	for i := range s.Shards {
		term = max(term, s.Shards[i].Reclaimed.Term)
	}
	return term
}

// observeReclaimVersion drops the cached routes if an accepted loss may have given up one of their shards, which no
// list of changes shows. It reports whether it has. A client with the whole directory routes with its former copy meanwhile.
func (c *Client) observeReclaimVersion(version uint64) (isDropped bool) {
	cache := &c.directory
	if version == cache.reclaimVersion {
		return false
	}
	cache.reclaimVersion, cache.version, cache.routes = version, 0, nil
	if c.config.IsDirectoryLazy && cache.published.Load() != nil {
		cache.publishRoutes()
	}
	return true
}
