package continuous

import (
	"context"
	"errors"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
)

const maxReadAttemptCount = 3

// retryingStore repeats a failed Get at once. A failed task starts its range again, so a
// range with many objects would never finish if some reads fail, as on a broken connection.
type retryingStore struct{ objectstore.Store }

func (s retryingStore) Get(ctx context.Context, names ...string) (contents [][]byte, err error) {
	for range maxReadAttemptCount {
		if contents, err = s.Store.Get(ctx, names...); err == nil || ctx.Err() != nil || errors.Is(err, objectstore.ErrNotFound) {
			break
		}
	}
	return contents, err
}
