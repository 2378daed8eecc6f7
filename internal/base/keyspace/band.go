package keyspace

import "slices"

const (
	bandBits = LogicalBits - 2
	// MaxBandCount is the most consecutive timestamps that Align keeps in a band.
	MaxBandCount = tagRangeStart - 1
)

// Band is a quarter of each millisecond's logical counter. A restored cluster issues its timestamps in
// one band, and so recognizes those of its source. Band 0 restricts nothing: any other cluster counts
// from the start of each millisecond, and rarely leaves that band.
type Band uint8

// GetBand returns the band that holds t.
func (t Timestamp) GetBand() Band { return Band(t >> bandBits & 3) }

// SelectBand returns a band that the source of the snapshot backupTS does not use. seed selects one of
// the two that an unrestricted cluster reaches last.
func SelectBand(backupTS Timestamp, seed uint64) Band {
	return slices.DeleteFunc([]Band{3, 2, 1}, func(band Band) bool { return band == backupTS.GetBand() })[seed%2]
}

// Contains reports whether a cluster with band b can have issued t.
func (b Band) Contains(t Timestamp) bool { return b == 0 || t.GetBand() == b }

// Align returns the lowest timestamp from t on at which min(count, MaxBandCount) timestamps lie in b, below its
// tags. It skips the band's first value, so that the snapshot just before a commit is in the band too.
func (b Band) Align(t Timestamp, count uint64) Timestamp {
	if b == 0 {
		if offset := t.getBandOffset(); offset+Timestamp(min(count, MaxBandCount)) > tagRangeStart {
			return t - offset + 1<<bandBits + 1
		}
		return t
	}
	first := t>>LogicalBits<<LogicalBits + Timestamp(b)<<bandBits + 1
	if t+Timestamp(min(count, MaxBandCount)) > first+MaxBandCount {
		first += 1 << LogicalBits
	}
	return max(t, first)
}
