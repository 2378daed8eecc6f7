package continuous

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
)

// failingStore returns each of errs once, and then succeeds.
type failingStore struct {
	objectstore.Store
	errs []error
}

func (s *failingStore) Get(context.Context, ...string) ([][]byte, error) {
	if len(s.errs) == 0 {
		return [][]byte{[]byte("contents")}, nil
	}
	err := s.errs[0]
	s.errs = s.errs[1:]
	return nil, err
}

func TestFailedReadIsRepeatedUnlessTheObjectIsMissing(t *testing.T) {
	readAfter := func(errs ...error) error {
		_, err := retryingStore{&failingStore{errs: errs}}.Get(t.Context(), "name")
		return err
	}
	require.NoError(t, readAfter(io.ErrUnexpectedEOF, io.ErrUnexpectedEOF))
	require.ErrorIs(t, readAfter(io.ErrUnexpectedEOF, io.ErrUnexpectedEOF, io.ErrUnexpectedEOF), io.ErrUnexpectedEOF)
	require.ErrorIs(t, readAfter(objectstore.ErrNotFound), objectstore.ErrNotFound)
}
