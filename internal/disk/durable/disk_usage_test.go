package durable

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type sizelessFS struct{ vfs.FS }

func (sizelessFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

// Merges wait for space that a usage of zero never shows, but proceed without a usage.
func TestFileSystemWithoutASizeReportsNoUsage(t *testing.T) {
	directory := t.TempDir()
	pinned, err := PinDirectory(directory, nil, func(error) {})
	require.NoError(t, err)
	defer pinned.Close()
	pinned.FS = sizelessFS{pinned.FS}
	_, err = pinned.GetDiskUsage(directory)
	require.ErrorIs(t, err, errors.ErrUnsupported)
}
