package txn_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// lookedUpCapture is a capture that follows the lookup of its order.
type lookedUpCapture struct {
	outcome
	deadline keyspace.Timestamp
}

func (c *lookedUpCapture) HandleLookup(held txn.Result, next txn.Submitter) {
	record := wire.AppendBytes(wire.AppendUint64([]byte{0}, c.deadline), holdKey)
	primary := kv.Mutation{Kind: kv.CompareAndPut, Key: orderKey, Expected: held.Value, Value: record}
	next.Submit([]txn.Transaction{{Mutations: []kv.Mutation{primary, captureHold}, MayCommitFast: true, CommitDeadline: c.deadline, Handler: c}})
}

func (s *script) lookUpAndCapture(deadline keyspace.Timestamp, needsStartTS bool) *lookedUpCapture {
	capture := &lookedUpCapture{deadline: deadline}
	s.gateway.LookUp([]*txn.Lookup{{Key: orderKey, NeedsStartTS: needsStartTS, Handler: capture}})
	return capture
}

// The gateway has prefetched timestamps from before the deadline, and dies with both locks granted.
func TestCaptureSentAfterItsDeadlineDoesNotCommitAfterALossOfRecords(t *testing.T) {
	for _, needsStartTS := range []bool{true, false} {
		t.Run(fmt.Sprintf("needsStartTS=%t", needsStartTS), func(t *testing.T) {
			const millisecond = 1 << keyspace.LogicalBits
			s := newCaptureScript(t)
			s.countStatuses(submitFast(s.gateway, "prefetching"))
			deadline := s.timestamp + 5*millisecond
			s.timestamp = deadline + 3*millisecond
			abort := s.holdCommands(primaryTable, kv.OpAbort)
			s.lookUpAndCapture(deadline, needsStartTS)
			abort.waitForMessage()
			s.host.Kill()
			clear(s.batches)
			s.lossTS = s.timestamp

			require.False(t, isCaptureRecord(s.inspect("order").Value))
			require.Equal(t, "held", string(s.read(0, holdKey).Rows[0].Value))
		})
	}
}

// The durations are simulated. One round of the oracle overlaps the lookup, and one the prewrites.
func TestCaptureRequestsItsStartTSBesideItsLookup(t *testing.T) {
	const roundTime = 10 * time.Millisecond
	s := newCaptureScript(t)
	s.oracleDelay = roundTime
	lookup := s.holdCommands(primaryTable, kv.OpInspect)
	capture := s.lookUpAndCapture(s.timestamp+1<<40, true)
	lookup.waitForMessage()
	lookup.release()
	require.Equal(t, kv.StatusCommitted, capture.Status, "the result %v after the lookup", stepTime)
}
