package meta

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/directory"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// applyingGroup is a replica.Group that applies each proposal at once, and confirms nothing.
type applyingGroup struct {
	replica.Group
	t     *testing.T
	state *state
}

func (g applyingGroup) Propose(data []byte) {
	c, err := decode[command](data)
	require.NoError(g.t, err)
	g.state.apply(c)
}

func (applyingGroup) Confirm(func()) {}

// copyScenario is a metadata leader whose shard 2 has voters at a and b, and a copy whose voters are at c and d.
type copyScenario struct {
	*leader
	simulator   *simenv.Simulator
	own, copied keyspace.Descriptor
}

func newCopyScenario(t *testing.T) copyScenario {
	var members []keyspace.Replica
	initial := &state{}
	for i, address := range []keyspace.Address{"a", "b", "c", "d"} {
		members = append(members, keyspace.Replica{ID: keyspace.ReplicaID(i + 1), NodeID: keyspace.NodeID(i + 1), Address: address})
		initial.registerNode(NodeRecord{Address: address, ID: members[i].NodeID})
	}
	s := copyScenario{
		simulator: simenv.New(1, simenv.Config{}),
		own:       keyspace.Descriptor{ID: 2, Range: keyspace.Range{End: 8}, Epoch: 5, Replicas: members[:2], NextReplicaID: 3},
		copied:    keyspace.Descriptor{ID: 2, Range: keyspace.Range{End: 8}, Epoch: 9, Replicas: members[2:], NextReplicaID: 5},
	}
	initial.MergeShard(directory.Record{Route: keyspace.Route{Descriptor: s.own, Leader: "a"}, Term: 2})
	config := &Config{}
	config.setDefaults()
	s.leader = &leader{
		runtime: s.simulator.AddHost("leader").Start(), logger: slog.New(slog.DiscardHandler), config: config,
		state: initial, group: applyingGroup{t: t, state: initial}, sessions: map[keyspace.Address]*session{},
	}
	s.executor.isPlanning = true
	return s
}

// sendHeartbeat sends a new report unless hosted is nil.
func (s copyScenario) sendHeartbeat(from keyspace.Address, hosted []ReplicaReport) {
	session := s.getSession(from)
	beat := &heartbeat{NodeID: s.state.findNode(from).ID, Incarnation: 1, Challenge: session.challenge, ReportVersion: session.reportVersion + 1}
	if hosted != nil {
		beat.Report = &NodeReport{Replicas: hosted}
	}
	s.handleHeartbeat(from, beat)
}

func (s copyScenario) reportLeader(descriptor keyspace.Descriptor) {
	s.sendHeartbeat("c", []ReplicaReport{{ShardID: descriptor.ID, ReplicaID: 3, Leadership: &LeadershipReport{Descriptor: descriptor, Term: 7}}})
}

func TestDirectoryRefusesACopyWhileItsOwnQuorumMayRun(t *testing.T) {
	for name, endQuorum := range map[string]func(copyScenario){
		"deleted replica": func(s copyScenario) { s.sendHeartbeat("b", []ReplicaReport{}) },
		"corrupt replica": func(s copyScenario) {
			s.sendHeartbeat("b", []ReplicaReport{{ShardID: 2, ReplicaID: 2, IsCorrupt: true}})
		},
		"dead node": func(s copyScenario) { s.simulator.RunFor(s.config.DeadNodeDelay + time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newCopyScenario(t)
			child := s.copied
			child.ID, child.Range.Start = 3, 4
			for range 2 {
				s.reportLeader(child)
				s.reportLeader(s.copied)
				require.Equal(t, []directory.Record{{Route: keyspace.Route{Descriptor: s.own, Leader: "a"}, Term: 2, Version: 1}}, s.state.Shards)
				s.sendHeartbeat("a", []ReplicaReport{{ShardID: 2, ReplicaID: 1}})
				s.sendHeartbeat("b", []ReplicaReport{{ShardID: 2, ReplicaID: 2}})
			}
			endQuorum(s)
			s.sendHeartbeat("c", nil)
			require.Equal(t, s.copied, s.state.FindShard(2).Descriptor)
		})
	}
}

func TestDirectoryTakesTheReplacementOfOneVoterAtOnce(t *testing.T) {
	s := newCopyScenario(t)
	s.copied.Replicas = []keyspace.Replica{s.own.Replicas[0], s.copied.Replicas[0]}
	s.reportLeader(s.copied)
	require.Equal(t, s.copied, s.state.FindShard(2).Descriptor)
}

func (s copyScenario) reportShard(from keyspace.Address, descriptor keyspace.Descriptor, term uint64) {
	s.sendHeartbeat(from, []ReplicaReport{{ShardID: descriptor.ID, Leadership: &LeadershipReport{Descriptor: descriptor, Term: term}}})
}

// The directory is from before the split, and the parent has no leader that could report it.
func TestChildOfASilentParentWithAnAcceptedLossIsListed(t *testing.T) {
	s := newCopyScenario(t)
	s.reportShard("a", s.own, keyspace.UnseenTermCount+3)
	child := s.own
	child.ID, child.Range.Start, child.Epoch = 4, 4, 7
	s.reportShard("b", child, keyspace.UnseenTermCount+4)
	require.NotNil(t, s.state.FindShard(child.ID))
}

// It passes only while the bug exists. Release 838b2c3 has listed shard 3, whose split an accepted loss had undone, beside its parent.
func TestKnownBugChildThatAnEarlierReleaseListedBesideItsParentStopsPlacement(t *testing.T) {
	const forcedTerm = 3 + keyspace.UnseenTermCount
	s := newCopyScenario(t)
	child := s.copied
	child.ID, child.Range.Start = 3, 4
	s.state.MergeShard(directory.Record{Route: keyspace.Route{Descriptor: s.own, Leader: "a"}, Term: forcedTerm})
	s.state.MergeShard(directory.Record{Route: keyspace.Route{Descriptor: child, Leader: "c"}, Term: 5})
	s.reportShard("a", s.own, forcedTerm+1)
	require.EqualValues(t, forcedTerm, s.state.FindShard(2).Term, "the directory has taken the parent's new leader")
	require.True(t, s.sessions["a"].hasDeferredShard)
}
