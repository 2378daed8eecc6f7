package cli

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileThatAppearsDuringTheWriteIsKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sale.backup")
	err := publishFile(path, func(*os.File) error { return os.WriteFile(path, []byte("other"), 0o600) }, renameWithoutReplacing)
	require.ErrorIs(t, err, fs.ErrExist)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "other", string(contents))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestBackupRefusesStandardOutput(t *testing.T) {
	var stderr strings.Builder
	require.Equal(t, 2, Run(t.Context(), []string{"backup", "-", "--address", "no port"}, strings.NewReader(""), io.Discard, &stderr))
	require.Contains(t, stderr.String(), "standard output")
}
