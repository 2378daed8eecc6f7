package admin

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// stopFixture is a healthy metadata group. Member i is on server "si", and s1 leads.
type stopFixture struct {
	stopCheck
	leader *recovery.ReplicaReport
	led    *meta.LeadershipReport
}

func formatServer(number int) keyspace.Address { return keyspace.Address(fmt.Sprint("s", number)) }

func newStopFixture(voterCount, learnerCount int) *stopFixture {
	descriptor := keyspace.Descriptor{ID: keyspace.MetaShardID, Epoch: 4}
	for number := 1; number <= voterCount+learnerCount; number++ {
		descriptor.Replicas = append(descriptor.Replicas, keyspace.Replica{
			ID: keyspace.ReplicaID(number), NodeID: keyspace.NodeID(number), Address: formatServer(number), IsLearner: number > voterCount,
		})
	}
	survey := &recovery.Survey{Failures: map[keyspace.Address]error{}, Directory: &recovery.Directory{Shards: []keyspace.Descriptor{descriptor}}}
	f := &stopFixture{
		stopCheck: stopCheck{survey: survey, inspections: map[keyspace.Address]meta.Inspection{}},
		led:       &meta.LeadershipReport{Descriptor: descriptor, Term: 2},
	}
	state := recovery.State{Term: 2, Membership: recovery.Membership{Descriptor: descriptor, Entry: recovery.EntryID{Index: 9, Term: 2}}}
	for _, member := range descriptor.Replicas {
		f.survey.Servers = append(f.survey.Servers, recovery.ServerReport{
			Address: member.Address, NodeID: member.NodeID, Replicas: []recovery.ReplicaReport{{ID: member.ID, State: state}},
		})
		f.inspections[member.Address] = meta.Inspection{
			NodeID: member.NodeID,
			Report: meta.NodeReport{Replicas: []meta.ReplicaReport{{ShardID: descriptor.ID, ReplicaID: member.ID}}},
		}
	}
	f.leader = &f.survey.Servers[0].Replicas[0]
	f.leader.IsLeading, f.inspections["s1"].Report.Replicas[0].Leadership = true, f.led
	return f
}

func (f *stopFixture) failSurvey(address keyspace.Address) {
	f.survey.Servers = slices.DeleteFunc(slices.Clone(f.survey.Servers), func(server recovery.ServerReport) bool { return server.Address == address })
	f.survey.Failures[address] = errors.New("no answer")
	delete(f.inspections, address)
}

func (f *stopFixture) editInspection(address keyspace.Address, edit func(*meta.Inspection)) {
	inspected := f.inspections[address]
	edit(&inspected)
	f.inspections[address] = inspected
}

func (f *stopFixture) silenceLink(observer, peer keyspace.Address) {
	f.editInspection(observer, func(i *meta.Inspection) { i.Report.SilentPeers = []keyspace.Address{peer} })
}

func (f *stopFixture) addSuspect(observer, suspect keyspace.Address) {
	f.editInspection(observer, func(i *meta.Inspection) { i.Report.Health.Suspects = []keyspace.Address{suspect} })
}

