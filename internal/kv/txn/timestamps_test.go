package txn_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// A suspended machine resumes with a wall clock that has advanced, and a monotonic clock that has not.
func TestStartTimestampFromBeforeASuspendIsNotUsed(t *testing.T) {
	for suspendDuration, expectsPrefetched := range map[time.Duration]bool{0: true, 3 * time.Second: false} {
		s := newScript(t, 10)
		submitFast(s.gateway, "first", takeUnit)
		s.RunFor(stepTime)
		s.host.JumpClock(suspendDuration)
		firstUnallocatedTS, prewrite := s.timestamp, s.holdCommands(primaryTable, kv.OpPrewriteFast)
		s.submitOrder(takeUnit)
		prewrite.waitForMessage()
		var startTS keyspace.Timestamp
		visitCommands(prewrite.messages[0], func(command *kv.Command) { startTS = max(startTS, command.StartTS) })
		require.Equal(t, expectsPrefetched, startTS < firstUnallocatedTS, "suspended for %v", suspendDuration)
	}
}

func TestReadAsksTheOracleOnlyForASnapshotThatItHasNotPassed(t *testing.T) {
	s := newScript(t, 10)
	freshTS := s.read(0).SnapshotTS
	nextTS := s.timestamp
	require.EqualValues(t, 10, s.read(freshTS, stockKey).Rows[0].Counter)
	require.Equal(t, nextTS, s.timestamp)

	s.timestamp += 100
	require.EqualValues(t, 10, s.read(nextTS+50, stockKey).Rows[0].Counter)
	require.Greater(t, s.timestamp, nextTS+100)
	var future txn.ReadResult
	s.coordinator.Read(s.timestamp+1000, [][]byte{stockKey}, func(result txn.ReadResult) { future = result })
	s.RunFor(stepTime)
	require.ErrorIs(t, future.Err, txn.ErrSnapshotOutOfRange)
}
