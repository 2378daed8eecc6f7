package tso

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestEveryCallStartsInTheBand(t *testing.T) {
	for band := keyspace.Band(1); band <= 3; band++ {
		f := newFixture(t, uint64(band), simenv.NetworkConditions{})
		f.oracle.SetBand(band)
		ends := map[keyspace.Timestamp]keyspace.Timestamp{}
		for index := range 300 {
			count := []int{1, 7, 2048, 30_000, 40_000, keyspace.MaxBandCount, 100_000}[index%7]
			f.startCall(count, func(first keyspace.Timestamp) {
				require.Equal(t, band, (first - 1).GetBand())
				require.Equal(t, band, (first + keyspace.Timestamp(min(count, keyspace.MaxBandCount)) - 1).GetBand())
				end := first + keyspace.Timestamp(count)
				for otherFirst, otherEnd := range ends {
					require.True(t, otherEnd <= first || end <= otherFirst, "two calls share a timestamp")
				}
				ends[first] = end
			})
		}
		require.True(t, f.RunUntil(func() bool { return f.openCount == 0 }, time.Second))
	}
}
