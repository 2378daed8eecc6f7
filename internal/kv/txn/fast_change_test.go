package txn_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// These are the rules for a fast attempt that replaces a record, as a capture does (S16, S21, S23, S24).

var captureHold = kv.Mutation{Kind: kv.InsertDependent, Key: holdKey, Value: []byte("captured")}

// A capture's record is an empty key, its deadline, and the other keys.
const captureHeaderSize = 1 + 8

func isCaptureRecord(record []byte) bool { return len(record) > 0 && record[0] == 0 }

func getCommitDeadline(record []byte) keyspace.Timestamp {
	if !isCaptureRecord(record) {
		return 0
	}
	return keyspace.Timestamp(binary.LittleEndian.Uint64(record[1:]))
}

// newCaptureScript returns a script whose order has committed, and whose gateway's prefetched timestamps are later.
func newCaptureScript(t *testing.T) *script {
	s := newScript(t, 4)
	require.Equal(t, map[kv.Status]int{kv.StatusCommitted: 1}, s.countStatuses(submitFast(s.coordinator, "order", addHold)))
	s.RunFor(2 * stepTime)
	return s
}

func (s *script) submitCapture(deadline keyspace.Timestamp) *outcome {
	record := wire.AppendBytes(wire.AppendUint64([]byte{0}, deadline), holdKey)
	primary := kv.Mutation{Kind: kv.CompareAndPut, Key: orderKey, Expected: wire.AppendBytes(nil, holdKey), Value: record}
	capture := &outcome{}
	s.gateway.Submit([]txn.Transaction{{
		Mutations: []kv.Mutation{primary, captureHold}, MayCommitFast: true, CommitDeadline: deadline, Handler: capture,
	}})
	s.RunFor(stepTime)
	return capture
}

func TestEveryReplyWithTheRecordShowsAnAnsweredCapture(t *testing.T) {
	for name, getRecord := range map[string]func(*script) txn.Result{
		"fence":  (*script).resolveOrder,
		"lookup": func(s *script) txn.Result { return s.inspect("order") },
		"repeated placement": func(s *script) txn.Result {
			repeat := submitFast(s.coordinator, "order")
			s.countStatuses(repeat)
			return repeat.Result
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCaptureScript(t)
			s.holdCommands(primaryTable, kv.OpCommitAnswered)
			capture := s.submitCapture(0)
			require.Equal(t, kv.StatusCommitted, capture.Status)
			s.host.Kill()

			actual := getRecord(s)
			require.Equal(t, kv.StatusExists, actual.Status)
			require.Equal(t, capture.CommitTS, actual.CommitTS)
			s.requireCommit(capture, captureHold)
		})
	}
}

// batch_ts is below the deadline. A read at or after the deadline raises one lock's min_commit_ts.
func TestCaptureCommitsOnlyBelowItsDeadline(t *testing.T) {
	const deadlineOffset = 1_000_000
	for _, pushedKey := range [][]byte{nil, orderKey, holdKey} {
		for _, isRecovered := range []bool{false, true} {
			t.Run(fmt.Sprintf("pushedKey=%q,isRecovered=%t", pushedKey, isRecovered), func(t *testing.T) {
				s := newCaptureScript(t)
				prewrites := []*messageHold{
					s.holdCommands(primaryTable, kv.OpPrewriteFast), s.holdCommands(valueTable, kv.OpPrewriteFast),
				}
				deadline := s.timestamp + deadlineOffset
				capture := s.submitCapture(deadline)
				if s.timestamp = deadline; pushedKey != nil {
					s.readKey(pushedKey)
				}
				if isRecovered {
					s.host.Kill()
				}
				for _, prewrite := range prewrites {
					prewrite.release()
				}

				require.Equal(t, pushedKey == nil, isCaptureRecord(s.inspect("order").Value))
				require.Equal(t, pushedKey == nil, string(s.read(0, holdKey).Rows[0].Value) == "captured")
				if !isRecovered && pushedKey != nil {
					require.ErrorIs(t, capture.Err, txn.ErrCommitDeadline)
				}
				require.Zero(t, s.countLocks())
			})
		}
	}
}

// The capture has all its locks, its gateway dies, and the oracle has no record of its batch when the deadline passes.
func TestRecoveryIgnoresALateBatchTimestampOnlyAfterALossOfRecords(t *testing.T) {
	const millisecond = 1 << keyspace.LogicalBits
	for name, test := range map[string]struct{ losesRecords, isLockLate, expectsCommit bool }{
		"a record is lost":                      {losesRecords: true, expectsCommit: true},
		"a record is lost, and a lock was late": {losesRecords: true, isLockLate: true},
		"an earlier loss":                       {},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCaptureScript(t)
			s.lossTS = 1
			s.holdCommands(primaryTable, kv.OpCommitAnswered)
			s.holdCommands(primaryTable, kv.OpAbort)
			prewrite := s.holdCommands(valueTable, kv.OpPrewriteFast)
			deadline := s.timestamp + 5*millisecond
			capture := s.submitCapture(deadline)
			if s.timestamp = deadline + 3*millisecond; test.isLockLate {
				s.readKey(holdKey)
			}
			if clear(s.batches); test.losesRecords {
				s.lossTS = s.timestamp
			} else {
				s.host.Kill()
			}
			prewrite.release()
			s.RunFor(stepTime)
			require.Equal(t, test.expectsCommit, capture.Status == kv.StatusCommitted, "the gateway's answer")
			s.host.Kill()

			actual := s.inspect("order")
			require.Equal(t, test.expectsCommit, isCaptureRecord(actual.Value))
			require.Equal(t, test.expectsCommit, string(s.read(0, holdKey).Rows[0].Value) == "captured")
			require.Less(t, actual.CommitTS, deadline)
			require.GreaterOrEqual(t, actual.CommitTS, capture.CommitTS)
		})
	}
}
