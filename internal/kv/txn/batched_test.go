package txn_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestBatchedTransactionDoesNotQueueBeyondAFailover(t *testing.T) {
	c := newStockedCluster(t, simenv.Config{}, 1)
	submitBatched := func(name string) *outcome {
		submitted, mutation := &outcome{}, kv.Mutation{Kind: kv.Insert, Key: makeKey(primaryTable, name)}
		c.coordinator.Submit([]txn.Transaction{{Mutations: []kv.Mutation{mutation}, Class: txn.ClassBatched, Handler: submitted}})
		return submitted
	}
	reconnect := c.disconnectPrimaryShard()
	for index := range 8 {
		submitBatched(fmt.Sprint(index))
	}
	c.RunFor(time.Second / 2)
	early := submitBatched("early")
	c.RunFor(time.Second)
	require.Zero(t, early.finishCount, "a failover refuses no transaction")
	c.RunFor(2 * time.Second)
	late := submitBatched("late")
	c.RunFor(2 * flow.SilenceTimeout)
	require.Error(t, late.Err)
	reconnect()
	c.RunFor(2 * time.Second)
	repeated := submitBatched("late")
	c.RunFor(time.Second)
	require.Equal(t, kv.StatusCommitted, repeated.Status)
}
