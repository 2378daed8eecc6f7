package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/resident"
)

// The follower defers its proposals, and gives each counter's commits to one record.
func TestFollowerHasEverySnapshotOfInterleavedCounters(t *testing.T) {
	const keyCount, stepCount, initialValue = 5, 3 * maxPendingDeltaCount, 1 << 20
	leader, follower, random := newHarness(t), newHarness(t), rand.New(rand.NewPCG(1, 2))
	follower.residentBudget = resident.NewBudget(1 << 20)
	follower.restart()
	var keys [keyCount][]byte
	commitMutation := func(startTS keyspace.Timestamp, mutation kv.Mutation) {
		require.Equal(t, ok, leader.evaluate(newPrewrite(startTS, mutation)).Status)
		leader.evaluate(newCommit(kv.OpCommitSecondary, mutation.Key, startTS, startTS+1))
	}
	var expected [stepCount + 1][keyCount]kv.Row
	for i := range keys {
		keys[i], expected[0][i] = makeKey(fmt.Sprint(i)), counterRow(initialValue)
		expected[0][i].Value = new(kv.Gate).Encode() // Every key gets a gate later.
		commitMutation(2, kv.Mutation{Kind: kv.CreateCounter, Key: keys[i], Delta: initialValue})
	}
	for step := 1; step <= stepCount; step++ {
		expected[step] = expected[step-1]
		index := random.IntN(keyCount)
		mutation, row := kv.Mutation{Kind: kv.Add, Key: keys[index], Delta: -1, MayExhaust: true}, &expected[step][index]
		switch random.IntN(50) {
		case 0:
			row.Value = (&kv.Gate{OpensAt: keyspace.Timestamp(0).Time().AddDate(-step, 0, 0)}).Encode()
			mutation = kv.Mutation{Kind: kv.SetGate, Key: keys[index], Value: row.Value}
		case 1:
			mutation.Delta, mutation.Bound, mutation.MayExhaust = 7, 2*initialValue, false
		}
		row.Counter += mutation.Delta
		if commitMutation(keyspace.Timestamp(2*step+2), mutation); random.IntN(20) == 0 || step == stepCount {
			leader.propose()
			follower.state.DeferProposal(EncodeProposal(nil, leader.unapplied[0]))
			follower.index++
			leader.apply()
		}
	}
	require.NotZero(t, follower.state.BufferedBytes())
	follower.changeLeader()
	require.Less(t, len(follower.state.active.locators), 10*keyCount)
	for _, between := range []func(){func() {}, follower.restart} {
		between()
		for step := stepCount; step >= 0; step -= 37 {
			for i, key := range keys {
				require.Equal(t, expected[step][i], follower.read(key, keyspace.Timestamp(2*step+3)), "step %d, key %d", step, i)
			}
		}
	}
}
