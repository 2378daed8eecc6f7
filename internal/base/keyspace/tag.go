package keyspace

// The last tagRangeSize counters of each band are for the snapshots that callers keep as cursors. No oracle
// of cluster version 3 issues them, and each cluster uses one, its tag, so it recognizes the cursors of another.
const (
	tagRangeSize  = 1 << 12
	tagRangeStart = 1<<bandBits - tagRangeSize
)

func (t Timestamp) getBandOffset() Timestamp { return t & (1<<bandBits - 1) }

// WithTag returns the timestamp of t's millisecond and band that has the tag of clusterID. The two counters
// at each end of the range are no tags, so the neighbours of an issued timestamp and of a millisecond's end have none.
func (t Timestamp) WithTag(clusterID uint64) Timestamp {
	return t - t.getBandOffset() + tagRangeStart + 2 + Timestamp(clusterID%(tagRangeSize-4))
}

// HaveDistinctTags reports whether each of two clusters takes the other's tag for a foreign one.
func HaveDistinctTags(clusterID, otherID uint64) bool {
	return Timestamp(0).WithTag(otherID).HasForeignTag(clusterID)
}

// HasTag reports whether t has the tag of clusterID. It allows for a caller that has added or subtracted 1.
func (t Timestamp) HasTag(clusterID uint64) bool {
	own := t.WithTag(clusterID)
	return own-1 <= t && t <= own+1
}

// HasForeignTag reports whether t has a tag other than that of clusterID.
func (t Timestamp) HasForeignTag(clusterID uint64) bool { return t.HasAnyTag() && !t.HasTag(clusterID) }

// HasAnyTag reports whether t has the tag of some cluster.
func (t Timestamp) HasAnyTag() bool {
	offset := t.getBandOffset()
	return tagRangeStart+2 <= offset && offset < 1<<bandBits-2
}
