// Package directory holds the shard directory: the metadata group's replicated Directory, and a process's Cache of it.
// It sends no message. Package meta replicates the one, and fetches the Changes for the other.
package directory

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// pageSize bounds the routes in one reply, and with that the time for
// which a client's first fetch occupies the oracle's connection.
const pageSize = 256

// Directory lists every shard. Its JSON encoding is part of the metadata group's checkpoint.
type Directory struct {
	// Shards is sorted by ID.
	Shards []Record
	// DirectoryVersion is the highest Version in Shards.
	DirectoryVersion uint64
}

// Record is what the directory knows of one shard.
type Record struct {
	keyspace.Route
	// Term is that of Leader, or zero if no leader has reported yet.
	Term uint64
	// Commit is the newest commit that a listed leader has reported, or zero.
	Commit recovery.EntryID `json:",omitzero"`
	// Version is unique, and higher for a later change.
	Version uint64 `json:",omitzero"`
	// Reclaimed is set only by the entries and checkpoints of release 09c3f79.
	Reclaimed reclamation `json:",omitzero"`
}

// Changes holds routes of a Directory, as of Version.
type Changes struct {
	Routes  []keyspace.Route `json:",omitzero"`
	Version uint64
	// HasMore reports that the directory has changes after Version.
	HasMore bool `json:",omitzero"`
}

func (d *Directory) searchShards(id keyspace.ShardID) (index int, isFound bool) {
	return slices.BinarySearchFunc(d.Shards, id, func(r Record, id keyspace.ShardID) int { return cmp.Compare(r.ID, id) })
}

// FindShard returns the record of shard id, or nil. It is valid until the next MergeShard.
func (d *Directory) FindShard(id keyspace.ShardID) *Record {
	if index, isFound := d.searchShards(id); isFound {
		return &d.Shards[index]
	}
	return nil
}

// MayFollow reports whether a leader with the reported descriptor can belong to the directory's history. A replica
// on another history's disk leads only if every other voter of its membership is on one too, so above all if it has none.
func (d *Directory) MayFollow(reported keyspace.Descriptor) bool {
	if known := d.FindShard(reported.ID); known != nil && reported.Epoch < known.Epoch {
		return false
	}
	// No group returns to one voter.
	return len(reported.ListVoters()) > 1 || !slices.ContainsFunc(d.Shards, func(known Record) bool {
		return (known.ID == reported.ID || known.Range.Overlaps(reported.Range)) && len(known.ListVoters()) > 1
	})
}

// IsNewer reports whether MergeShard would change the directory.
func (d *Directory) IsNewer(reported Record) bool {
	known := d.FindShard(reported.ID)
	return (known == nil || reported.Epoch > known.Epoch || reported.Term > known.Term) && !d.isAbandoned(reported)
}

// MergeShard takes the newer descriptor and the newer leader, so reports may
// arrive in any order.
func (d *Directory) MergeShard(reported Record) {
	if !d.IsNewer(reported) {
		return
	}
	d.unlistAbandonedChildren(reported)
	index, isFound := d.searchShards(reported.ID)
	if !isFound {
		d.Shards = slices.Insert(d.Shards, index, reported)
	}
	known := &d.Shards[index]
	if reported.Epoch > known.Epoch {
		known.Descriptor = reported.Descriptor
	}
	if reported.Term > known.Term {
		known.Leader, known.Term = reported.Leader, reported.Term
	}
	known.Reclaimed = cmp.Or(reported.Reclaimed, known.Reclaimed)
	d.DirectoryVersion++
	known.Version = d.DirectoryVersion
}

// GetChanges returns the oldest page of the changes after afterVersion.
func (d *Directory) GetChanges(afterVersion uint64) Changes {
	changes := Changes{Version: d.DirectoryVersion}
	if afterVersion >= d.DirectoryVersion {
		return changes
	}
	var changed []*Record
	for i := range d.Shards {
		if shard := &d.Shards[i]; shard.Version > afterVersion && shard.ID != keyspace.MetaShardID {
			changed = append(changed, shard)
		}
	}
	if len(changed) > pageSize {
		slices.SortFunc(changed, func(a, b *Record) int { return cmp.Compare(a.Version, b.Version) })
		changed = changed[:pageSize]
		changes.Version, changes.HasMore = changed[pageSize-1].Version, true
	}
	for _, shard := range changed {
		changes.Routes = append(changes.Routes, shard.Route)
	}
	return changes
}

// FindRoutes returns the routes that hold positions, which it sorts.
func (d *Directory) FindRoutes(positions []keyspace.Position) Changes {
	slices.Sort(positions)
	found := Changes{Version: d.DirectoryVersion}
	for i := range d.Shards {
		shard := &d.Shards[i]
		if index, _ := slices.BinarySearch(positions, shard.Range.Start); index < len(positions) && shard.Range.Contains(positions[index]) {
			found.Routes = append(found.Routes, shard.Route)
		}
	}
	return found
}
