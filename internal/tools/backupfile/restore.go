package backupfile

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	maxBatchBytes    = 1 << 20
	maxBatchRowCount = jorvikv1.MaxBatchSize / 2
	batchConcurrency = 16
)

// Target is the part of *client.Client that Restore uses.
type Target interface {
	Restore(ctx context.Context, snapshotTS uint64, rows [][]byte) error
	RestoreIndexedRows(ctx context.Context, snapshotTS, firstRowIndex uint64, rows [][]byte) error
	FinishIndexedRestore(ctx context.Context, snapshotTS, rowCount uint64) error
}

// Verify reads a whole backup, and applies the checks that a gateway applies to its snapshot and its rows.
func Verify(ctx context.Context, source io.Reader) (Summary, error) {
	return readValidRows(ctx, source, func(uint64, []byte) error { return nil })
}

// readValidRows is Read for the rows that have data, each of which is valid and has no row number.
func readValidRows(ctx context.Context, source io.Reader, visit func(snapshotTS uint64, row []byte) error) (Summary, error) {
	var holdCount int64
	summary, err := Read(source, func(snapshotTS uint64, row []byte) error {
		// The backup command of a release before 09c3f79 kept the numbers that a later gateway had added.
		row, hasData := restore.RemoveRowNumber(keyspace.Timestamp(snapshotTS), row)
		if !hasData {
			return nil
		}
		decoded, err := restore.DecodeBackupRow(keyspace.Timestamp(snapshotTS), row)
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		if schema.IsTimedHold(decoded) {
			holdCount++
		}
		return visit(snapshotTS, row)
	})
	if err != nil {
		return summary, err
	}
	summary.SuspendedHoldCount = holdCount
	return summary, restore.ValidateBackupSnapshot(keyspace.Timestamp(summary.SnapshotTS), time.Now())
}

// Restore loads a backup into target in one sequential pass. It sends only valid rows, and opens the cluster
// only after the digest has matched. Its error says whether the cluster has changed.
func Restore(ctx context.Context, source io.Reader, target Target) (Summary, error) {
	calls, callContext := errgroup.WithContext(ctx)
	calls.SetLimit(batchConcurrency)
	sender := rowSender{target: target, calls: calls}
	summary, err := readValidRows(callContext, source, func(snapshotTS uint64, row []byte) error {
		return sender.addRow(callContext, snapshotTS, row)
	})
	if err == nil {
		err = sender.sendBatch(callContext, summary.SnapshotTS)
	}
	if err = cmp.Or(calls.Wait(), sender.claimError, err); err == nil {
		err = target.FinishIndexedRestore(ctx, summary.SnapshotTS, sender.sentCount)
	}
	switch {
	case err == nil:
		return summary, nil
	case !sender.hasClaimed:
		return Summary{}, fmt.Errorf("nothing was restored: %w", err)
	default:
		return Summary{}, fmt.Errorf("the restore is incomplete; repeat the command with the whole backup to resume it: %w", err)
	}
}

// rowSender sends rows in concurrent batches.
type rowSender struct {
	target     Target
	calls      *errgroup.Group
	hasClaimed bool
	// claimError is the failure of the claim, which Read would attribute to a row.
	claimError error
	sentCount  uint64
	batch      [][]byte
	batchBytes int
}

func (s *rowSender) addRow(ctx context.Context, snapshotTS uint64, row []byte) error {
	s.batch, s.batchBytes = append(s.batch, row), s.batchBytes+len(row)
	if len(s.batch) < maxBatchRowCount && s.batchBytes < maxBatchBytes {
		return nil
	}
	return s.sendBatch(ctx, snapshotTS)
}

// sendBatch claims the cluster before the first batch. By then a row's checksum or the digest has verified snapshotTS.
func (s *rowSender) sendBatch(ctx context.Context, snapshotTS uint64) error {
	if !s.hasClaimed {
		// A call without rows checks that the cluster is empty, or is still restoring this backup.
		if s.claimError = s.target.Restore(ctx, snapshotTS, nil); s.claimError != nil {
			return s.claimError
		}
		s.hasClaimed = true
	}
	if rows, firstRowIndex := s.batch, s.sentCount; len(rows) > 0 {
		s.calls.Go(func() error { return s.target.RestoreIndexedRows(ctx, snapshotTS, firstRowIndex, rows) })
	}
	s.sentCount, s.batch, s.batchBytes = s.sentCount+uint64(len(s.batch)), nil, 0
	return nil
}
