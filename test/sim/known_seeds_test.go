package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// It passes only while the bug exists. README.md lists it under "Known issues". A change
// of the simulation's schedule can also end the failure of a seed, which is not a fix.
func TestKnownBugShardStaysUnavailableAfterDamagedStoresAndAnOldDisk(t *testing.T) {
	for _, seed := range []uint64{94006190, 94008114} {
		_, err := runSeed(seed, getLogWriter())
		require.ErrorContains(t, err, "waited 1m0s for the release of every lock", "seed %d", seed)
	}
}
