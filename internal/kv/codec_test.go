package kv

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

var testKey = []byte("\x01hashkey")

var testCommands = []Command{
	{ID: 1 << 40, Op: OpPrewrite, Lock: Lock{
		Mutation: Mutation{Kind: CompareAndPut, Key: testKey, Value: []byte("new"), Expected: []byte("old")},
		Attempt:  Attempt{StartTS: 9, Priority: 7, RetryCount: 2}, Primary: []byte("\x02primary"),
	}},
	{Op: OpPrewriteFirst, Lock: Lock{Mutation: Mutation{Kind: Add, Key: testKey, Delta: -3, Bound: -1 << 63}, Primary: testKey}},
	{Op: OpCommitPrimary, Lock: Lock{Mutation: Mutation{Key: testKey, Value: []byte{}}, Attempt: Attempt{StartTS: 9}}, CommitTS: 12},
	{Op: OpPrewriteFast, Lock: Lock{
		Mutation: Mutation{Kind: Insert, Key: testKey, Value: []byte("new")}, Primary: []byte{},
		Attempt: Attempt{StartTS: 9, Priority: 9, BatchID: 9, LeadingKeyIndex: 200},
	}},
	{Op: OpCheck, Lock: Lock{Mutation: Mutation{Kind: Add, MayExhaust: true, Key: testKey, Delta: -1}, Primary: testKey}, MayBeRepeat: true},
	{Op: OpFence, Lock: Lock{Mutation: Mutation{Key: testKey, Value: []byte("fence")}}},
}

var invalidCommands = []Command{
	{ID: 1, Op: OpScan, Lock: Lock{Mutation: Mutation{Key: make([]byte, MaxKeySize+1)}}},
	{ID: 2, Op: OpRead},
	{ID: 3, Op: OpRestore, Lock: Lock{Mutation: Mutation{Key: testKey, Value: make([]byte, MaxValueSize+1)}}},
	{ID: 4, Op: OpCommitPrimary, Lock: Lock{Mutation: Mutation{Key: testKey}, Attempt: Attempt{StartTS: 9}}, CommitTS: 9},
	{ID: 5, Op: OpPrewrite, Lock: Lock{Mutation: Mutation{Kind: AddUnbounded + 1, Key: testKey}}},
	{ID: 6, Op: 0, Lock: Lock{Mutation: Mutation{Kind: Insert, Key: testKey}}},
	{ID: 7, Op: opCount, Lock: Lock{Mutation: Mutation{Key: testKey}}},
	{ID: 8, Op: OpPrewriteFast, Lock: Lock{Mutation: Mutation{Kind: Insert, Key: testKey}}},
	{ID: 9, Op: OpPrewriteFast, Lock: Lock{Mutation: Mutation{Kind: Insert, Key: testKey}, Primary: testKey, Attempt: Attempt{BatchID: 1}}},
}

func decodeCommand(encoded []byte) (Command, error) {
	var command Command
	reader := wire.NewReader(encoded)
	err := command.Decode(&reader)
	command.Encoded = nil
	return command, err
}

func TestCommandRoundTripAndTruncation(t *testing.T) {
	for _, expected := range testCommands {
		encoded := expected.Append(nil)
		actual, err := decodeCommand(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		for size := range encoded {
			_, err := decodeCommand(encoded[:size])
			require.ErrorIs(t, err, wire.ErrMalformed, "first %d bytes", size)
		}
	}
}

func TestInvalidCommandLeavesTheNextReadable(t *testing.T) {
	for _, invalid := range invalidCommands {
		reader := wire.NewReader(testCommands[2].Append(invalid.Append(nil)))
		var actual Command
		require.ErrorIs(t, actual.Decode(&reader), ErrInvalidCommand, "command %d", invalid.ID)
		require.Equal(t, invalid.ID, actual.ID)
		require.NoError(t, actual.Decode(&reader))
		actual.Encoded = nil
		require.Equal(t, testCommands[2], actual)
	}
}

func TestReplyRoundTrip(t *testing.T) {
	for _, expected := range []Reply{{Status: StatusReserved}, {Status: StatusOK, CommitTS: 5, HasWaited: true}, {Status: StatusExists, Value: testKey}} {
		var actual Reply
		reader := wire.NewReader(expected.Append(nil, WaitNotice|7))
		id, err := actual.Decode(&reader)
		require.NoError(t, err)
		require.Equal(t, WaitNotice|7, id)
		require.Equal(t, expected, actual)
	}
}

func FuzzRequest(f *testing.F) {
	for _, command := range slices.Concat(testCommands, invalidCommands) {
		message, start := BeginBatch(BeginRequest(nil, 5), 7)
		f.Add(wire.EndSection(command.Append(message), start))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		_ = VisitBatches(message, func(_ SessionID, _ keyspace.ShardID, commands []byte) {
			if command, err := decodeCommand(commands); err == nil {
				require.GreaterOrEqual(t, len(command.Key), keyspace.PrefixSize)
				again, err := decodeCommand(command.Append(nil))
				require.NoError(t, err)
				require.Equal(t, command, again)
			}
		})
	})
}

func encodePage(page Page) []byte {
	var encoder PageEncoder
	encoder.Begin(0)
	for i := range page.Rows {
		encoder.Add(&page.Rows[i])
	}
	return encoder.Finish(page.Resume)
}

func FuzzReply(f *testing.F) {
	page := Page{Resume: testKey, Rows: []Row{{Key: testKey, Kind: RowCounter, Counter: -5}}}
	for _, value := range [][]byte{encodePage(page), ScanBounds{End: testKey}.Encode(), ShardStatistics{LockCount: 3}.Encode()} {
		reply := Reply{Status: StatusOK, Value: value}
		f.Add(reply.Append(ReplyHeader{Session: 1, Shard: 2, Term: 3}.Append(nil), 4))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		_, replies, _ := DecodeReplyHeader(message)
		var reply Reply
		reader := wire.NewReader(replies)
		if _, err := reply.Decode(&reader); err != nil {
			return
		}
		if page, err := DecodePage(reply.Value); err == nil {
			again, err := DecodePage(encodePage(page))
			require.NoError(t, err)
			require.Equal(t, page, again)
		}
		scan := Command{Op: OpScan, Lock: Lock{Mutation: Mutation{Value: reply.Value}}}
		if bounds, _, err := scan.DecodeReadValue(); err == nil {
			require.True(t, bounds.Limit >= 1 && bounds.Limit <= maxScanLimit)
		}
		if statistics, err := DecodeShardStatistics(reply.Value); err == nil {
			require.LessOrEqual(t, len(statistics.Encode()), len(reply.Value))
		}
	})
}