func TestListStopBlockers(t *testing.T) {
	for name, testCase := range map[string]struct {
		voterCount, learnerCount int
		stopping                 []int
		injectFault              func(*stopFixture)
		expected                 []string
	}{
		"the leader":           {voterCount: 3, stopping: []int{1}},
		"a follower":           {voterCount: 3, stopping: []int{2}},
		"two of five voters":   {voterCount: 5, stopping: []int{1, 2}},
		"two of four voters":   {voterCount: 4, stopping: []int{1, 2}, expected: []string{"2 of 4 voters would remain"}},
		"two of three voters":  {voterCount: 3, stopping: []int{2, 3}, expected: []string{"1 of 3 voters would remain"}},
		"the only voter":       {voterCount: 1, stopping: []int{1}, expected: []string{"0 of 1 voters would remain"}},
		"the demoted member":   {voterCount: 2, learnerCount: 1, stopping: []int{3}},
		"beside a demoted one": {voterCount: 2, learnerCount: 1, stopping: []int{2}, expected: []string{"1 of 2 voters would remain, and the replicas at [s3] do not vote yet"}},
		"beside a dead learner": {
			voterCount: 3, learnerCount: 1, stopping: []int{1}, injectFault: func(f *stopFixture) { f.failSurvey("s4") },
		},
		"a voter that is already dead": {
			voterCount: 3, stopping: []int{3}, injectFault: func(f *stopFixture) { f.failSurvey("s3") },
		},
		"no member of a degraded group": {
			voterCount: 3, stopping: []int{9}, injectFault: func(f *stopFixture) { f.failSurvey("s3") },
		},
		"a zone without a member of a degraded group": {
			voterCount: 3, stopping: []int{9}, injectFault: func(f *stopFixture) {
				f.isZone, f.survey.Directory.Servers = true, []recovery.Identity{{Address: "s1"}, {Address: "s2"}, {Address: "s3"}}
				f.failSurvey("s3")
			},
		},
		"a zone that may have a voter that has not joined": {
			voterCount: 2, stopping: []int{9}, injectFault: func(f *stopFixture) {
				f.isZone, f.survey.Directory.Servers = true, []recovery.Identity{{Address: "s1"}}
				f.editInspection("s2", func(i *meta.Inspection) { i.UnreadyReason = "the server has not joined" })
			},
			expected: []string{"the voter at s2 is not ready: the server has not joined"},
		},
		"a zone that may have a voter that joined during the check": {
			voterCount: 2, stopping: []int{9}, injectFault: func(f *stopFixture) {
				f.isZone, f.survey.Directory.Servers = true, []recovery.Identity{{Address: "s1"}}
			},
			expected: []string{"the voter at s2 had not joined when the check began, and may be in the zone"},
		},
		"beside a dead voter that the leader has not noticed": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) { f.failSurvey("s3") },
			expected: []string{"the voter at s3 does not answer"},
		},
		"beside a dead voter, with a majority left": {
			voterCount: 5, stopping: []int{2}, injectFault: func(f *stopFixture) { f.failSurvey("s5") },
			expected: []string{"the voter at s5 does not answer"},
		},
		"a learner beside a dead voter": {
			voterCount: 3, learnerCount: 1, stopping: []int{4}, injectFault: func(f *stopFixture) { f.failSurvey("s3") },
			expected: []string{"the voter at s3 does not answer"},
		},
		"beside a voter that died during the survey": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) { delete(f.inspections, "s3") },
			expected: []string{"the voter at s3 does not answer"},
		},
		"beside a lagging voter": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) { f.led.Lagging = []keyspace.ReplicaID{3} },
			expected: []string{"the voter at s3 lags behind the leader"},
		},
		"the lagging voter": {
			voterCount: 3, stopping: []int{3}, injectFault: func(f *stopFixture) { f.led.Lagging = []keyspace.ReplicaID{3} },
		},
		"beside a lost voter": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) { f.led.Lost = []keyspace.ReplicaID{3} },
			expected: []string{"the voter at s3 is lost, and waits to be rebuilt"},
		},
		"beside a replaced disk": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) { f.editInspection("s3", func(i *meta.Inspection) { i.NodeID = 33 }) },
			expected: []string{"the voter at s3 is lost, and waits to be rebuilt"},
		},
		"beside an absent replica": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) { f.editInspection("s3", func(i *meta.Inspection) { i.Report.Replicas = nil }) },
			expected: []string{"the voter at s3 is lost, and waits to be rebuilt"},
		},
		"beside a damaged, rejoining or draining voter": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) {
				f.editInspection("s3", func(i *meta.Inspection) { i.UnreadyReason = "shutting down" })
			},
			expected: []string{"the voter at s3 is not ready: shutting down"},
		},
		"both ends of a move": {
			voterCount: 3, learnerCount: 1, stopping: []int{3, 4},
			expected: []string{"a move is unfinished, during which the replicas at [s3 s4] may be 2 of 4 voters"},
		},
		"two servers before a move": {
			voterCount: 3, stopping: []int{3, 9}, injectFault: func(f *stopFixture) { f.survey.Directory.Decommissioning = []keyspace.NodeID{2} },
			expected: []string{"the voter at s2 is being decommissioned"},
		},
		"one server before a move": {
			voterCount: 3, stopping: []int{3}, injectFault: func(f *stopFixture) { f.survey.Directory.Decommissioning = []keyspace.NodeID{2} },
		},
		"beside a broken link": {
			voterCount: 3, stopping: []int{1}, injectFault: func(f *stopFixture) { f.silenceLink("s2", "s3") },
			expected: []string{"the voter at s2 has no working link to s3", "the voter at s3 has no working link to s2"},
		},
		"an end of a broken link, which could not rejoin": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) { f.silenceLink("s2", "s3") },
			expected: []string{"the voter at s3 has no working link to s2"},
		},
		"beside a distant server": {voterCount: 3, stopping: []int{1}, injectFault: func(f *stopFixture) { f.addSuspect("s2", "s3") }},
		"during an uncommitted change": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) { f.leader.Pending = []keyspace.Descriptor{{Epoch: 5}} },
			expected: []string{"the leader at s1 is changing the members"},
		},
		"a server that an uncommitted change adds": {
			voterCount: 3, stopping: []int{9},
			injectFault: func(f *stopFixture) {
				f.leader.Pending = []keyspace.Descriptor{{Epoch: 5, Replicas: []keyspace.Replica{{Address: "s9"}}}}
			},
			expected: []string{"the leader at s1 is changing the members"},
		},
		"after a demotion during the survey": {
			voterCount: 3, stopping: []int{2},
			injectFault: func(f *stopFixture) {
				f.led.Descriptor.Epoch, f.led.Descriptor.Replicas = 5, slices.Clone(f.led.Descriptor.Replicas)
				f.led.Descriptor.Replicas[2].IsLearner = true
				f.leader.Pending = []keyspace.Descriptor{f.led.Descriptor}
			},
			expected: []string{"1 of 2 voters would remain, and the replicas at [s3] do not vote yet"},
		},
		"with a committed change that the leader has not applied": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) { f.led.Descriptor.Epoch-- },
			expected: []string{"the leader at s1 is changing the members"},
		},
		"after the leader died during the survey": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) { delete(f.inspections, "s1") },
			expected: []string{"the leadership of s1 has just ended"},
		},
		"with an unconfirmed leader": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) { f.leader.IsLeading = false },
			expected: []string{"no leader"},
		},
		"no member of a group without a leader": {
			voterCount: 3, stopping: []int{9}, injectFault: func(f *stopFixture) { f.failSurvey("s1") },
			expected: []string{"no leader among the servers that answer", "the voter at s1 does not answer"},
		},
		"with a shard that only the directory lists": {
			voterCount: 3, stopping: []int{2},
			injectFault: func(f *stopFixture) { f.survey.Directory = &recovery.Directory{Shards: []keyspace.Descriptor{{ID: 7}}} },
			expected:    []string{"no leader"},
		},
		"without the directory": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) { f.survey.Directory = nil },
			expected: []string{"no leader lists the cluster's nodes and shards"},
		},
		"with no answer at all": {
			voterCount: 3, stopping: []int{2}, injectFault: func(f *stopFixture) { f.survey.Servers = nil },
			expected: []string{"no leader"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStopFixture(testCase.voterCount, testCase.learnerCount)
			for _, number := range testCase.stopping {
				f.stopping = append(f.stopping, formatServer(number))
			}
			if testCase.injectFault != nil {
				testCase.injectFault(f)
			}
			var actual []string
			for _, blocker := range f.listBlockers() {
				actual = append(actual, blocker.Reason)
			}
			assert.Equal(t, testCase.expected, actual)
		})
	}
}
