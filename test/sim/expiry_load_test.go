package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Short pages give a load as many as it has in a large sale.
func TestLoadOfManyPagesDelaysNoExpiryOnASlowNetwork(t *testing.T) {
	t.Parallel()
	const orderCount, duration = 25_000, 25 * time.Second
	o := startSlowCluster(t, 15*time.Millisecond, scenario{shardsPerNode: 1, abandonRate: 0.05, maxScanRows: 24})
	o.enableExpiry(15 * time.Second)
	o.startStream(newCartShape(1), orderCount, duration).waitForAnswers()
	o.RunFor(o.holdTimeout + 2*time.Second)
	maxDelay := slices.Max(slices.Collect(maps.Values(o.measureExpiryDelays())))
	t.Logf("the longest delay is %v", maxDelay)
	require.Less(t, maxDelay, 2*time.Second)
}
