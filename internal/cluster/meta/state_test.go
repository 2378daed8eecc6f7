package meta

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

func newInitialization(nodeCount int) *initialization {
	initial := &initialization{ClusterID: 9, CallID: 1, Tables: []TableSpec{{Table: 1, ShardsPerNode: 1}, {Table: 2, ShardsPerNode: 1}, {Table: 3, ShardsPerNode: 1}}}
	var nodes []placement.Node
	for i := range nodeCount {
		initial.Nodes = append(initial.Nodes, NodeRecord{Address: keyspace.Address(fmt.Sprint("node-", i)), ID: keyspace.NodeID(i + 1)})
		nodes = append(nodes, initial.Nodes[i].ToPlacement())
	}
	initial.Shards = placement.NewLayout(nodes, initial.Tables)
	return initial
}

func newState(nodeCount int) *state {
	s := &state{}
	s.apply(command{Initialize: newInitialization(nodeCount)})
	return s
}

func TestOnlyTheFirstInitializationApplies(t *testing.T) {
	actual := newState(3)
	actual.apply(command{Initialize: newInitialization(6)})
	require.Equal(t, newState(3), actual)
}

func TestStateSurvivesEncoding(t *testing.T) {
	expected := newState(4)
	expected.apply(command{TimestampBound: 1<<62 + 1, SafePoint: 5, Decommission: &decommissionRequest{Address: "node-1"}})
	actual, err := decode[state](encode(*expected))
	require.NoError(t, err)
	require.Equal(t, *expected, actual)
}

func TestDecommissionEndsWithTheIdentity(t *testing.T) {
	s := newState(4)
	s.apply(command{Decommission: &decommissionRequest{Address: "node-0"}})
	s.apply(command{Register: &NodeRecord{Address: "node-0", ID: 1, Zone: "b"}})
	require.Equal(t, 3, s.countActiveNodes())
	s.apply(command{Register: &NodeRecord{Address: "node-0", ID: 77}})
	require.Equal(t, 4, s.countActiveNodes())
}

func TestSafePointRespectsRetentionAndHolds(t *testing.T) {
	const retention, interval = 10 * time.Minute, time.Minute
	type use struct {
		at         time.Duration
		snapshotTS keyspace.Timestamp
	}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var c collector
		var uses []use
		// replicated is the last value of elapsed that a successor would inherit.
		var elapsed, replicated time.Duration
		var stored state
		nextTS := keyspace.Timestamp(100)
		for now := time.Duration(0); now < 3*time.Hour; now += 10 * time.Second {
			if elapsed += 10 * time.Second; random.IntN(10) == 0 {
				elapsed = replicated
			}
			if len(c.periods) == 0 || elapsed-c.periods[len(c.periods)-1].StartedAt >= interval {
				c.startPeriod(elapsed, nextTS, retention)
				replicated = elapsed
				stored.apply(command{Period: c.getChange()})
			} else if random.IntN(2) == 0 {
				replicated = elapsed
			}
			uses = append(uses, use{now, nextTS})
			if held := uses[max(len(uses)-1-random.IntN(90), 0)].snapshotTS; random.IntN(10) == 0 {
				if isChanged, err := c.hold(held); held >= c.safePoint {
					require.NoError(t, err)
					if isChanged {
						stored.apply(command{Period: c.getChange()})
					}
					uses = append(uses, use{now, held})
				} else {
					require.ErrorIs(t, err, ErrSnapshotExpired)
				}
			}
			// Timestamps may leap, as after a jump of the clock.
			nextTS += 1 << random.IntN(40)
			for i := len(uses) - 1; i >= 0 && now-uses[i].at < retention; i-- {
				require.LessOrEqual(t, c.safePoint, uses[i].snapshotTS)
			}
			require.LessOrEqual(t, len(c.periods), 20)
			require.Equal(t, c.periods, stored.Periods)
		}
		require.Greater(t, c.safePoint, uses[len(uses)/2].snapshotTS, "seed %d", seed)
	}
}

func TestLocatorKeepsTheNewestHintOfItsCluster(t *testing.T) {
	network := transport.NewTCP(transport.Config{})
	defer network.Close()
	locator := Locator{network: network}
	changeCount := 0
	locator.OnLeaderChange(func() { changeCount++ })
	locator.observe(leaderHint{ClusterID: 3, Leader: "y", Term: 7})
	locator.setCluster(1)
	locator.observe(leaderHint{ClusterID: 1, Leader: "b", Term: 5, Members: []keyspace.Address{"a", "b"}, Epoch: 1})
	locator.observe(leaderHint{ClusterID: 1, Leader: "a", Term: 4, Members: []keyspace.Address{"a", "b", "c"}, Epoch: 2})
	locator.observe(leaderHint{ClusterID: 1, Term: 6})
	locator.observe(leaderHint{ClusterID: 2, Leader: "x", Term: 9, Epoch: 9})
	require.Equal(t, leaderHint{ClusterID: 1, Leader: "b", Term: 5, Members: []keyspace.Address{"a", "b", "c"}, Epoch: 2}, locator.getHint())
	require.Equal(t, 1, changeCount)
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(encode(request{ID: 1, Initialize: newInitialization(1)}))
	f.Add(encode(newErrorReply(ErrSnapshotExpired)))
	f.Add([]byte(`{"Error":{"Code":99}}`))
	f.Fuzz(func(t *testing.T, message []byte) {
		if decoded, err := decode[request](message); err == nil {
			again, err := decode[request](encode(decoded))
			require.NoError(t, err)
			require.Equal(t, encode(decoded), encode(again))
		}
		if decoded, err := decode[reply](message); err == nil && decoded.Error != nil {
			require.Equal(t, decoded.Error.Code == 0, decoded.Error.Is(ErrUnavailable))
		}
	})
}
