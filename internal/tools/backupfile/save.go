package backupfile

import (
	"context"
	"io"
	"iter"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
)

// Source is the part of *client.Client that Save uses.
type Source interface {
	GetSnapshotTimestamp(ctx context.Context) (uint64, error)
	Backup(ctx context.Context, snapshotTS uint64) iter.Seq2[[]byte, error]
}

// Save writes a fresh snapshot of source to destination, in one sequential pass. After an error,
// destination holds no valid backup.
func Save(ctx context.Context, source Source, destination io.Writer) (Summary, error) {
	snapshotTS, err := source.GetSnapshotTimestamp(ctx)
	if err != nil {
		return Summary{}, err
	}
	return Write(destination, snapshotTS, func(yield func([]byte, error) bool) {
		for row, err := range source.Backup(ctx, snapshotTS) {
			// The file's digest shows that it is complete, so its rows need no numbers.
			if row, hasData := restore.RemoveRowNumber(keyspace.Timestamp(snapshotTS), row); hasData && !yield(row, err) {
				return
			}
		}
	})
}
