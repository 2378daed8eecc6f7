package mvcc

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// groupBucketCount bounds a groupIndex. Groups that share a bucket get the first commit of the earliest.
const groupBucketCount = 1 << 14

// groupIndex knows when each group of a kv.Grouping got its first version, so that a scan for one can skip
// the blocks of earlier ones. Both sides of a split inherit it.
type groupIndex struct {
	// GetGroup must be set before the first Apply. If it is nil, no key has a group.
	GetGroup func(key, value []byte) []byte
	// firstCommits has the lowest commit_ts of each bucket.
	firstCommits map[uint64]keyspace.Timestamp
	// hasUnindexedVersions is set for a store that began without the index.
	hasUnindexedVersions bool
	// lastGroup has a version at or below lastGroupTS. It spares most commits the hash and the map.
	lastGroup   []byte
	lastGroupTS keyspace.Timestamp
}

func (x *groupIndex) observeGroup(key, value []byte, commitTS keyspace.Timestamp) {
	if x.GetGroup == nil {
		return
	}
	group := x.GetGroup(key, value)
	if len(group) == 0 || commitTS >= x.lastGroupTS && bytes.Equal(group, x.lastGroup) {
		return
	}
	bucket := xxhash.Sum64(group) % groupBucketCount
	firstTS, isKnown := x.firstCommits[bucket]
	if !isKnown || commitTS < firstTS {
		firstTS, x.firstCommits[bucket] = commitTS, commitTS
	}
	x.lastGroup, x.lastGroupTS = append(x.lastGroup[:0], group...), firstTS
}

// findGroupStart returns a timestamp below every version of group, which may be zero.
func (x *groupIndex) findGroupStart(group string) keyspace.Timestamp {
	switch firstTS, isKnown := x.firstCommits[xxhash.Sum64String(group)%groupBucketCount]; {
	case x.hasUnindexedVersions:
		return 0
	case !isKnown:
		return math.MaxInt64
	default:
		return firstTS - 1
	}
}

func (x *groupIndex) appendGroups(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendBool(buffer, x.hasUnindexedVersions), len(x.firstCommits))
	for _, bucket := range slices.Sorted(maps.Keys(x.firstCommits)) {
		buffer = wire.AppendUint64(wire.AppendUvarint(buffer, bucket), x.firstCommits[bucket])
	}
	return buffer
}

func (x *groupIndex) decodeGroups(reader *wire.Reader) {
	x.hasUnindexedVersions, x.firstCommits = reader.Byte() != 0, map[uint64]keyspace.Timestamp{}
	for count := reader.Uvarint(); count > 0 && reader.Err() == nil; count-- {
		bucket := reader.Uvarint()
		x.firstCommits[bucket] = keyspace.Timestamp(reader.Uint64())
	}
}
