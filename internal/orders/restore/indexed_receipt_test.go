package restore

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// fenceStore is a Coordinator of fences, and a Runtime whose clock advances with each scan.
type fenceStore struct {
	Coordinator
	loop.Runtime
	fences       map[string][]byte
	pageSize     int
	scanDuration time.Duration
	scanCount    int
}

func newFenceStore(pageSize int, scanDuration time.Duration) (*fenceStore, *Restorer) {
	s := &fenceStore{fences: map[string][]byte{}, pageSize: pageSize, scanDuration: scanDuration}
	return s, &Restorer{Tracker: &Tracker{Coordinator: s}, Runtime: s}
}

func (s *fenceStore) Now() time.Duration { return time.Duration(s.scanCount) * s.scanDuration }

func (s *fenceStore) Restore(rows []kv.Row, _ keyspace.Timestamp, done func(error)) {
	for _, row := range rows {
		s.fences[string(row.Key)] = row.Value
	}
	done(nil)
}

func (s *fenceStore) Scan(request txn.ScanRequest, done func(txn.ReadResult)) {
	s.scanCount++
	var result txn.ReadResult
	for _, key := range slices.Sorted(maps.Keys(s.fences)) {
		if key < string(request.Start) || key >= string(request.End) {
			continue
		}
		if len(result.Rows) == s.pageSize {
			result.Resume = []byte(key)
			break
		}
		result.Rows = append(result.Rows, kv.Row{Key: []byte(key), Value: s.fences[key]})
	}
	done(result)
}

func sendIndexedRows(t *testing.T, r *Restorer, start, end uint64) {
	r.writeRows(nil, []rowRun{{start: start, end: end}}, 1, func(err error) { require.NoError(t, err) })
}

func checkIndexedRows(r *Restorer, rowCount uint64) (checkErr error) {
	r.readReceivedRuns(func(runs []rowRun, err error) {
		if checkErr = err; err == nil {
			checkErr = checkRuns(runs, &rowCount)
		}
	})
	return checkErr
}

func TestOverlappingCallsInAnyOrderGiveTheFirstMissingRow(t *testing.T) {
	const unit, unitCount = jorvikv1.MaxBatchSize / 10, 60
	for seed := range uint64(30) {
		random, isSent := rand.New(rand.NewPCG(seed, 1)), make([]bool, unitCount)
		_, restorer := newFenceStore(1+random.IntN(4), 0)
		for slices.Contains(isSent, false) {
			require.ErrorContains(t, checkIndexedRows(restorer, unit*unitCount), fmt.Sprintf("lacks row %d ", unit*slices.Index(isSent, false)))
			start := random.IntN(unitCount)
			end := min(start+1+random.IntN(10), unitCount)
			sendIndexedRows(t, restorer, uint64(unit*start), uint64(unit*end))
			copy(isSent[start:end], slices.Repeat([]bool{true}, end-start))
		}
		require.NoError(t, checkIndexedRows(restorer, unit*unitCount))
	}
}

func TestRepeatedCheckContinuesWhereTheLastOneEnded(t *testing.T) {
	const callCount, pageSize = 2000, 100
	store, restorer := newFenceStore(pageSize, maxPrefixScanDuration/4)
	for index := range uint64(callCount) {
		sendIndexedRows(t, restorer, index, index+1)
	}
	for range callCount / pageSize / 4 {
		require.Equal(t, codes.Unavailable, status.Code(checkIndexedRows(restorer, callCount)))
	}
	require.NoError(t, checkIndexedRows(restorer, callCount))
	store.scanCount = 0
	require.NoError(t, checkIndexedRows(restorer, callCount))
	require.Equal(t, 2, store.scanCount)
}

func TestLongRestoreLeavesFewReceiptsToItsLastCall(t *testing.T) {
	const rowCount = (3*prefixInterval/jorvikv1.MaxBatchSize + 10) * jorvikv1.MaxBatchSize
	store, restorer := newFenceStore(200, 0)
	for start := uint64(0); start < rowCount; start += jorvikv1.MaxBatchSize {
		sendIndexedRows(t, restorer, start, start+jorvikv1.MaxBatchSize)
	}
	store.scanCount = 0
	require.NoError(t, checkIndexedRows(restorer, rowCount))
	require.Less(t, store.scanCount, 8, "all receipts take 26 pages")
}

func TestRowCountOfZeroIsRefusedAfterAnyRow(t *testing.T) {
	_, restorer := newFenceStore(1, 0)
	require.NoError(t, checkIndexedRows(restorer, 0))
	sendIndexedRows(t, restorer, 1<<30, 1<<30+1)
	require.ErrorContains(t, checkIndexedRows(restorer, 0), "it has received rows")
}

func TestOpenClusterIsFinishedWithoutAScan(t *testing.T) {
	store, restorer := newFenceStore(1, 0)
	restorer.openState.Store(&ClusterState{Phase: PhaseOpen})
	err := errors.New("no answer")
	restorer.checkReceipts(new(uint64(5)), func(result error) { err = result })
	require.NoError(t, err)
	require.Zero(t, store.scanCount)
}
