package write

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBucketFindsExactlyItsSubmittedPlacements(t *testing.T) {
	// The larger count saturates each of submittedCounts.
	for _, placementCount := range []int{5, 6000} {
		var bucket copyBucket
		placements, isSubmitted := make([]placement, placementCount), make([]bool, placementCount)
		random := rand.New(rand.NewPCG(1, 2))
		for i := range placements {
			placements[i].orderID, placements[i].hash = strconv.Itoa(i), random.Uint64()
		}
		toggle := func(i int) {
			require.Equal(t, isSubmitted[i], bucket.hasSubmitted(&placement{orderID: strconv.Itoa(i), hash: placements[i].hash}))
			if isSubmitted[i] = !isSubmitted[i]; isSubmitted[i] {
				bucket.addSubmitted(&placements[i])
			} else {
				bucket.removeSubmitted(&placements[i])
			}
		}
		for range 20_000 {
			toggle(random.IntN(placementCount))
		}
		for i := range placements {
			if isSubmitted[i] {
				toggle(i)
			}
		}
		require.Nil(t, bucket.submitted)
		require.Zero(t, bucket.submittedCounts)
	}
}
