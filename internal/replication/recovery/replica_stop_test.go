package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestStopWritesItsPlanOnceAfterCopyingEveryEntry(t *testing.T) {
	var stop ReplicaStop
	newChunk := func(token, firstIndex uint64) LogChunk {
		return LogChunk{Token: token, FirstIndex: firstIndex, Entries: []*raftpb.Entry{{Index: &firstIndex}}}
	}
	require.False(t, stop.ReceiveChunk(newChunk(0, 0)), "without a plan")
	plan := ForceRequest{Source: keyspace.Replica{ID: 2}, SourceToken: 7, CommonIndex: 10}
	plan.Membership.Entry.Index = 13
	require.True(t, stop.AcceptPlan(plan, 15))
	require.False(t, stop.AcceptPlan(ForceRequest{}, 15))

	for index := uint64(11); index <= 12; index++ {
		_, isReady := stop.BeginWrite()
		require.False(t, isReady)
		request, isNeeded := stop.GetLogRequest()
		require.True(t, isNeeded)
		require.Equal(t, LogChunk{Token: 7, FirstIndex: index}, request)
		require.False(t, stop.ReceiveChunk(newChunk(8, index)), "from another stop of the source")
		require.True(t, stop.ReceiveChunk(newChunk(7, index)))
		require.False(t, stop.ReceiveChunk(newChunk(7, index)), "a duplicate")
	}
	copied, isReady := stop.BeginWrite()
	require.True(t, isReady)
	require.Len(t, copied, 2)
	_, isReady = stop.BeginWrite()
	require.False(t, isReady)
}
