package txn

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadOfASnapshotThatTheOracleFailsIsNotKept(t *testing.T) {
	w := &worker{readState: readState{lastPushTS: new(atomic.Uint64)}}
	var errs []error
	startRead := func() {
		w.admitRead(&snapshotRead{result: ReadResult{SnapshotTS: 7}}, 1, func(result ReadResult) { errs = append(errs, result.Err) })
	}
	startRead()
	earlierCall := w.waiting
	w.waiting = timestampBatch{}
	startRead()
	w.failTimestamps(timestampBatch{}, ErrUnavailable)
	require.Equal(t, []error{ErrUnavailable}, errs)
	require.Equal(t, earlierCall.reads, w.unprovenReads)
	w.failTimestamps(earlierCall, ErrUnavailable)
	require.Len(t, errs, 2)
	require.Empty(t, w.unprovenReads)
}
