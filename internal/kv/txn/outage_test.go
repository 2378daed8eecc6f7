package txn_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func (c *cluster) disconnectPrimaryShard() (reconnect func()) {
	isConnected := false
	c.Intercept(func(message simenv.Message) bool { return isConnected || message.To != c.routes[0].Leader })
	return func() { isConnected = true }
}

func TestFewCallsWaitForAShardBeyondAFailover(t *testing.T) {
	const callCount, loopCount = 3000, 2
	c := newStockedCluster(t, simenv.Config{}, 1)
	reconnect, openCount, failedCount := c.disconnectPrimaryShard(), callCount, 0
	finishCall := func(err error) {
		if openCount--; err != nil {
			require.ErrorIs(t, err, txn.ErrUnavailable)
			failedCount++
		}
	}
	for index := range callCount / 3 {
		key := makeKey(primaryTable, fmt.Sprint(index))
		c.coordinator.Read(0, [][]byte{key}, func(result txn.ReadResult) { finishCall(result.Err) })
		c.coordinator.Inspect(key, func(result txn.Result) { finishCall(result.Err) })
		c.coordinator.Fence(key, []byte{1}, func(result txn.Result) { finishCall(result.Err) })
	}
	c.RunFor(2 * time.Second)
	require.Zero(t, failedCount, "a failover fails no call")
	c.RunFor(time.Second)
	require.Equal(t, loopCount*flow.MaxOutageWeight, openCount)
	reconnect()
	c.RunFor(2 * time.Second)
	require.Equal(t, []int{0, callCount - loopCount*flow.MaxOutageWeight}, []int{openCount, failedCount})
}

func TestReadsOfASilentShardLeaveRoomForOthers(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 1)
	c.disconnectPrimaryShard()
	keys := append(slices.Repeat([][]byte{stockKey}, flow.MaxReadKeys/4), makeKey(primaryTable, "order"))
	for range 8 {
		c.coordinator.Read(0, keys, func(txn.ReadResult) {})
	}
	require.NoError(t, c.read(0).Err, "the readiness probe")
	c.RunFor(time.Second)
	require.NoError(t, c.read(0, stockKey).Err)
}

func TestReadsAtTheirLimitGetNoReadOfAWriteRefused(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 1)
	c.disconnectPrimaryShard()
	keys := slices.Repeat([][]byte{makeKey(primaryTable, "order")}, flow.MaxReadKeys)
	for range 2 { // One for each loop.
		c.coordinator.Read(0, keys, func(txn.ReadResult) {})
	}
	require.ErrorIs(t, c.read(0, stockKey).Err, txn.ErrOverloaded)
	var result *txn.ReadResult
	c.coordinator.ReadForWrite(0, [][]byte{stockKey}, func(actual txn.ReadResult) { result = &actual })
	c.waitUntil(func() bool { return result != nil })
	require.NoError(t, result.Err)
}
