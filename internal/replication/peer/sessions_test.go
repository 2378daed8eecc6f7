package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const testInterval = 200 * time.Millisecond

// testNode sends heartbeats to one peer.
type testNode struct {
	*Sessions
	member      keyspace.Replica
	resumeCount int
}

func startNode(t *testing.T, host *simenv.Host, peerAddress keyspace.Address) *testNode {
	process, clock := host.Start(), NewClock(testInterval, time.Second)
	n := &testNode{member: keyspace.Replica{NodeID: 1, Address: host.Address()}}
	n.Sessions = NewSessions(Config{
		Runtime: process, Network: process, Logger: process.Logger(), Clock: clock,
		NodeID: n.member.NodeID, Process: recovery.ProcessID(process.Uint64() | 1), ContactInterval: testInterval / 4,
		GetCondition: func() Condition { return Condition{} }, GetFitness: func() Fitness { return Fitness{} },
		OnNewProcess:   func(keyspace.Address) {},
		OnStatusChange: func() {}, OnResume: func() { n.resumeCount++ },
	})
	process.Handle(transport.ChannelReplicaControl, func(from keyspace.Address, message []byte) {
		reader := wire.NewReader(message)
		_, err := n.ReceiveHeartbeat(from, ReadHeader(&reader), message[HeaderSize+1:])
		require.NoError(t, err)
	})
	loop.Every(process.NewLoop("ticks"), testInterval, func() {
		clock.Advance()
		n.SendHeartbeats(map[keyspace.Address][]byte{peerAddress: nil})
		n.DetectFailures()
	})
	return n
}

func TestMessagesOfAReplacedProcessAreNotDelivered(t *testing.T) {
	simulator := simenv.New(1, simenv.Config{})
	restarted := simulator.AddHost("b")
	a, former := startNode(t, simulator.AddHost("a"), "b"), startNode(t, restarted, "a")
	isDelivered := func(sender *testNode) bool {
		return a.DeliverIfCurrent("b", Header{sender.config.NodeID, sender.config.Process, a.config.Process}, func() {})
	}
	simulator.RunFor(time.Second)
	require.True(t, isDelivered(former))

	restarted.Kill()
	simulator.RunFor(2 * time.Second)
	require.True(t, a.GetStatus(former.member).IsSilent)
	current := startNode(t, restarted, "a")
	simulator.RunFor(time.Second)
	require.True(t, a.GetStatus(current.member).CanLead())
	require.True(t, isDelivered(current))
	require.False(t, isDelivered(former))
	require.Zero(t, a.resumeCount+current.resumeCount)
}

// The simulator cannot copy a process, so the test sets its round back as an earlier image would.
func TestEchoOfALaterRoundShowsAResumedImage(t *testing.T) {
	simulator := simenv.New(1, simenv.Config{})
	a, b := startNode(t, simulator.AddHost("a"), "b"), startNode(t, simulator.AddHost("b"), "a")
	simulator.RunFor(2 * time.Second)
	require.False(t, a.HasResumed())

	a.processRecords["b"].round -= 3
	simulator.RunFor(time.Second)
	require.True(t, a.HasResumed())
	require.Equal(t, 1, a.resumeCount)
	require.Zero(t, b.resumeCount)
}

func FuzzHeartbeat(f *testing.F) {
	f.Add(appendHeartbeat(nil, heartbeat{1, 2, true, Condition{IsDraining: true}, Fitness{time.Millisecond, 40, true}, continuity{7, 8, 9, 10}, []byte("claims")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := wire.NewReader(data)
		if expected := readHeartbeat(&reader); reader.Err() == nil {
			reader = wire.NewReader(appendHeartbeat(nil, expected))
			require.Equal(t, expected, readHeartbeat(&reader))
			require.NoError(t, reader.Err())
		}
	})
}
