package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// Rounds on this network are short, so at lower rates each would start as soon as the last has ended.
func TestNodesAtTheirPeakStartFewRounds(t *testing.T) {
	runOverloadOnSeeds(t, longTraceSeedCount, 3, 8, time.Microsecond/4, func(o *overload) {
		const orderRate, warmUpTime, countedTime = 300_000, 60 * time.Millisecond, 120 * time.Millisecond
		stream := o.startStream(newCartShape(2), orderRate/5, time.Second/5)
		o.RunFor(warmUpTime)
		counts := o.countMessages()
		o.RunFor(countedTime)
		raftCount := counts[transport.ChannelRaft]
		stream.requireUnaffected(warmUpTime, latencyTarget/2)
		o.t.Logf("%d Raft messages, p50 %v", raftCount, getPercentile(stream.getLatencies(warmUpTime, codes.OK), 50))
		require.Less(o.t, raftCount, 2500, "Raft messages")
	})
}
