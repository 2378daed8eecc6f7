package durable

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescriptorPathMustNameTheDirectory(t *testing.T) {
	directory := t.TempDir()
	info, err := os.Stat(directory)
	require.NoError(t, err)
	require.NoError(t, checkDescriptorPath(directory, info))
	require.ErrorIs(t, checkDescriptorPath(filepath.Join(directory, "missing"), info), ErrNoProcFS)
	require.ErrorIs(t, checkDescriptorPath(t.TempDir(), info), ErrNoProcFS)
}
