package connlimit

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Each test passes only while its bug exists. docs/known-issues.md lists them.

func TestKnownBugFloodThatRefillsThePoolDisplacesASlowerHandshake(t *testing.T) {
	const capacity, cost = 32 << 20, 24 << 10
	// The single source is the member's own address.
	for _, sourceCount := range []int{1, 2000} {
		synctest.Test(t, func(t *testing.T) {
			p := newTestPool(capacity)
			p.addConnection("member", "10.0.0.0", cost)
			for index := range 2000 {
				time.Sleep(50 * time.Microsecond)
				source := index % sourceCount
				p.addConnection("flood", fmt.Sprintf("10.0.%d.%d", source/256, source%256), cost)
			}
			require.True(t, slices.Contains(p.evicted, "member"))
		})
	}
}
