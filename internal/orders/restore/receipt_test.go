package restore

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/query"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// receiptCoordinator returns one of receipts for each scan.
type receiptCoordinator struct {
	Coordinator
	receipts []kv.Row
}

func (c *receiptCoordinator) Scan(_ txn.ScanRequest, done func(txn.ReadResult)) {
	result := txn.ReadResult{Rows: c.receipts[:1]}
	if c.receipts = c.receipts[1:]; len(c.receipts) > 0 {
		result.Resume = c.receipts[0].Key
	}
	done(result)
}

func TestReceiptsOfShuffledRowsAreCompleteOnlyWithTheLastCall(t *testing.T) {
	const rowCount, batchSize = 30_000, 10_000
	var receipts []kv.Row
	var numbers []rowRun
	for index, row := range rand.New(rand.NewPCG(1, 1)).Perm(rowCount) {
		start := uint64(row / 2)
		numbers = append(numbers, rowRun{partitionCount: 2, partitionIndex: uint64(row % 2), start: start, end: start + 1, isLast: start == rowCount/2-1})
		if len(numbers) < batchSize {
			continue
		}
		receipts, numbers = append(receipts, buildReceipts(numbers)...), nil
		for _, receipt := range receipts {
			require.True(t, schema.IsMarkerKey(receipt.Key))
			require.LessOrEqual(t, len(receipt.Value), kv.MaxRowValueSize)
		}
		service := Restorer{Tracker: &Tracker{Coordinator: &receiptCoordinator{receipts: receipts}}}
		var received []rowRun
		addRun := func(reader *wire.Reader) { received = append(received, readRowRun(reader)) }
		service.scanReceipts(receiptKeyStart, receiptKeyEnd, addRun, func(err error) { require.NoError(t, err) })
		require.Equal(t, index == rowCount-1, checkRuns(received, nil) == nil)
	}
}

func TestOnePartitionCountCompletesARestore(t *testing.T) {
	partial := rowRun{partitionCount: 1, end: 500}
	require.ErrorContains(t, checkRuns([]rowRun{partial}, nil), "row 500 (from 0) of partition_index 0 of partition_count 1")
	// Release 09c3f79 stored the zero run for rows without numbers.
	require.Error(t, checkRuns([]rowRun{partial, {}}, nil))
	halves := []rowRun{{partitionCount: 2, end: 1, isLast: true}, {partitionCount: 2, partitionIndex: 1, end: 9, isLast: true}}
	require.NoError(t, checkRuns(append(halves, partial), nil))
}

func TestPageTokenWithADamagedRowNumberIsInvalid(t *testing.T) {
	numbered := []byte(encodeNumberedToken("token", 12))
	numbered[len("token.")]++
	_, _, err := decodeNumberedToken(string(numbered))
	require.ErrorIs(t, err, query.ErrMalformedPageToken)
}
