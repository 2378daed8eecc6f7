package txn_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestWaitingReadCountsEachKeyOnce(t *testing.T) {
	const readCount, loopCount = 40, 2
	for _, keyCount := range []int{9, flow.MaxOutageWeight, flow.MaxOutageWeight + 1} {
		c := newStockedCluster(t, simenv.Config{}, 1)
		reconnect, answeredCount := c.disconnectPrimaryShard(), 0
		for readIndex := range readCount {
			keys := make([][]byte, keyCount)
			for index := range keys {
				keys[index] = makeKey(primaryTable, fmt.Sprint(readIndex, index))
			}
			c.coordinator.Read(0, keys, func(result txn.ReadResult) {
				if result.Err == nil {
					answeredCount++
				}
			})
		}
		c.RunFor(3 * time.Second)
		reconnect()
		c.RunFor(2 * time.Second)
		require.Equal(t, loopCount*(flow.MaxOutageWeight/keyCount), answeredCount, "keyCount=%d", keyCount)
	}
}
