package keyspace

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoIssuedTimestampOrNeighbourHasAForeignTag(t *testing.T) {
	for band := range Band(4) {
		for next := Timestamp(7 << LogicalBits); next < 9<<LogicalBits; next += 61 {
			for _, count := range []uint64{1, 100, MaxBandCount} {
				first := band.Align(next, count)
				last := first + Timestamp(count) - 1
				if first < next || first.GetBand() != last.GetBand() || (first - 1).HasForeignTag(2000) || (last + 1).HasForeignTag(2000) || last >= last.WithTag(0) {
					t.Fatalf("band %d issues %d to %d from %d on", band, first, last, next)
				}
			}
		}
	}
}

func TestTagsTellClustersApart(t *testing.T) {
	for clusterID := range uint64(2 * tagRangeSize) {
		issued := Timestamp(7<<LogicalBits + clusterID%4<<bandBits + 5)
		tagged := issued.WithTag(clusterID)
		require.Equal(t, issued>>bandBits, tagged>>bandBits)
		require.False(t, tagged.HasForeignTag(clusterID) || (tagged-1).HasForeignTag(clusterID) || (tagged+1).HasForeignTag(clusterID))
		require.True(t, tagged.HasForeignTag(clusterID+2))
	}
}
