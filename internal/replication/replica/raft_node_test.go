package replica

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const testTerm = 5

// testRaft is replica 1 of three. Its log ends with entries 2 and 3 of testTerm, which are not committed.
type testRaft struct {
	raftNode
	storage *raft.MemoryStorage
	applied []*raftpb.Entry
}

func newTestFollower(t *testing.T) *testRaft {
	storage := raft.NewMemoryStorage()
	require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}},
	}}))
	require.NoError(t, storage.Append([]*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(testTerm))}, {Index: new(uint64(3)), Term: new(uint64(testTerm))}}))
	require.NoError(t, storage.SetHardState(&raftpb.HardState{Term: new(uint64(testTerm)), Commit: new(uint64(1))}))
	node, err := raft.NewRawNode(newRaftConfig(1, storage, 1, 1<<20, slog.New(slog.DiscardHandler)))
	require.NoError(t, err)
	return &testRaft{raftNode: raftNode{node, func() {}}, storage: storage}
}

func newTestLeader(t *testing.T) *testRaft {
	n := newTestFollower(t)
	n.campaign()
	for _, messageType := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		n.takeMessages(t)
		n.step(&raftpb.Message{Type: &messageType, From: new(uint64(2)), Term: new(uint64(testTerm + 1))})
	}
	n.takeMessages(t)
	require.Equal(t, raft.StateLeader, n.BasicStatus().RaftState)
	return n
}

// takeMessages completes Raft's log writes, and returns its messages to peers.
func (n *testRaft) takeMessages(t *testing.T) (sent []*raftpb.Message) {
	for n.HasReady() {
		for _, message := range n.Ready().Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				require.NoError(t, n.storage.Append(message.Entries))
				for _, response := range message.Responses {
					if response.GetTo() == 1 {
						n.step(response)
					} else {
						sent = append(sent, response)
					}
				}
			case raftpb.MsgStorageApply:
				n.applied = append(n.applied, message.Entries...)
			default:
				sent = append(sent, message)
			}
		}
	}
	return sent
}

func (n *testRaft) requireMessages(t *testing.T, expectedType raftpb.MessageType, expectedRecipients ...uint64) []*raftpb.Message {
	t.Helper()
	messages := n.takeMessages(t)
	var recipients []uint64
	for _, message := range messages {
		require.Equal(t, expectedType, message.GetType())
		recipients = append(recipients, message.GetTo())
	}
	require.Equal(t, expectedRecipients, recipients)
	return messages
}

func (n *testRaft) followReplica2(commitIndex uint64) {
	n.step(newClaimHeartbeat(leaderClaim{route: route{from: 2, to: 1}, term: testTerm, commitIndex: commitIndex}))
}

func TestCampaignSendsPreVotesWithoutRaisingTheTerm(t *testing.T) {
	n := newTestFollower(t)
	n.campaign()
	n.requireMessages(t, raftpb.MsgPreVote, 2, 3)
	require.EqualValues(t, testTerm, n.BasicStatus().GetTerm())
}

func TestSendHeartbeatsReachesEveryMember(t *testing.T) {
	n := newTestLeader(t)
	n.sendHeartbeats()
	n.requireMessages(t, raftpb.MsgHeartbeat, 2, 3)
}

func TestClaimHeartbeatNamesTheLeaderAndCommits(t *testing.T) {
	n := newTestFollower(t)
	n.followReplica2(2)
	n.requireMessages(t, raftpb.MsgHeartbeatResp, 2)
	require.EqualValues(t, 2, n.BasicStatus().Lead)
	require.EqualValues(t, 2, n.BasicStatus().GetCommit())
}

func TestForgetLeaderKeepsTheTerm(t *testing.T) {
	n := newTestFollower(t)
	n.followReplica2(1)
	n.forgetLeader()
	require.Zero(t, n.BasicStatus().Lead)
	require.EqualValues(t, testTerm, n.BasicStatus().GetTerm())
}

func TestStepDownKeepsTheTermAlthoughFollowersAreActive(t *testing.T) {
	n := newTestLeader(t)
	n.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(2)), Term: new(uint64(testTerm + 1))})
	n.stepDown()
	require.Equal(t, raft.StateFollower, n.BasicStatus().RaftState)
	require.EqualValues(t, testTerm+1, n.BasicStatus().GetTerm())
}

func TestCommitWithoutLeaderEndsACampaignUnlessALeaderIsKnown(t *testing.T) {
	n := newTestFollower(t)
	n.campaign()
	require.True(t, n.commitWithoutLeader(2))
	status := n.BasicStatus()
	require.Equal(t, raft.SoftState{RaftState: raft.StateFollower}, status.SoftState)
	require.EqualValues(t, 2, status.GetCommit())

	n.followReplica2(2)
	require.False(t, n.commitWithoutLeader(3))
	require.EqualValues(t, 2, n.BasicStatus().GetCommit())
}

func TestSendAppendConfirmsNoRead(t *testing.T) {
	n := newTestLeader(t)
	n.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(2)), Term: new(uint64(testTerm + 1)), Index: new(uint64(4))})
	n.ReadIndex([]byte("context"))
	n.takeMessages(t)
	n.sendAppend(3, testTerm+1)
	ready := n.Ready()
	require.Empty(t, ready.ReadStates)
	require.Len(t, ready.Messages, 1)
	require.Equal(t, raftpb.MsgApp, ready.Messages[0].GetType())
	require.EqualValues(t, 3, ready.Messages[0].GetTo())
}

func TestAcknowledgeAppliedAdvancesTheAppliedIndex(t *testing.T) {
	n := newTestFollower(t)
	n.followReplica2(3)
	n.takeMessages(t)
	n.acknowledgeApplied(n.applied[:1])
	require.EqualValues(t, 2, n.BasicStatus().Applied)
}

func TestCommitProbeIsAnsweredWithTheCommitIndex(t *testing.T) {
	n := newTestFollower(t)
	n.commitWithoutLeader(2)
	n.takeMessages(t)
	n.step(newCommitProbe(2, testTerm))
	response := n.requireMessages(t, raftpb.MsgAppResp, 2)[0]
	require.False(t, response.GetReject())
	require.EqualValues(t, 2, response.GetIndex())
}

func TestStepIgnoresOnlyAResponseFromANonMember(t *testing.T) {
	n := newTestLeader(t)
	n.sendAppend(9, testTerm+1)
	require.Empty(t, n.takeMessages(t))
	require.Panics(t, func() { n.step(&raftpb.Message{Type: raftpb.MsgHup.Enum(), From: new(uint64(2))}) })
}

// Group.Propose lets its caller reuse the buffer. The Raft library does not document the copy that this relies on.
func TestProposeCopiesItsData(t *testing.T) {
	n, buffer := newTestLeader(t), []byte("first")
	require.NoError(t, n.Propose(buffer))
	copy(buffer, "later")
	n.takeMessages(t)

	lastIndex, err := n.storage.LastIndex()
	require.NoError(t, err)
	entries, err := n.storage.Entries(lastIndex, lastIndex+1, 1<<20)
	require.NoError(t, err)
	require.Equal(t, "first", string(entries[0].Data))
}
