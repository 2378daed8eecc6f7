package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
)

// newDeferringFollower returns a follower that has deferred a value committed at 3, a lock from 4, and the seal of 3.
func newDeferringFollower(t *testing.T, committedKey, lockedKey []byte) *harness {
	leader, follower := newHarness(t), newHarness(t)
	require.Equal(t, ok, leader.evaluate(newPrewrite(2, kv.Mutation{Kind: kv.Put, Key: committedKey, Value: []byte("value")})).Status)
	leader.evaluate(newCommit(kv.OpCommitPrimary, committedKey, 2, 3))
	require.Equal(t, ok, leader.evaluate(newPrewrite(4, kv.Mutation{Kind: kv.Put, Key: lockedKey})).Status)
	leader.evaluator.Seal(3)
	leader.propose()
	follower.state.DeferProposal(EncodeProposal(nil, leader.unapplied[0]))
	follower.index++
	require.NotEmpty(t, follower.state.deferred)
	return follower
}

// The log is truncated after the checkpoint, so nothing else has those entries.
func TestCheckpointOfAFollowerHasItsDeferredProposals(t *testing.T) {
	committedKey, lockedKey := makeKey("committed"), makeKey("locked")
	follower := newDeferringFollower(t, committedKey, lockedKey)
	follower.restart()
	require.Equal(t, valueRow(3, "value"), follower.read(committedKey, 3))
	require.NotNil(t, follower.evaluator.FindOldestLock(lockedKey))
}

func TestChangeReaderOfAFollowerHasItsDeferredProposals(t *testing.T) {
	committedKey := makeKey("committed")
	follower := newDeferringFollower(t, committedKey, makeKey("locked"))
	reader, err := follower.state.NewChangeReader(ChangeWindow{Keys: testTable.Range(), AfterTS: 1, UntilTS: 3})
	require.NoError(t, err)
	defer reader.Close()
	var actual []kv.Change
	_, err = reader.ReadBuffered(func(change *kv.Change) bool {
		actual = append(actual, *change)
		return true
	})
	require.NoError(t, err)
	require.Equal(t, []kv.Change{{Key: committedKey, Kind: kv.ChangeValue, Timestamp: 3, Value: []byte("value")}}, actual)
}
